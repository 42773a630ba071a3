package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.QueueLevel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedBudgetTest {
  private static final long HEAP_BYTES = 32 << 20;

  @Test
  void delaysEntriesBeforePagesAndTheirReserveTakeHalfOfTheDirectMemory(@TempDir Path directory)
      throws IOException {
    var context =
        new ShardContext(
            0,
            ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false),
            null,
            Runnable::run,
            null,
            null,
            () -> HEAP_BYTES,
            () -> false,
            () -> Long.MAX_VALUE,
            () -> false,
            new OutputBudget(HEAP_BYTES),
            InputBudget.createUnlimited(),
            () -> QueueLevel.SHORT);
    try (TestStorage storage = new TestStorage(directory);
        Shard shard = new Shard(context, storage.createView())) {
      ObjectTable objects = shard.getState().objects;
      int handle = objects.load("box/1").handle;
      objects.markModified(handle);
      byte[] delta = new byte[1 << 16];
      long byteCount = 0;
      while (shard.getUnsavedFraction() < 2) {
        objects.appendLog(handle, delta, 0, delta.length, 0);
        byteCount += delta.length;
        assertThat(byteCount + byteCount / 4).isLessThan(HEAP_BYTES / 2);
      }
    }
  }
}
