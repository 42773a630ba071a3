package dev.leasehold.benchmark.feature;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.TickStatus;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The scenarios by which Leasehold is compared with other durable actor runtimes. Each object holds
 * a counter and 1 KiB of other state. Every call uses HTTP/1.1 and has an idempotency key.
 */
public final class CounterBenchmark {
  /** A group of measurements. */
  public enum Scenario {
    /** Uniform and Zipf 1.0 keys: closed loop, then open loop at 30% of the peak rate. */
    CALLS,
    /** One object, closed loop. */
    HOT,
    /** A request-response chain over five objects, open loop. */
    CHAIN,
    /** Growing numbers of objects with a 2 s tick. The latency is the ticks' lateness. */
    TICKS
  }

  /**
   * The parameters of a run. {@code duration} applies to each measurement, and {@code warmUp} to
   * each scenario.
   */
  public record Options(
      List<Scenario> scenarios,
      int objectCount,
      List<Integer> concurrencyLevels,
      List<Integer> tickingObjectCounts,
      double chainsPerSecond,
      Duration duration,
      Duration warmUp,
      long seed) {}

  private static final int CHAIN_LENGTH = 5;
  private static final int SETUP_CONCURRENCY = 256;
  private static final int LOW_CONCURRENCY = 16;
  private static final int PAYLOAD_BYTES_BEFORE_BASE64 = 768;
  private static final long TICK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterApi api;
  private final ClusterSampler sampler;
  private final Options options;

  private final OperationLoad load;
  private final AtomicLongArray incrementCounts;
  private final Violations violations = new Violations();

  public CounterBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.options = options;
    api = cluster.getApi();
    sampler = new ClusterSampler(cluster);

    load =
        new OperationLoad(sampler, options.duration(), options.warmUp(), options.seed(), progress);
    incrementCounts = new AtomicLongArray(options.objectCount());
  }

  public OperationReport run() throws IOException {
    api.deploy(ScriptResources.readScripts(CounterBenchmark.class, "counter"));
    Parallel.forEachIndex(
        options.objectCount(),
        SETUP_CONCURRENCY,
        index -> initializeObject(formatId(index), /* isTicking= */ false));
    for (Scenario scenario : options.scenarios()) {
      switch (scenario) {
        case CALLS -> {
          load.warmUp(
              Collections.max(options.concurrencyLevels()),
              random -> incrementCounter(random.nextInt(options.objectCount())));
          measureCalls("uniform", new ZipfDistribution(options.objectCount(), 0));
          measureCalls("Zipf", new ZipfDistribution(options.objectCount(), 1));
        }
        case HOT -> {
          load.warmUp(LOW_CONCURRENCY, _ -> incrementCounter(0));
          load.runClosedLoop("hot object", 1, _ -> incrementCounter(0));
          load.runClosedLoop("hot object", LOW_CONCURRENCY, _ -> incrementCounter(0));
        }
        case CHAIN -> {
          load.warmUp(LOW_CONCURRENCY, this::callChain);
          load.runOpenLoop("chain of 5", options.chainsPerSecond(), this::callChain);
        }
        case TICKS -> {
          List<Integer> objectCounts = options.tickingObjectCounts();
          for (int index = 0; index < objectCounts.size(); index++) {
            measureTicks(objectCounts.get(index), index == 0 ? options.warmUp() : Duration.ZERO);
          }
        }
      }
    }
    Parallel.forEachIndex(
        options.objectCount(),
        SETUP_CONCURRENCY,
        index ->
            violations.checkEqual(
                formatId(index),
                incrementCounts.get(index),
                api.call(formatId(index), "getCounter", Map.of()).longValue()));
    return new OperationReport(load.getRows(), violations.getCount(), violations.getExamples());
  }

  private void measureCalls(String name, ZipfDistribution keys) {
    Consumer<RandomGenerator> operation = random -> incrementCounter(keys.drawRank(random));
    double peakRate = 0;
    for (int concurrency : options.concurrencyLevels()) {
      load.runClosedLoop(name + " calls", concurrency, operation);
      peakRate = Math.max(peakRate, load.getRows().getLast().operationsPerSecond());
    }
    load.runOpenLoop(name + " calls", 0.3 * peakRate, operation);
  }

  private void measureTicks(int objectCount, Duration warmUp) {
    String idPrefix = "counter/ticking-" + load.getRows().size() + "-";
    long[] startNanos = new long[objectCount];
    long earliestStartNanos = System.nanoTime();
    Parallel.forEachIndex(
        objectCount,
        SETUP_CONCURRENCY,
        index -> {
          initializeObject(idPrefix + index, /* isTicking= */ true);
          startNanos[index] = System.nanoTime();
        });
    Polling.sleepFor(warmUp.plusNanos(TICK_INTERVAL_NANOS));
    ClusterUsage usage = load.observeCluster(new AtomicBoolean());
    load.addRow("ticks of " + objectCount + " objects", usage.tickLateness(), usage);
    TickStatus status =
        TickStatus.waitUntilOnSchedule(
            objectCount, () -> sampler.measureTickLateness(Duration.ofNanos(TICK_INTERVAL_NANOS)));
    Parallel.forEachIndex(
        objectCount,
        SETUP_CONCURRENCY,
        index -> {
          long minCount =
              status == TickStatus.CATCHING_UP
                  ? 0
                  : (System.nanoTime() - startNanos[index]) / TICK_INTERVAL_NANOS - 2;
          JsonNode result = api.call(idPrefix + index, "stopTicks", Map.of());
          long maxCount = Math.ceilDiv(System.nanoTime() - earliestStartNanos, TICK_INTERVAL_NANOS);
          violations.checkEqual(
              idPrefix + index,
              Math.clamp(result.path("tickNumber").longValue(), minCount, maxCount),
              result.path("counter").longValue());
        });
  }

  private void initializeObject(String id, boolean isTicking) {
    byte[] payload = new byte[PAYLOAD_BYTES_BEFORE_BASE64];
    new SplittableRandom(id.hashCode()).nextBytes(payload);
    api.call(
        id,
        "initialize",
        Map.of("payload", Base64.getEncoder().encodeToString(payload), "isTicking", isTicking));
  }

  private void incrementCounter(int index) {
    long acknowledgedCount = incrementCounts.get(index);
    long counter = api.call(formatId(index), "increment", Map.of()).longValue();
    if (counter <= acknowledgedCount) {
      violations.add(
          formatId(index) + " returned " + counter + " after " + acknowledgedCount + " increments");
    }
    incrementCounts.incrementAndGet(index);
  }

  private void callChain(RandomGenerator random) {
    int firstIndex = random.nextInt(options.objectCount() - CHAIN_LENGTH + 1);
    List<String> remainingIds =
        IntStream.range(firstIndex + 1, firstIndex + CHAIN_LENGTH)
            .mapToObj(CounterBenchmark::formatId)
            .toList();
    violations.checkEqual(
        "Chain length",
        CHAIN_LENGTH,
        api.call(formatId(firstIndex), "callChain", Map.of("remainingIds", remainingIds))
            .intValue());
    IntStream.range(firstIndex, firstIndex + CHAIN_LENGTH)
        .forEach(incrementCounts::incrementAndGet);
  }

  private static String formatId(int index) {
    return "counter/" + index;
  }
}
