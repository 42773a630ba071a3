package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the entries that a follower accepts, batches their application, and measures how far it is
 * behind its leader. Methods run on the transport's loop unless stated otherwise.
 */
final class AppendRegulator {
  private static final long MAX_UNSYNCED_BYTES = 64L << 20;
  private static final int UNSYNCED_HEAP_DIVISOR = 8;
  private static final long APPLY_INTERVAL_NANOS = 10_000_000L;

  private final NodeImpl node;
  private final ReplicaFiles files;
  private final RaftStateMachine stateMachine;
  private final Executor groupExecutor;
  private final long maxUnsyncedBytes;
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private long nextApplyNanos = System.nanoTime();

  /** The replica has stored and applied everything that was committed at this time. */
  private volatile long currentAsOfNanos = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

  /** A commit index that the leader sent at {@link #lagProbeNanos}, or 0. */
  private long lagProbeIndex;

  private long lagProbeNanos;

  /** {@code heapBytes} is the group's share of the heap. */
  AppendRegulator(
      NodeImpl node,
      ReplicaFiles files,
      RaftStateMachine stateMachine,
      Executor groupExecutor,
      long heapBytes) {
    maxUnsyncedBytes = Math.min(MAX_UNSYNCED_BYTES, heapBytes / UNSYNCED_HEAP_DIVISOR);
    this.node = node;
    this.files = files;
    this.stateMachine = stateMachine;
    this.groupExecutor = groupExecutor;
  }

  /** Returns false if the replica is too far behind with applying or syncing to accept entries. */
  boolean tryReserveBytes(int byteCount) {
    if (byteCount > 0 && (stateMachine.isBacklogFull() || unsyncedBytes.get() > maxUnsyncedBytes)) {
      return false;
    }
    unsyncedBytes.addAndGet(byteCount);
    return true;
  }

  /** Thread-safe. */
  void releaseBytes(int byteCount) {
    unsyncedBytes.addAndGet(-byteCount);
  }

  /**
   * Hides the commit index in most requests, so that a follower applies entries in batches. No
   * client waits for a follower to apply, and each batch wakes two threads.
   */
  AppendEntriesRequest throttleCommitIndex(AppendEntriesRequest request) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextApplyNanos < 0) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    nextApplyNanos = nowNanos + APPLY_INTERVAL_NANOS;
    if (request.getTerm() >= files.votes.getTerm()) {
      measureLag(request.getCommittedIndex(), nowNanos);
    }
    return request;
  }

  private void measureLag(long commitIndex, long nowNanos) {
    long reachedIndex = Math.min(files.log.getLastIndex(), node.getLastAppliedLogIndex());
    if (lagProbeIndex > 0 && reachedIndex >= lagProbeIndex) {
      long asOfNanos = commitIndex > 0 && reachedIndex >= commitIndex ? nowNanos : lagProbeNanos;
      // JRaft counts an entry as applied once it is queued for the group's loop.
      groupExecutor.execute(() -> currentAsOfNanos = asOfNanos);
      lagProbeIndex = 0;
    }
    if (lagProbeIndex == 0) {
      lagProbeIndex = commitIndex;
      lagProbeNanos = nowNanos;
    }
  }

  /** Records that the replica leads, so that it is current when it becomes a follower. */
  void resetLag() {
    currentAsOfNanos = System.nanoTime();
    lagProbeIndex = 0;
  }

  /** Thread-safe. */
  long getLagMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - currentAsOfNanos);
  }
}
