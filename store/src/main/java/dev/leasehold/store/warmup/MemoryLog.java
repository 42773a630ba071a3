package dev.leasehold.store.warmup;

import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One term of a log that stores nothing. An entry commits at the second {@link #runStep}. */
final class MemoryLog implements ReplicatedLog {
  private final GroupHost host;
  private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
  private int dueCount;
  private @Nullable Runnable writeCallback;

  MemoryLog(GroupHost host) {
    this.host = host;
  }

  void runStep() {
    for (; dueCount > 0; dueCount--) {
      completions.removeFirst().run();
    }
    dueCount = completions.size();
    if (writeCallback != null) {
      host.getLoop().execute(writeCallback);
      writeCallback = null;
    }
  }

  @Override
  public void propose(byte[] entry) {
    completions.addLast(() -> host.apply(entry));
  }

  @Override
  public boolean awaitWrites(Runnable callback) {
    boolean isWriting = completions.size() > dueCount;
    writeCallback = isWriting ? callback : null;
    return isWriting;
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    completions.addLast(callback);
  }

  @Override
  public long getMajorityTimeMillis() {
    return host.getLoop().getTimeMillis();
  }

  @Override
  public void transferLeadership() {}

  @Override
  public void forceCheckpoint(Consumer<StorageView> callback) {
    throw new UnsupportedOperationException("A shard of the warm-up has no storage");
  }
}
