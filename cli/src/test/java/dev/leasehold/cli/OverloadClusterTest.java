package dev.leasehold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.testkit.cluster.AdminClient;
import dev.leasehold.testkit.cluster.AdminException;
import dev.leasehold.testkit.cluster.ClusterSize;
import dev.leasehold.testkit.cluster.LocalCluster;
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
          work(ctx) {
            let length = 0;
            for (let index = 0; index < 10_000; index++) length += JSON.stringify([index]).length;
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
      AtomicInteger successCount = new AtomicInteger();
      AtomicInteger rejectionCount = new AtomicInteger();
      Callable<Integer> call =
          () -> {
            try {
              client.call(OBJECT_ID, "work", Map.of(), null);
              return successCount.incrementAndGet();
            } catch (AdminException error) {
              assertThat(error.getCode()).isEqualTo("overloaded");
              return rejectionCount.incrementAndGet();
            }
          };
      long serviceTimeNanos = measureShortestCall(call);

      List<Future<Integer>> results = new ArrayList<>();
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        long startNanos = System.nanoTime();
        while (rejectionCount.get() < REJECTION_COUNT && results.size() < 20_000) {
          TimeUnit.NANOSECONDS.sleep(
              startNanos + results.size() * serviceTimeNanos / 3 - System.nanoTime());
          results.add(threads.submit(call));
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

  private static long measureShortestCall(Callable<Integer> call) throws Exception {
    long shortestNanos = Long.MAX_VALUE;
    for (int index = 0; index < 40; index++) {
      long startNanos = System.nanoTime();
      call.call();
      shortestNanos = Math.min(shortestNanos, System.nanoTime() - startNanos);
    }
    return shortestNanos;
  }
}
