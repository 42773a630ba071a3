package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.transport.control.ControlClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One operation's lock on the shard map, which the control group grants between two slices of a
 * range move. A lock expires unless it is renewed, so a gateway that fails stops no move for long.
 */
public final class ShardMapLock {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DURATION = Duration.ofSeconds(6);

  /** The pause between two pages of a cut for which its shards are kept. */
  private static final Duration READ_DURATION = Duration.ofSeconds(60);

  /** A move cannot be suspended while one of the shards is down. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(60);

  private final ControlClient control;
  private final long lockId;
  private final String holder;
  private final ControlRequest.LockMode mode;
  private volatile boolean isReleased;

  /**
   * Any gateway can renew or release the lock with the same {@code lockId}.
   *
   * @param holder the operation with its article, such as "an import"
   */
  public ShardMapLock(
      ControlClient control, long lockId, String holder, ControlRequest.LockMode mode) {
    this.mode = mode;
    this.control = control;
    this.lockId = lockId;
    this.holder = holder;
  }

  /**
   * Waits for the lock, after which {@link ControlClient#getShardMap} is current. Returns null
   * without it while the control group has no leader, because no move can begin then.
   */
  public ControlResponse.@Nullable StableShardMap acquire() {
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    while (control.reachesLeader()) {
      try {
        return ClusterAccess.awaitResult(
            requestLock()
                .thenApplyAsync(
                    stable -> {
                      control.getRouter().offerShardMap(stable.shardMap());
                      return stable;
                    },
                    control.getRouter().getLoop()));
      } catch (ApiException error) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new ApiException(
              ErrorCode.UNAVAILABLE,
              "a change of the shards did not end within %d s; see 'leasehold shard list'"
                  .formatted(MAX_WAIT.toSeconds()),
              error);
        }
      }
    }
    return null;
  }

  /** Requests or extends the lock, without waiting for the answer. */
  public void renew() {
    requestLock();
  }

  /** The result has the control group's token as of the release. */
  public CompletableFuture<ControlResponse.StableShardMap> release() {
    isReleased = true;
    return control.sendRequest(
        new ControlRequest.UnlockShardMap(lockId), ControlResponse.StableShardMap.class, DURATION);
  }

  void renewUntilReleased() {
    control.getRouter().getLoop().execute(this::scheduleRenewal);
  }

  private void scheduleRenewal() {
    control
        .getRouter()
        .getLoop()
        .schedule(
            RENEWAL_INTERVAL.toNanos(),
            () -> {
              if (!isReleased) {
                renew();
                scheduleRenewal();
              }
            });
  }

  private CompletableFuture<ControlResponse.StableShardMap> requestLock() {
    Duration duration = mode == ControlRequest.LockMode.KEEP_SHARDS ? READ_DURATION : DURATION;
    return control.sendRequest(
        new ControlRequest.LockShardMap(lockId, holder, duration.toMillis(), mode),
        ControlResponse.StableShardMap.class,
        RENEWAL_INTERVAL);
  }
}
