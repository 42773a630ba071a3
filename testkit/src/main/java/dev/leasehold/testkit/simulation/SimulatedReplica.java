package dev.leasehold.testkit.simulation;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a group: it applies committed entries, and writes checkpoints to a disk that
 * outlives its process.
 */
final class SimulatedReplica {
  private final List<byte[]> committedEntries;
  private final RandomGenerator random;
  private final int meanCheckpointEntries;
  private final ArrayDeque<Runnable> pendingWrites = new ArrayDeque<>();
  final SimulatedProcess process;
  final GroupHost host;
  private @Nullable Checkpoint latestCheckpoint;
  private DiskImage written;
  private DiskImage flushed;
  private int appliedCount;
  private boolean isClosed;

  record DiskImage(MemoryStorage storage, int appliedCount) {
    static final DiskImage EMPTY = new DiskImage(new MemoryStorage(), 0);
  }

  SimulatedReplica(
      GroupHost host, DiskImage disk, List<byte[]> committedEntries, RandomGenerator random) {
    this.host = host;
    this.process =
        host.getLoop() instanceof SimulatedThread thread
            ? thread.process
            : (SimulatedProcess) host.getLoop();
    this.committedEntries = committedEntries;
    this.random = random;
    meanCheckpointEntries = 1 << random.nextInt(6, 11);
    written = disk;
    flushed = disk;
    appliedCount = disk.appliedCount();
    host.restoreState(disk.storage().openView(process::countStorageRead));
  }

  /** The replica takes no further entry. A paused process ends its term when it resumes. */
  void close() {
    isClosed = true;
    host.getLoop().execute(host::stopLeading);
  }

  DiskImage getFlushedImage() {
    return flushed;
  }

  int getAppliedCount() {
    return appliedCount;
  }

  void applyEntries(int entryCount) {
    while (!isClosed && appliedCount < entryCount) {
      host.apply(committedEntries.get(appliedCount++));
      if (latestCheckpoint != null
          && random.nextInt(8) == 0
          && !latestCheckpoint.continueCapture()) {
        latestCheckpoint = null;
      }
      if (random.nextInt(meanCheckpointEntries) == 0
          || (pendingWrites.isEmpty() && host.getUnsavedFraction() >= 1)) {
        startCheckpoint(StorageView::close);
      }
    }
  }

  void startCheckpoint(Consumer<StorageView> callback) {
    Checkpoint checkpoint = host.captureCheckpoint();
    latestCheckpoint = checkpoint;
    int capturedCount = appliedCount;
    pendingWrites.add(
        () -> {
          written = new DiskImage(written.storage().writeCheckpoint(checkpoint), capturedCount);
          if (random.nextBoolean()) {
            flushed = written;
          }
          checkpoint.complete(written.storage().openView(process::countStorageRead));
          callback.accept(written.storage().openView());
        });
    host.getLoop()
        .schedule(
            random.nextLong(300 * Scheduler.MILLISECOND),
            () -> {
              if (!isClosed) {
                pendingWrites.remove().run();
              }
            });
  }
}
