package dev.leasehold.worker.executor;

import dev.leasehold.protocol.TokenBucket;
import dev.leasehold.protocol.control.TraceSample;
import dev.leasehold.protocol.control.TracedTurn;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Keeps a few of the turns that leave the {@link TurnHistory}, by rules that need no message from
 * another node. Each rule has its own ring, so that slow turns cannot evict failed ones, and a
 * bounded rate, so that overload adds no work.
 */
final class RetainedTurns {
  private static final int MAX_REQUEST_COUNT = 250;
  private static final long MIN_SLOW_TURN_NANOS = 50_000_000;
  private static final long THRESHOLD_PERIOD_NANOS = 1_000_000_000;
  private static final int FAILED_TURN_BURST = 256;
  private static final long FAILED_TURN_INTERVAL_NANOS = 25_000_000;

  private static final class Request {
    final long completeSinceNanos;
    int turnCount;

    Request(long completeSinceNanos) {
      this.completeSinceNanos = completeSinceNanos;
    }
  }

  private final TurnRing requested;
  private final TurnRing sampled;
  private final TurnRing failed;
  private final TurnRing slow;
  private final TokenBucket failedTurnRate;
  private final Long2ObjectLinkedOpenHashMap<Request> requestsByHash =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Rises with each slow turn of a period, so when all turns are slow, outliers are still kept. */
  private long slowThresholdNanos = MIN_SLOW_TURN_NANOS;

  private long periodStartNanos;

  RetainedTurns(int capacityPerRule, long nowNanos) {
    requested = new TurnRing(capacityPerRule, nowNanos, (_, _) -> {});
    sampled = new TurnRing(capacityPerRule, nowNanos, (_, _) -> {});
    failed = new TurnRing(capacityPerRule, nowNanos, (_, _) -> {});
    slow = new TurnRing(capacityPerRule, nowNanos, (_, _) -> {});
    failedTurnRate = new TokenBucket(FAILED_TURN_BURST, FAILED_TURN_INTERVAL_NANOS, nowNanos);
    periodStartNanos = nowNanos;
  }

  /** Keeps a call's turns from now on. Those up to {@code completeSinceNanos} may be gone. */
  void requestCall(long callHash, long completeSinceNanos) {
    requestsByHash.putIfAbsent(callHash, new Request(completeSinceNanos));
    if (requestsByHash.size() > MAX_REQUEST_COUNT) {
      requestsByHash.removeFirst();
    }
  }

  /** Copies the turn in {@code slot} if a rule selects it. Turns arrive in order of their start. */
  void offerTurn(TurnRing source, int slot) {
    long callHash = source.getCallHash(slot);
    long startNanos = source.getStartNanos(slot);
    Request request = requestsByHash.isEmpty() ? null : requestsByHash.get(callHash);
    if (request != null && request.turnCount <= TurnHistory.MAX_TURNS_PER_TRACE) {
      request.turnCount++;
      requested.copyTurn(source, slot);
    }
    if (TraceSample.containsHash(callHash)) {
      sampled.copyTurn(source, slot);
    }
    if (TracedTurn.isError(source.getFailureCode(slot))
        && failedTurnRate.getWaitNanos(startNanos) == 0) {
      failedTurnRate.consumeTokens(1, startNanos);
      failed.copyTurn(source, slot);
    }
    if (startNanos - periodStartNanos >= THRESHOLD_PERIOD_NANOS) {
      periodStartNanos = startNanos;
      slowThresholdNanos = MIN_SLOW_TURN_NANOS;
    }
    if (source.getLatencyNanos(slot) >= slowThresholdNanos) {
      slowThresholdNanos += slowThresholdNanos / 16;
      slow.copyTurn(source, slot);
    }
  }

  List<TurnRing> listRings() {
    return List.of(requested, sampled, failed, slow);
  }

  /**
   * Returns the time after which no turn of a call was dropped, given that none after {@code
   * offeredUntilNanos} was offered.
   */
  long getCompleteSinceNanos(long callHash, long offeredUntilNanos) {
    long nanos =
        TraceSample.containsHash(callHash) ? sampled.getCompleteSinceNanos() : offeredUntilNanos;
    Request request = requestsByHash.get(callHash);
    return request == null
        ? nanos
        : Math.min(nanos, Math.max(request.completeSinceNanos, requested.getCompleteSinceNanos()));
  }
}
