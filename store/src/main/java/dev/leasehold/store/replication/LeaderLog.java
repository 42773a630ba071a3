package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StoreTime;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One period of leadership. Its methods run on the group's loop. */
final class LeaderLog implements ReplicatedLog {
  /**
   * Followers can commit entries that the leader has not synced. JRaft would reject one proposal,
   * and accept the next, if its disk queue of 1,024 batches filled up; proposals wait here instead.
   */
  private static final int MAX_UNSYNCED_ENTRIES = 512;

  /** A smaller entry is compressed sooner than another thread is woken. */
  private static final int MIN_OFFLOADED_BYTES = 8 << 10;

  private static final long SLOW_DISK_NANOS = 2_000_000_000L;

  /**
   * Exceeds the followers' timeout, so that they replace a leader that can send but not receive.
   */
  private static final long CONFIRMATION_TIMEOUT_NANOS = 1_000_000_000L;

  private final ReplicaLeadership leadership;
  private final ReplicaExecutor executor;
  private final ReplicaFiles files;
  private final Checkpointer checkpointer;
  private final NodeImpl node;
  private final long term;
  private final Executor compressor;
  private final AtomicInteger compressingCount = new AtomicInteger();
  private final Queue<Runnable> confirmationCallbacks = new ArrayDeque<>();

  private final AtomicReference<@Nullable Runnable> writeCallback = new AtomicReference<>();
  private long confirmedCount;
  private boolean isConfirming;
  private boolean isChangingConfiguration;
  private volatile long confirmationRetryNanos = System.nanoTime();

  // Shared with the compressor, and guarded by this.
  private final Queue<Task> waitingProposals = new ArrayDeque<>();
  private long lastProposedIndex;
  private boolean isActive = true;

  /**
   * An index that was in the log at {@link #diskProbeNanos}, by which the disk's delay is measured.
   */
  private long diskProbeIndex;

  private long diskProbeNanos;

  LeaderLog(
      ReplicaLeadership leadership,
      ReplicaExecutor executor,
      ReplicaFiles files,
      Checkpointer checkpointer,
      NodeImpl node,
      long term,
      Executor compressor) {
    this.compressor = compressor;
    this.leadership = leadership;
    this.executor = executor;
    this.files = files;
    this.checkpointer = checkpointer;
    this.node = node;
    this.term = term;
    this.lastProposedIndex = node.getLastLogIndex();
    files.logStorage.setAppendListener(this::reportWrite);
  }

  long getTerm() {
    return term;
  }

  synchronized void deactivate() {
    isActive = false;
    confirmationCallbacks.clear();
    waitingProposals.clear();
  }

  @Override
  public void propose(byte[] entry) {
    if (entry.length == 0) {
      throw new IllegalArgumentException("entry must not be empty");
    }
    proposeLater(() -> entry, entry.length);
  }

  @Override
  public void proposeLater(Supplier<byte[]> encoder, long estimatedBytes) {
    if (estimatedBytes < MIN_OFFLOADED_BYTES && compressingCount.get() == 0) {
      compressAndSubmit(encoder.get());
      return;
    }
    compressingCount.incrementAndGet();
    compressor.execute(
        () -> {
          compressAndSubmit(encoder.get());
          compressingCount.decrementAndGet();
        });
  }

  @Override
  public boolean awaitWrites(Runnable callback) {
    // The callback is set first, so that it cannot miss a write that ends after the check.
    writeCallback.set(callback);
    boolean isWriting = hasUnwrittenProposals();
    if (!isWriting) {
      writeCallback.set(null);
    }
    return isWriting;
  }

  private synchronized boolean hasUnwrittenProposals() {
    return compressingCount.get() > 0 || lastProposedIndex > files.log.getLastIndex();
  }

  /** Runs on JRaft's disk thread. */
  private void reportWrite() {
    Runnable callback = writeCallback.getAndSet(null);
    if (callback != null) {
      executor.execute(callback);
    }
  }

  private void compressAndSubmit(byte[] entry) {
    submitTask(
        new Task(
            ByteBuffer.wrap(EntryCompression.compressEntry(entry)), new Proposal(entry), term));
  }

  /** Call it before JRaft is asked for a change, and after that has ended. */
  void setChangingConfiguration(boolean isChanging) {
    isChangingConfiguration = isChanging;
  }

  /** Appends an entry that the state machine does not see. */
  void proposeEmptyEntry() {
    submitTask(new Task(ByteBuffer.allocate(0), null, term));
  }

  private synchronized void submitTask(Task task) {
    if (isActive) {
      waitingProposals.add(task);
      submitProposals();
    }
  }

  private synchronized void submitProposals() {
    while (!waitingProposals.isEmpty()
        && lastProposedIndex - files.log.getLastIndex() < MAX_UNSYNCED_ENTRIES) {
      lastProposedIndex++;
      node.apply(waitingProposals.remove());
    }
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    confirmationCallbacks.add(callback);
    if (!isConfirming) {
      isConfirming = true;
      executor.execute(this::startConfirmation);
    }
  }

  /**
   * Starts one ReadIndex round for all waiting callbacks. {@link #retryPendingWork} repeats a
   * failed round.
   */
  private void startConfirmation() {
    isConfirming = isActive && !confirmationCallbacks.isEmpty();
    if (!isConfirming) {
      return;
    }
    confirmationRetryNanos = System.nanoTime() + CONFIRMATION_TIMEOUT_NANOS;
    long coveredCount = confirmedCount + confirmationCallbacks.size();
    if (isChangingConfiguration) {
      // In a joint configuration, JRaft 1.4.1 asks only the new voters for a ReadIndex, although a
      // majority of the old ones may have elected another leader. A commit needs both.
      submitTask(
          new Task(
              ByteBuffer.allocate(0),
              status -> {
                if (status.isOk()) {
                  executor.execute(() -> completeConfirmation(coveredCount));
                }
              },
              term));
      return;
    }
    ReadIndexRequest request =
        ReadIndexRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(node.getServerId().toString())
            .build();
    node.handleReadIndexRequest(
        request,
        new RpcResponseClosureAdapter<ReadIndexResponse>() {
          @Override
          public void run(Status status) {
            // JRaft confirms whichever term it leads now, which may be a later one.
            if (status.isOk() && getResponse().getSuccess() && files.votes.getTerm() == term) {
              executor.execute(() -> completeConfirmation(coveredCount));
            } else {
              confirmationRetryNanos = System.nanoTime();
            }
          }
        });
  }

  private void completeConfirmation(long coveredCount) {
    if (confirmedCount >= coveredCount) {
      return;
    }
    while (isActive && confirmedCount < coveredCount) {
      confirmedCount++;
      confirmationCallbacks.remove().run();
    }
    startConfirmation();
  }

  void retryPendingWork() {
    submitProposals();
    if (System.nanoTime() - confirmationRetryNanos >= 0) {
      startConfirmation();
    }
  }

  /**
   * Returns whether the followers have committed an entry that the local disk has not synced for 2
   * s.
   */
  boolean isDiskSlow(long nowNanos) {
    if (files.log.getLastIndex() >= diskProbeIndex) {
      diskProbeIndex = node.getLastCommittedIndex();
      diskProbeNanos = nowNanos;
    }
    return nowNanos - diskProbeNanos > SLOW_DISK_NANOS;
  }

  @Override
  public long getMajorityTimeMillis() {
    return getStoreTime().earliestMillis();
  }

  @Override
  public StoreTime getStoreTime() {
    return leadership.getStoreTime();
  }

  @Override
  public long getMaxEntryBytes() {
    return leadership.getMaxEntryBytes();
  }

  @Override
  public void transferLeadership() {
    if (isActive) {
      leadership.resignLeadership();
    }
  }

  @Override
  public void forceCheckpoint(Consumer<StorageView> callback) {
    checkpointer.writeCheckpoint(callback, _ -> {});
  }
}
