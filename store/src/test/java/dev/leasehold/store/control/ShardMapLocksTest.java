package dev.leasehold.store.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlRequest.LockMode;
import dev.leasehold.protocol.control.ShardPlan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMapLocksTest {
  private static final ShardPlan.Step MOVE = new ShardPlan.MoveRange(new HashRange(0, 1), 0, 1);

  private final List<Long> grantedIds = new ArrayList<>();
  private long nowNanos;
  private final ShardMapLocks locks = new ShardMapLocks(() -> nowNanos, false);

  @Test
  void startsNoChangeUntilHoldersOfPreviousLeaderHaveRenewed() {
    assertThat(locks.tryBeginChange(MOVE)).contains("previous control leader");
    requestLock(1, LockMode.END_MOVES);
    nowNanos += ShardMapLocks.RENEWAL_GRACE_NANOS;
    assertThat(locks.tryBeginChange(MOVE)).isEqualTo("holder 1");
  }

  @Test
  void grantsEachModeAtItsStageOfMove() {
    nowNanos += ShardMapLocks.RENEWAL_GRACE_NANOS;
    assertThat(locks.tryBeginChange(MOVE)).isNull();
    requestLock(3, LockMode.END_MOVES);
    requestLock(2, LockMode.SUSPEND_MOVES);
    requestLock(1, LockMode.KEEP_SHARDS);
    assertThat(grantedIds).containsExactly(1L);
    assertThat(locks.needsAbort()).isTrue();

    locks.suspendChange();
    assertThat(grantedIds).containsExactly(1L, 2L);
    locks.endChange();
    assertThat(grantedIds).containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsShardsOfCutUntilItsLockExpires() {
    nowNanos += ShardMapLocks.RENEWAL_GRACE_NANOS;
    requestLock(1, LockMode.KEEP_SHARDS);
    assertThat(locks.tryBeginChange(new ShardPlan.RemoveShard(1))).isEqualTo("holder 1");
    nowNanos += 6_000_000_000L;
    assertThat(locks.tryBeginChange(new ShardPlan.RemoveShard(1))).isNull();
  }

  @Test
  void letsDueChangeGoBeforeOverlappingListings() {
    nowNanos += ShardMapLocks.RENEWAL_GRACE_NANOS;
    requestLock(1, LockMode.SUSPEND_MOVES);
    assertThat(locks.tryBeginChange(MOVE)).isEqualTo("holder 1");
    requestLock(2, LockMode.SUSPEND_MOVES);
    locks.releaseLock(1);

    assertThat(locks.tryBeginChange(MOVE)).isNull();
    assertThat(grantedIds).containsExactly(1L);
  }

  @Test
  void grantsListingWhileImportHoldsOffChange() {
    nowNanos += ShardMapLocks.RENEWAL_GRACE_NANOS;
    requestLock(1, LockMode.END_MOVES);
    locks.tryBeginChange(MOVE);
    requestLock(2, LockMode.SUSPEND_MOVES);
    nowNanos += ShardMapLocks.MAX_YIELD_NANOS;

    assertThat(locks.tryBeginChange(MOVE)).isEqualTo("holder 1");
    assertThat(grantedIds).containsExactly(1L, 2L);
  }

  @Test
  void delaysNoFurtherReadOfLongOperation() {
    nowNanos += ShardMapLocks.RENEWAL_GRACE_NANOS;
    requestLock(1, LockMode.SUSPEND_MOVES);
    nowNanos += ShardMapLocks.MAX_YIELD_NANOS;
    requestLock(1, LockMode.SUSPEND_MOVES);
    locks.tryBeginChange(MOVE);

    requestLock(2, LockMode.SUSPEND_MOVES);

    assertThat(grantedIds).containsExactly(1L, 1L, 2L);
  }

  private void requestLock(long lockId, LockMode mode) {
    locks.requestLock(
        new ControlRequest.LockShardMap(lockId, "holder " + lockId, 6000, mode),
        () -> grantedIds.add(lockId));
  }
}
