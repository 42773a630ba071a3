package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.group.Checkpoint;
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
  private static final int HEAP_BYTES_PER_OBJECT = 400;

  @Test
  void delaysEntriesBeforePagesAndTheirReserveTakeHalfOfTheDirectMemory(@TempDir Path directory)
      throws IOException {
    try (TestStorage storage = new TestStorage(directory);
        Shard shard = new Shard(createContext(), storage.createView())) {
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

  /** An import's reservation of an ID changes a header, and adds nothing to any log. */
  @Test
  void delaysEntriesBeforeChangedHeadersTakeAQuarterOfTheHeap(@TempDir Path directory)
      throws IOException {
    try (TestStorage storage = new TestStorage(directory);
        Shard shard = new Shard(createContext(), storage.createView())) {
      ObjectTable objects = shard.getState().objects;
      for (long count = 0; shard.getUnsavedFraction() < 2; count++) {
        objects.markModified(objects.load("box/" + count).handle);
        assertThat(count * HEAP_BYTES_PER_OBJECT).isLessThan(HEAP_BYTES / 4);
      }
      Checkpoint checkpoint = objects.captureCheckpoint();
      while (checkpoint.continueCapture()) {
        assertThat(shard.getUnsavedFraction()).isGreaterThanOrEqualTo(2);
      }
      checkpoint.complete(storage.createView());
      assertThat(shard.getUnsavedFraction()).isLessThan(0.5);
    }
  }

  private static ShardContext createContext() {
    return new ShardContext(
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
  }
}
