package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One subscriber's position in one object's events. */
public final class Subscription {
  /** The starting position that means "after the object's latest event". */
  public static final long FROM_NOW = Long.MAX_VALUE;

  private enum Phase {
    STARTING,
    STARTED,
    ENDED
  }

  final String objectId;

  /** Belongs to {@link ShardSubscriptions}. It changes when the object moves. */
  @Nullable ShardSubscriptions shard;

  private final Role role;
  private final String subject;
  private final Subscriber subscriber;
  private final List<Runnable> endActions = new ArrayList<>(2);
  private Phase phase = Phase.STARTING;
  private @Nullable IntConsumer replayObserver;

  /**
   * A subscriber's event number minus the shard's. Fields hold the former, parameters the latter.
   */
  private long numberOffset;

  /** The last number reported, or the starting position. */
  private long position;

  /** The highest number that is known to exist and will not be offered again. */
  private long latestNumber;

  /** The highest number that the shard has reported; -1 before its first response. */
  private long receivedNumber = -1;

  /** The object's latest number at the shard's first response. */
  private long startNumber;

  /**
   * Events up to this number are reported as a gap: they precede the player's admission, or may be
   * repeats.
   */
  private long lastWithheldNumber;

  /** Null unless the subscriber is a player. */
  private @Nullable SubscriptionGuard guard;

  /** Creates a subscription for {@link Forwarder#subscribe}, starting after {@code afterNumber}. */
  public Subscription(
      Role role, String subject, String objectId, long afterNumber, Subscriber subscriber) {
    this.role = role;
    this.subject = subject;
    this.objectId = objectId;
    this.position = afterNumber;
    this.subscriber = subscriber;
  }

  /** Runs {@code action} when the subscription is cancelled or fails. */
  public void addEndAction(Runnable action) {
    endActions.add(action);
  }

  /** Reports the size of the retained events that the shard sent for this subscription's start. */
  public void setReplayObserver(IntConsumer observer) {
    replayObserver = observer;
  }

  /** Ends the subscription; the subscriber gets no further callback. */
  public void cancel() {
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      endActions.forEach(Runnable::run);
    }
  }

  /** Reports the events that were skipped, if the subscriber accepts events again. */
  public void resume() {
    if (phase == Phase.STARTED && position < latestNumber && !subscriber.shouldSkipEvents()) {
      reportGap(latestNumber);
    }
  }

  /** Returns the number from which the subscriber would resume. */
  public long getReportedNumber() {
    return position;
  }

  void createGuard(EventLoop loop, Forwarder forwarder) {
    if (role == Role.PLAYER) {
      guard = new SubscriptionGuard(loop, forwarder, this, subject);
    }
  }

  /** Checks the subscription again if another release has been activated for its object. */
  void followRelease() {
    if (guard != null && receivedNumber >= 0) {
      guard.followRelease();
    }
  }

  /**
   * Withholds the events up to the player's admission at {@code shardNumber}.
   *
   * @param isUninterrupted whether the player has been allowed since the subscription's start, and
   *     cannot have missed a revocation. A later admission then only continues that access
   */
  void limitReplay(long shardNumber, boolean isUninterrupted) {
    long number = shardNumber + numberOffset;
    lastWithheldNumber =
        Math.max(lastWithheldNumber, isUninterrupted ? Math.min(number, startNumber) : number);
  }

  boolean isEnded() {
    return phase == Phase.ENDED;
  }

  void setNumberOffset(long offset) {
    numberOffset = offset;
  }

  boolean isStarting() {
    return phase == Phase.STARTING;
  }

  /** Returns the position in the shard's numbering. */
  long getPosition() {
    return position == FROM_NOW ? FROM_NOW : Math.max(0, position - numberOffset);
  }

  ObjectReply.@Nullable Failure findRefusal(WorldView world) {
    return world.findSubscriptionRefusal(role, subject, objectId);
  }

  void start(long eventCount, int replayBytes) {
    // Also after a cancellation, which would otherwise make a replay free.
    if (replayObserver != null) {
      replayObserver.accept(replayBytes);
      replayObserver = null;
    }
    long lastNumber = eventCount + numberOffset;
    if (phase == Phase.STARTING && receivedNumber < 0) {
      position = position == FROM_NOW ? lastNumber : position;
      startNumber = lastNumber;
      if (position > 0 && position < numberOffset) {
        // Shards and gateways adopt an offset at different times, so the subscriber may have
        // received any retained event under a lower offset.
        lastWithheldNumber = Math.max(lastWithheldNumber, lastNumber);
      }
      checkUnseenEvents(lastNumber);
      runWhenPermitted(() -> reportStart(lastNumber));
    }
  }

  private void reportStart(long lastNumber) {
    if (phase == Phase.STARTING) {
      phase = Phase.STARTED;
      if (position <= lastNumber) {
        subscriber.onStarted(position);
      } else {
        // The position belongs to another history of the object, so the subscriber must reload.
        position = 0;
        subscriber.onStarted(position);
        reportGap(lastNumber);
      }
    }
  }

  /** {@code subjects} has those of {@code event}. */
  void offerEvent(long shardNumber, ObjectEvent event, Set<String> subjects) {
    if (phase == Phase.ENDED || receivedNumber < 0) {
      return;
    }
    long number = shardNumber + numberOffset;
    boolean isListed = role == Role.PLAYER && subjects.contains(subject);
    boolean isNew = number > receivedNumber;
    checkUnseenEvents(number - 1);
    receivedNumber = Math.max(receivedNumber, number);
    if (guard != null && !(event.isSelfAllowed() && subject.equals(objectId))) {
      guard.requireRelease(event.guardRelease());
    }
    boolean isVisible =
        switch (event.kind()) {
          case PUBLIC -> true;
          case PRIVATE -> isListed || role != Role.PLAYER;
          case REVOCATION -> false;
        };
    if (event.kind() == ObjectEvent.Kind.REVOCATION && isListed && isNew) {
      runWhenPermitted(
          () ->
              fail(
                  new ObjectReply.Failure(
                      ErrorCode.FORBIDDEN,
                      objectId + " has revoked the subscription",
                      "revoked",
                      null)));
    } else if (guard != null && guard.isChecking()) {
      guard.holdAction(event.data().length, () -> reportEvent(number, event, isVisible));
    } else {
      reportEvent(number, event, isVisible);
    }
  }

  /** Records that the events up to {@code number} that have not arrived never will. */
  private void checkUnseenEvents(long number) {
    if (number > receivedNumber) {
      receivedNumber = number;
      if (guard != null && phase != Phase.ENDED) {
        guard.requireCheck();
      }
    }
  }

  private void runWhenPermitted(Runnable action) {
    if (guard != null && guard.isChecking()) {
      guard.holdAction(0, action);
    } else {
      action.run();
    }
  }

  private void reportEvent(long number, ObjectEvent event, boolean isVisible) {
    if (phase != Phase.STARTED || number <= position) {
      return;
    }
    latestNumber = Math.max(latestNumber, number);
    if (number <= lastWithheldNumber
        || ((isVisible || position < number - 1) && subscriber.shouldSkipEvents())) {
      return;
    }
    if (position < number - 1) {
      reportGap(number - 1);
    }
    position = number;
    if (isVisible) {
      subscriber.onEvent(number, event);
    } else {
      subscriber.onHiddenEvent();
    }
  }

  /** Records that no event up to {@code shardNumber} will be offered any more. */
  void skipTo(long shardNumber) {
    long number = shardNumber + numberOffset;
    checkUnseenEvents(number);
    runWhenPermitted(
        () -> {
          latestNumber = Math.max(latestNumber, number);
          resume();
        });
  }

  void fail(ObjectReply.Failure failure) {
    if (phase != Phase.ENDED) {
      cancel();
      subscriber.onFailure(failure);
    }
  }

  private void reportGap(long toNumber) {
    long fromNumber = position + 1;
    position = toNumber;
    subscriber.onGap(fromNumber, toNumber);
  }
}
