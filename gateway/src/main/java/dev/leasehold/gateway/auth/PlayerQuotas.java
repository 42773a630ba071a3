package dev.leasehold.gateway.auth;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** Signals have an allowance of their own, so that a flood of them delays no command. */
  private final Map<String, Long> signalRefillTimesNanos = new ConcurrentHashMap<>();

  private final Map<String, Integer> subscriptionCounts = new ConcurrentHashMap<>();

  /** The connections that have subscriptions and a session key, by subject and key. */
  private final Map<List<String>, Set<SessionShare>> sharesBySession = new HashMap<>();

  /** One connection's part of a player's subscriptions. */
  public final class SessionShare {
    private final List<String> subjectAndKey;
    private final Runnable onEviction;
    private int subscriptionCount;
    private boolean isEvicted;

    private SessionShare(String subject, String sessionKey, Runnable onEviction) {
      this.subjectAndKey = List.of(subject, sessionKey);
      this.onEviction = onEviction;
    }

    /**
     * At the limit, evicts the session's other connections: a lost one looks open until it times
     * out.
     */
    public void acquireSubscription() {
      String subject = subjectAndKey.getFirst();
      synchronized (sharesBySession) {
        if (isEvicted) {
          throw new ApiException(
              ErrorCode.UNAVAILABLE, "another connection has resumed the session");
        }
        if (subscriptionCounts.getOrDefault(subject, 0) >= MAX_SUBSCRIPTIONS) {
          for (SessionShare other :
              List.copyOf(sharesBySession.getOrDefault(subjectAndKey, Set.of()))) {
            if (!other.equals(this)) {
              other.evictConnection();
            }
          }
        }
        PlayerQuotas.this.acquireSubscription(subject);
        subscriptionCount++;
        sharesBySession.computeIfAbsent(subjectAndKey, _ -> new HashSet<>()).add(this);
      }
    }

    public void releaseSubscription() {
      synchronized (sharesBySession) {
        if (isEvicted) {
          return;
        }
        PlayerQuotas.this.releaseSubscription(subjectAndKey.getFirst());
        if (--subscriptionCount == 0) {
          sharesBySession.computeIfPresent(
              subjectAndKey,
              (_, shares) -> shares.remove(this) && shares.isEmpty() ? null : shares);
        }
      }
    }

    private void evictConnection() {
      while (subscriptionCount > 0) {
        releaseSubscription();
      }
      isEvicted = true;
      onEviction.run();
    }
  }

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
    chargeAllowance(refillTimesNanos, "requests", subject, byteCount, nowNanos);
  }

  /** As {@link #chargeRequest}, for a signal. */
  public void chargeSignal(String subject, int byteCount, long nowNanos) {
    chargeAllowance(signalRefillTimesNanos, "signals", subject, byteCount, nowNanos);
  }

  private void chargeAllowance(
      Map<String, Long> allowances, String unit, String subject, int byteCount, long nowNanos) {
    long costNanos = computeCostNanos(1 + byteCount / BYTES_PER_REQUEST);
    allowances.compute(
        subject,
        (_, refillNanos) -> {
          long debtNanos = refillNanos == null ? 0 : Math.max(0, refillNanos - nowNanos);
          if (debtNanos >= BURST_NANOS) {
            throw new ApiException(
                ErrorCode.OVERLOADED,
                "a player may send " + requestsPerSecond + " " + unit + " per second",
                "rate_limited",
                null);
          }
          return nowNanos + debtNanos + costNanos;
        });
  }

  /**
   * Charges a connection's attachment to an allowance of its own, so that requests cannot keep a
   * session from resuming.
   */
  public void chargeAttachment(String subject, long nowNanos) {
    // No subject has a second slash.
    chargeRequest(subject + "/attachments", 0, nowNanos);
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
    signalRefillTimesNanos.values().removeIf(refillNanos -> refillNanos - nowNanos <= 0);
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

  /** {@code onEviction} may run on any thread, and must end the connection's subscriptions. */
  public SessionShare createSessionShare(String subject, String sessionKey, Runnable onEviction) {
    return new SessionShare(subject, sessionKey, onEviction);
  }
}
