package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.limits.HeapUsage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full collection stops lease renewals for a time that grows with the heap. */
class ForcedCollectionTest {
  @Test
  @ExpectedToFail(
      value = "journal/forced-collection-outlasts-lease.md",
      withExceptions = AssertionError.class)
  void detectsFullHeapWithoutFullCollection(@TempDir Path directory) throws Exception {
    MemoryBombTest.runInSmallHeap(HeapFiller.class, 128, directory);
  }

  static final class HeapFiller {
    private HeapFiller() {}

    public static void main(String[] arguments) {
      List<byte[]> blocks = new ArrayList<>();
      while (!HeapUsage.isNearlyFull(4096L * blocks.size())) {
        blocks.add(new byte[4096]);
      }
      assertThat(ManagementFactory.getGarbageCollectorMXBeans())
          .filteredOn(collector -> collector.getName().equals("G1 Old Generation"))
          .extracting(GarbageCollectorMXBean::getCollectionCount)
          .containsExactly(0L);
    }
  }
}
