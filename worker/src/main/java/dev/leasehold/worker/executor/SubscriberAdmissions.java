package dev.leasehold.worker.executor;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Stores the event number at which {@code canSubscribe} first allowed each player, so that a player
 * can resume through any gateway but cannot replay earlier events. An admission is a timer whose
 * argument is that number. A player without one gets a gap instead of a replay.
 */
final class SubscriberAdmissions {
  private static final String EXPIRE = "leasehold:expireAdmission";

  /** An admission lasts between one and two of these intervals after the latest check. */
  private static final long RENEWAL_INTERVAL_MILLIS = 24 * 3_600_000L;

  /** Leaves most of {@link Schedule#MAX_TIMER_BYTES} to scripts. */
  private static final long MAX_TIMER_BYTES = Schedule.MAX_TIMER_BYTES / 4;

  /** An import can supply any arguments. */
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  private SubscriberAdmissions() {}

  static boolean isAdmission(ObjectTimer timer) {
    return timer.method().equals(EXPIRE);
  }

  /**
   * Returns the number of the last event before the admission of {@code subject}. Stores no new
   * admission if a revocation may have followed {@code startEventCount}, at which the check began.
   */
  static long admitSubject(
      Activation activation, String subject, long startEventCount, long nowMillis) {
    Schedule schedule = activation.getSchedule();
    String timerName = RuntimeTypes.ADMISSION_TIMER_PREFIX + subject;
    ObjectTimer timer = schedule.findTimer(timerName);
    long storedNumber = timer == null ? Long.MAX_VALUE : parseNumber(timer);
    // An import without its runtime file restarts the event numbers.
    long number = Math.min(storedNumber, activation.getEventCount());
    boolean shouldStore =
        timer == null
            ? (schedule.getTimerBytes() < MAX_TIMER_BYTES
                && !activation.mayHaveRevokedAfter(startEventCount))
            : (number != storedNumber
                || timer.dueTimeMillis() - nowMillis < RENEWAL_INTERVAL_MILLIS);
    if (shouldStore && activation.exists()) {
      schedule.setTimer(
          new ObjectTimer(
              timerName,
              nowMillis + 2 * RENEWAL_INTERVAL_MILLIS,
              EXPIRE,
              StringArrays.formatJson(List.of(Long.toString(number)))));
    }
    return number;
  }

  static void removeSubject(Activation activation, String subject) {
    activation.getSchedule().removeTimer(RuntimeTypes.ADMISSION_TIMER_PREFIX + subject);
  }

  /**
   * Counts {@code event}, ends the admissions that it revokes, and returns it as it is published.
   */
  static ObjectEvent recordEvent(Activation activation, ObjectEvent event) {
    activation.countEvent(event.kind() == ObjectEvent.Kind.REVOCATION);
    if (event.kind() == ObjectEvent.Kind.REVOCATION) {
      event.subjects().forEach(subject -> removeSubject(activation, subject));
    }
    TypeBinding type = activation.getType();
    if (type == null) {
      return event.withGuardRelease(activation.getBoundReleaseNumber(), false);
    }
    PlayerAccess unconditionalAccess =
        type.hasHook(TypeManifest.CAN_SUBSCRIBE)
            ? null
            : type.manifest.playerAccess().get(TypeManifest.EVENTS);
    return unconditionalAccess == PlayerAccess.ANY
        ? event
        : event.withGuardRelease(type.releaseNumber, unconditionalAccess == PlayerAccess.SELF);
  }

  private static long parseNumber(ObjectTimer timer) {
    return StringArrays.parseJson(timer.arguments()).stream()
        .filter(NUMBER.asMatchPredicate())
        .mapToLong(Long::parseLong)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
