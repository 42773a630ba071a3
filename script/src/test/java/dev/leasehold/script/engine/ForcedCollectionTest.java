package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.limits.HeapUsage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A full collection stops lease renewals for a time that grows with the heap. */
class ForcedCollectionTest {
  @Test
  void announcesEveryFullCollection(@TempDir Path directory) throws Exception {
    MemoryBombTest.runInSmallHeap(HeapFiller.class, 128, directory);
  }

  static final class HeapFiller implements HeapUsage.PauseListener {
    private long startCount;
    private long announcedCount;

    /** The result never completes, as when a leader is unreachable. */
    @Override
    public Future<?> announcePause(long maxPauseNanos) {
      assertThat(maxPauseNanos).isGreaterThan(HeapUsage.MAX_BYTES / 2);
      startCount = countFullCollections();
      return new CompletableFuture<>();
    }

    @Override
    public void endPause() {
      announcedCount += countFullCollections() - startCount;
    }

    public static void main(String[] arguments) {
      HeapFiller listener = new HeapFiller();
      HeapUsage.addPauseListener(listener);
      List<byte[]> blocks = new ArrayList<>();
      while (!HeapUsage.isNearlyFull(4096L * blocks.size())) {
        blocks.add(new byte[4096]);
      }
      assertThat(countFullCollections()).isPositive().isEqualTo(listener.announcedCount);
    }

    private static long countFullCollections() {
      return ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> collector.getName().equals("G1 Old Generation"))
          .mapToLong(GarbageCollectorMXBean::getCollectionCount)
          .sum();
    }
  }
}
