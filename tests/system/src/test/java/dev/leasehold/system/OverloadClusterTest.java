package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverloadClusterTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ callCount: 0 }),
        methods: {
          work(ctx, { count = 0 }) {
            let length = 0;
            for (let index = 0; index < count; index++) length += JSON.stringify([index]).length;
            ctx.state.callCount += 1;
            return length;
          },
        },
      });
      """;
  private static final String OBJECT_ID = "forge/1";
  private static final int REJECTION_COUNT = 300;

  @TempDir Path directory;

  @Test
  void rejectsCallsAtThreeTimesCapacityWithoutExecutingThem() throws Exception {
    Path scripts = Files.createDirectories(directory.resolve("world/scripts"));
    Files.writeString(scripts.resolve("forge.js"), SCRIPT);
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(1, 1, 1), scripts.getParent())) {
      AdminClient client = cluster.createAdminClient();
      int loopCount = calibrateLoopCount(client);
      AtomicInteger successCount = new AtomicInteger();
      AtomicInteger rejectionCount = new AtomicInteger();
      Callable<Integer> call =
          () -> {
            try {
              client.call(OBJECT_ID, "work", Map.of("count", loopCount), null);
              return successCount.incrementAndGet();
            } catch (AdminException error) {
              assertThat(error.getCode()).isEqualTo("overloaded");
              return rejectionCount.incrementAndGet();
            }
          };

      List<Future<Integer>> results = new ArrayList<>();
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        while (rejectionCount.get() < REJECTION_COUNT && results.size() < 20_000) {
          // Three arrivals per completion are three times the capacity, however fast the JIT makes
          // it.
          boolean isIdle = results.size() == successCount.get() + rejectionCount.get();
          if (isIdle || results.size() < 3 * successCount.get()) {
            results.add(threads.submit(call));
          } else {
            Thread.sleep(1);
          }
        }
      }
      for (Future<Integer> result : results) {
        result.get();
      }

      assertThat(rejectionCount.get()).isGreaterThanOrEqualTo(REJECTION_COUNT);
      client.call(OBJECT_ID, "work", Map.of(), null);
      assertThat(client.inspect(OBJECT_ID).at("/state/callCount").asInt())
          .isEqualTo(successCount.get() + 1);
    }
  }

  /** Finds a loop count for which a call takes 40 ms, so that few connections fill the queue. */
  private static int calibrateLoopCount(AdminClient client) throws Exception {
    int loopCount = 2_000;
    for (int index = 0; index < 60; index++) {
      long startNanos = System.nanoTime();
      client.call("forge/calibration", "work", Map.of("count", loopCount), null);
      if (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(40)) {
        loopCount = Math.min(loopCount * 3 / 2, 60_000);
      }
    }
    return loopCount;
  }
}
