package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** P3: each object has one order that every reader sees, and ticks are neither lost nor doubled. */
final class OrderChecker {
  /**
   * How late the last tick before a counter's {@code stop} may be, beyond the first tick's phase.
   */
  private static final long MAX_FINAL_TICK_DELAY_MILLIS = 1000;

  private OrderChecker() {}

  static void check(History history, Consumer<String> violations) {
    LinearizabilityChecker.check(history, violations);
    history
        .getDocuments()
        .forEach(
            (object, document) -> {
              checkTickNumbers(object, history.getLog(object), document, violations);
              checkSendAndVersionOrder(history, object, violations);
            });
    if (history.getHeader().checksTickSchedule()) {
      for (Call call : history.getCalls()) {
        EffectLog.Entry stop = history.findFirstEntry(call.operation());
        if (stop != null && call.operation().method().equals("stop")) {
          checkTickCount(
              call.operation().object(),
              history.getLog(call.operation().object()),
              stop,
              violations);
        }
      }
    }
  }

  private static void checkTickNumbers(
      String object, EffectLog log, JsonNode document, Consumer<String> violations) {
    long tickNumber = 0;
    for (EffectLog.Entry tick : log.listTicks()) {
      tickNumber++;
      if (!tick.token().equals(EffectLog.TICK_PREFIX + tickNumber)) {
        violations.accept(
            "%s ran %s where tick %d was expected".formatted(object, tick.token(), tickNumber));
        return;
      }
    }
    if (document.path("tickNumber").asLong() != tickNumber) {
      violations.accept(
          "%s has tickNumber %s but logged %d ticks"
              .formatted(object, document.path("tickNumber"), tickNumber));
    }
  }

  private static void checkTickCount(
      String object, EffectLog log, EffectLog.Entry stop, Consumer<String> violations) {
    long intervalMillis = TestWorld.getTickIntervalMillis(object);
    long elapsedMillis = stop.timeMillis() - log.getEntries().getFirst().timeMillis();
    long minCount = (elapsedMillis - MAX_FINAL_TICK_DELAY_MILLIS) / intervalMillis - 1;
    long maxCount = elapsedMillis / intervalMillis + 1;
    int tickCount = log.listTicks().size();
    if (tickCount < minCount || tickCount > maxCount) {
      violations.accept(
          "%s ran %d ticks in %d ms; expected %d to %d"
              .formatted(object, tickCount, elapsedMillis, minCount, maxCount));
    }
  }

  private static void checkSendAndVersionOrder(
      History history, String object, Consumer<String> violations) {
    Map<String, EffectLog.Entry> latestSendBySender = new HashMap<>();
    long previousVersion = Long.MIN_VALUE;
    for (EffectLog.Entry entry : history.getLog(object).getEntries()) {
      Call call = history.findCall(entry.getRootToken());
      if (call == null) {
        continue;
      }
      EffectLog.Entry send = history.findFirstEntry(call.operation());
      if (send != null && entry.token().endsWith("/send")) {
        EffectLog.Entry previous = latestSendBySender.put(call.operation().object(), send);
        if (previous != null && previous.index() > send.index()) {
          violations.accept(
              "%s received %s before %s, but %s sent them in the opposite order"
                  .formatted(object, previous.token(), send.token(), call.operation().object()));
        }
      }
      if (call.operation().method().equals("append") && !call.listSuccesses().isEmpty()) {
        long version = call.listSuccesses().getFirst().version();
        if (version <= previousVersion) {
          violations.accept(
              "%s on %s returned version %d, but an earlier turn returned %d"
                  .formatted(entry.token(), object, version, previousVersion));
        }
        previousVersion = version;
      }
    }
  }
}
