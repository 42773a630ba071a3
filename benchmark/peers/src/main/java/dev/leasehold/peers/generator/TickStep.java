package dev.leasehold.peers.generator;

import static dev.leasehold.peers.generator.Benchmark.client;
import static dev.leasehold.peers.generator.Benchmark.cluster;
import static dev.leasehold.peers.generator.Benchmark.forEachIndex;
import static dev.leasehold.peers.generator.Benchmark.formatPercentiles;
import static dev.leasehold.peers.generator.Benchmark.initializeObject;
import static dev.leasehold.peers.generator.Benchmark.printResult;
import static dev.leasehold.peers.generator.Benchmark.runAtRate;
import static dev.leasehold.peers.generator.Benchmark.sleepMs;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The step that finds how many ticking objects a system holds. */
final class TickStep {
  private static final int FIRST_TICKING_KEY = 100_000;
  private static final int TICK_PROBE_COUNT = 200;

  private TickStep() {}

  /**
   * Adds ticking objects up to each count. A count is held if at most 1% of the reads find a tick
   * that is over 1 s overdue. The probe objects' phases are exact; each other object's first tick
   * is due at most 2 s after its creation.
   */
  static String runTicks(int[] objectCounts) throws IOException {
    int capacity = objectCounts[objectCounts.length - 1], existingCount = 0;
    long[] earliestMs = new long[capacity], firstTickMs = new long[capacity];
    for (int objectCount :
        IntStream.concat(IntStream.of(TICK_PROBE_COUNT), Arrays.stream(objectCounts)).toArray()) {
      int firstIndex = existingCount;
      long creationStartMs = System.currentTimeMillis();
      forEachIndex(
          objectCount - firstIndex,
          cluster.name.equals("workerd") ? 8 : cluster.name.equals("restate") ? 256 : 1024,
          offset -> {
            earliestMs[firstIndex + offset] = System.currentTimeMillis();
            initializeObject(
                FIRST_TICKING_KEY + firstIndex + offset,
                1 + ThreadLocalRandom.current().nextInt(2000));
            firstTickMs[firstIndex + offset] = System.currentTimeMillis() + 2000;
          });
      existingCount = objectCount;
      long creationMs = System.currentTimeMillis() - creationStartMs;
      sleepMs(4000);
      if (firstIndex == 0) {
        forEachIndex(
            objectCount,
            8,
            index ->
                firstTickMs[index] =
                    client.callObject(FIRST_TICKING_KEY + index, "getFirstTickMs", ""));
        continue;
      }
      // Further attempts let a backlog from the creation of the objects, or from steal time, drain.
      for (int attempt = 1; ; attempt++) {
        Usage start = Usage.readUsage();
        sleepMs(4000);
        Usage end = Usage.readUsage(), usage = end.addUsage(start, -1);
        Measurement reads = new Measurement();
        LongAdder lateProbeCount = new LongAdder(),
            lateOtherCount = new LongAdder(),
            excessCount = new LongAdder();
        AtomicInteger readCount = new AtomicInteger();
        runAtRate(
            100,
            index -> index < 600,
            () -> {
              boolean isProbe = readCount.getAndIncrement() % 2 == 0;
              int index =
                  ThreadLocalRandom.current().nextInt(isProbe ? TICK_PROBE_COUNT : objectCount);
              long counter = client.callObject(FIRST_TICKING_KEY + index, "getCounter", ""),
                  nowMs = System.currentTimeMillis();
              if (nowMs - (firstTickMs[index] + counter * 2000) > 1000) {
                (isProbe ? lateProbeCount : lateOtherCount).increment();
              }
              if (counter > (nowMs - earliestMs[index]) / 2000 + 1) {
                excessCount.increment();
              }
            },
            reads);
        double stealPercent = Usage.readUsage().addUsage(end, -1).getStealPercent();
        boolean isHeld = lateProbeCount.sum() <= 3 && lateOtherCount.sum() <= 3;
        printResult(
            "ticks:" + objectCount,
            "held=%s attempt=%d late_probes=%s/300 late_others=%s/300 excess=%s creation_s=%.1f "
                    .formatted(
                        isHeld,
                        attempt,
                        lateProbeCount,
                        lateOtherCount,
                        excessCount,
                        creationMs / 1e3)
                + usage.formatUsage(objectCount * usage.elapsed() / 2e6)
                + " | reads: steal=%.1f".formatted(stealPercent)
                + formatPercentiles(reads.takeLatencies().build()));
        if (isHeld) {
          break;
        }
        if (attempt >= (stealPercent > 10 ? 3 : 2)) {
          return "stopped";
        }
      }
    }
    return "all counts held";
  }
}
