package dev.leasehold.gateway.auth;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits what each player can consume on this gateway, over all its connections and tokens.
 * Thread-safe. Methods throw an {@link ApiException} when a limit is reached.
 */
public final class PlayerQuotas {
  public static final int MAX_SUBSCRIPTIONS = 256;

  /** A player who has been idle may use this much of the rate at once. */
  private static final long BURST_NANOS = 4_000_000_000L;

  /** A request counts once more for each such part of its arguments or replayed events. */
  private static final int BYTES_PER_REQUEST = 8 << 10;

  private static final long MAX_CALL_ID_SKEW_MILLIS = 300_000;

  private final int requestsPerSecond;

  /** The generic cell rate algorithm: the time at which each player's allowance is full again. */
  private final Map<String, Long> refillTimesNanos = new ConcurrentHashMap<>();

  private final Map<String, Integer> subscriptionCounts = new ConcurrentHashMap<>();

  public PlayerQuotas(int requestsPerSecond) {
    if (requestsPerSecond < 1) {
      throw new IllegalArgumentException(
          "player rate limit (" + requestsPerSecond + ") must be positive");
    }
    this.requestsPerSecond = requestsPerSecond;
  }

  /** The store keeps any other call ID permanently, or until a time of the client's choice. */
  public static void requireExpiringCallId(String callId, long nowMillis) {
    if (CallIds.getTimestampMillis(callId) > nowMillis + MAX_CALL_ID_SKEW_MILLIS) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "a player's call ID must be a UUIDv7 whose timestamp is at most 5 minutes ahead of the server's time ("
              + nowMillis
              + ")");
    }
  }

  /** Charges one request with {@code byteCount} bytes of arguments. A refused one costs nothing. */
  public void chargeRequest(String subject, int byteCount, long nowNanos) {
    long costNanos = computeCostNanos(1 + byteCount / BYTES_PER_REQUEST);
    refillTimesNanos.compute(
        subject,
        (_, refillNanos) -> {
          long debtNanos = refillNanos == null ? 0 : Math.max(0, refillNanos - nowNanos);
          if (debtNanos >= BURST_NANOS) {
            throw new ApiException(
                ErrorCode.OVERLOADED,
                "a player may send " + requestsPerSecond + " requests per second",
                "rate_limited",
                null);
          }
          return nowNanos + debtNanos + costNanos;
        });
  }

  /** Adds the cost of replayed events to a subscribe request that was already charged. */
  public void chargeReplay(String subject, int byteCount) {
    long costNanos = computeCostNanos(byteCount / BYTES_PER_REQUEST);
    refillTimesNanos.computeIfPresent(subject, (_, refillNanos) -> refillNanos + costNanos);
  }

  private long computeCostNanos(int requestCount) {
    return requestCount * 1_000_000_000L / requestsPerSecond;
  }

  /** Forgets the players whose allowance is full. */
  public void removeIdlePlayers(long nowNanos) {
    refillTimesNanos.values().removeIf(refillNanos -> refillNanos - nowNanos <= 0);
  }

  public void acquireSubscription(String subject) {
    if (subscriptionCounts.merge(subject, 1, Integer::sum) > MAX_SUBSCRIPTIONS) {
      releaseSubscription(subject);
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "a player may have " + MAX_SUBSCRIPTIONS + " subscriptions",
          "too_many_subscriptions",
          null);
    }
  }

  public void releaseSubscription(String subject) {
    subscriptionCounts.computeIfPresent(subject, (_, count) -> count == 1 ? null : count - 1);
  }
}
