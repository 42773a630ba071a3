package dev.leasehold.peers.generator;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Usage: Benchmark SYSTEM RUN_DIRECTORY STEP... Prints one line for each step; see README.md for
 * the steps.
 */
public final class Benchmark {
  static final int OBJECT_COUNT = 10_000;
  static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();
  static final AtomicLongArray expectedCounters = new AtomicLongArray(OBJECT_COUNT);
  static final double[] ZIPF_WEIGHTS =
      IntStream.rangeClosed(1, OBJECT_COUNT).mapToDouble(rank -> 1.0 / rank).toArray();

  // Set by main.
  @SuppressWarnings("NullAway.Init")
  static Cluster cluster;

  @SuppressWarnings("NullAway.Init")
  static Client client;

  private Benchmark() {}

  static void sleepMs(long milliseconds) {
    try {
      Thread.sleep(milliseconds);
    } catch (InterruptedException error) {
      throw new IllegalStateException(error);
    }
  }

  static int drawUniformKey() {
    return ThreadLocalRandom.current().nextInt(OBJECT_COUNT);
  }

  static int drawZipfKey() {
    int index =
        Arrays.binarySearch(
            ZIPF_WEIGHTS,
            ThreadLocalRandom.current().nextDouble() * ZIPF_WEIGHTS[OBJECT_COUNT - 1]);
    return index < 0 ? -index - 1 : index;
  }

  static void forEachIndex(int count, int concurrency, IntConsumer action) {
    AtomicInteger nextIndex = new AtomicInteger();
    Stream.generate(
            () ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
                        action.accept(index);
                      }
                    },
                    THREADS))
        .limit(concurrency)
        .toList()
        .forEach(CompletableFuture::join);
  }

  static String formatPercentiles(LongStream latencyNanos) {
    long[] sorted = latencyNanos.sorted().toArray();
    if (sorted.length == 0) {
      return "";
    }
    return " p50_ms=%.2f p99_ms=%.2f"
        .formatted(sorted[sorted.length / 2] / 1e6, sorted[(int) (sorted.length * 0.99)] / 1e6);
  }

  static void initializeObject(int key, int phaseMs) {
    byte[] bytes = new byte[768];
    ThreadLocalRandom.current().nextBytes(bytes);
    client.callObject(
        key,
        "initialize",
        "{\"value\":"
            + phaseMs
            + ",\"payload\":\""
            + Base64.getEncoder().encodeToString(bytes)
            + "\"}");
  }

  static void incrementCounter(int key) {
    client.callObject(key, "increment", "");
    expectedCounters.incrementAndGet(key);
  }

  static void callChain() {
    int key = ThreadLocalRandom.current().nextInt(OBJECT_COUNT - 4);
    long length = client.callObject(key, "callChain", "{\"value\":4}");
    if (length != 5) {
      throw new IllegalStateException("callChain returned " + length + ", expected 5");
    }
    for (int offset = 0; offset < 5; offset++) {
      expectedCounters.incrementAndGet(key + offset);
    }
  }

  static String runClosedLoop(IntSupplier keys, int concurrency, int seconds, boolean canExtend)
      throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    Measurement measurement = new Measurement();
    int threadCount = concurrency < 64 ? 1 : 3;
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      var results =
          IntStream.range(0, threadCount)
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> {
                            client.runConnections(
                                index,
                                (concurrency + index) / threadCount,
                                keys,
                                isRunning::get,
                                (key, nanos) -> {
                                  expectedCounters.incrementAndGet(key);
                                  measurement.recordLatency(nanos);
                                });
                            return null;
                          }))
              .toList();
      // Restate's queue for the hottest key takes seconds to reach its steady length.
      sleepMs(cluster.name.equals("restate") ? 2500 : 1000);
      String summary = measurement.measureIntervals(seconds, canExtend, concurrency == 1 ? 2 : 5);
      isRunning.set(false);
      for (var result : results) {
        result.get();
      }
      return summary;
    }
  }

  /** Starts operations at a constant rate. Each latency counts from the scheduled time. */
  static void runAtRate(
      int rate, IntPredicate shouldStart, Runnable operation, Measurement measurement) {
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; shouldStart.test(index); index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      completions.add(
          CompletableFuture.runAsync(
              () -> {
                operation.run();
                measurement.recordLatency(System.nanoTime() - dueNanos);
              },
              THREADS));
    }
    completions.forEach(CompletableFuture::join);
  }

  static String runOpenLoop(int rate, int seconds, Runnable operation) {
    Measurement measurement = new Measurement();
    FutureTask<String> summary =
        new FutureTask<>(
            () -> {
              sleepMs(1500);
              return measurement.measureIntervals(seconds, true, 2);
            });
    new Thread(summary).start();
    runAtRate(rate, index -> !summary.isDone(), operation, measurement);
    return summary.resultNow();
  }

  static String verifyCounters() {
    LongAdder lowCount = new LongAdder(), highCount = new LongAdder();
    // workerd keeps three files open per object for 10 s, so over 600 reads/s would exceed a limit
    // of 20,000 descriptors.
    boolean isRateLimited = cluster.name.equals("workerd");
    forEachIndex(
        OBJECT_COUNT,
        isRateLimited ? 4 : 128,
        key -> {
          if (isRateLimited) {
            sleepMs(9);
          }
          long difference = client.callObject(key, "getCounter", "") - expectedCounters.get(key);
          if (difference != 0) {
            (difference < 0 ? lowCount : highCount).increment();
          }
        });
    String result = "counters_too_low=" + lowCount + " counters_too_high=" + highCount;
    if (lowCount.sum() + highCount.sum() > 0) {
      throw new IllegalStateException(result);
    }
    return result;
  }

  /**
   * Under 100 calls/s through the other nodes, signals one node, then increments 300 objects at
   * once, then all objects.
   */
  static String runFailover(String signal, int leaderOffset) throws Exception {
    int failedIndex = (cluster.findLeaderIndex() + leaderOffset) % 3;
    client.nodeIndexes = IntStream.range(0, 3).filter(index -> index != failedIndex).toArray();
    Runnable probeSample = () -> forEachIndex(300, 300, index -> incrementCounter(index * 31));
    Runnable probeAll = () -> forEachIndex(OBJECT_COUNT, 256, Benchmark::incrementCounter);
    long controlNanos = System.nanoTime();
    probeAll.run();
    controlNanos = System.nanoTime() - controlNanos;
    client.attemptTimeoutMs = 300;
    AtomicBoolean isRunning = new AtomicBoolean(true);
    var background =
        CompletableFuture.runAsync(
            () ->
                runAtRate(
                    100,
                    index -> isRunning.get() && index < 20_000,
                    () -> incrementCounter(drawUniformKey()),
                    new Measurement()),
            THREADS);
    sleepMs(2000 + ThreadLocalRandom.current().nextInt(1000));
    Usage start = Usage.readUsage();
    cluster.runCommand(
        "kill -"
            + signal
            + cluster.nodeProcesses.get(failedIndex).stream()
                .map(process -> " " + process.pid())
                .collect(Collectors.joining()));
    long signalNanos = System.nanoTime();
    probeSample.run();
    long sampleNanos = System.nanoTime() - signalNanos;
    client.attemptTimeoutMs = 2000;
    probeAll.run();
    long allNanos = System.nanoTime() - signalNanos;
    isRunning.set(false);
    background.join();
    Usage end = Usage.readUsage();
    return "sample_s=%.2f all_s=%.2f all_without_fault_s=%.2f steal=%.1f"
        .formatted(
            sampleNanos / 1e9,
            allNanos / 1e9,
            controlNanos / 1e9,
            end.addUsage(start, -1).getStealPercent());
  }

  static void printResult(String step, String result) {
    System.out.println(
        LocalTime.now(ZoneOffset.UTC).withNano(0)
            + " "
            + cluster.name
            + " "
            + step
            + " "
            + result
            + " retries="
            + client.retryCount.sumThenReset());
  }

  static String runStep(String[] fields) throws Exception {
    IntUnaryOperator getNumber = index -> Integer.parseInt(fields[index]);
    return switch (fields[0]) {
      case "initialize" -> {
        forEachIndex(OBJECT_COUNT, 128, key -> initializeObject(key, -1));
        yield "done";
      }
      case "warm-up" ->
          runClosedLoop(
              Benchmark::drawUniformKey, getNumber.applyAsInt(1), getNumber.applyAsInt(2), false);
      case "zipf", "warm-up-zipf" ->
          runClosedLoop(
              Benchmark::drawZipfKey,
              getNumber.applyAsInt(1),
              getNumber.applyAsInt(2),
              fields[0].equals("zipf"));
      case "uniform" ->
          runClosedLoop(
              Benchmark::drawUniformKey, getNumber.applyAsInt(1), getNumber.applyAsInt(2), true);
      case "hot" -> runClosedLoop(() -> 0, getNumber.applyAsInt(1), getNumber.applyAsInt(2), true);
      case "rate" ->
          runOpenLoop(
              getNumber.applyAsInt(1),
              getNumber.applyAsInt(2),
              () -> incrementCounter(drawZipfKey()));
      case "chain" ->
          runOpenLoop(getNumber.applyAsInt(1), getNumber.applyAsInt(2), Benchmark::callChain);
      case "warm-up-chain" -> {
        long endMs = System.currentTimeMillis() + 1000L * getNumber.applyAsInt(1);
        // Chains only call higher keys, so they cannot deadlock.
        forEachIndex(
            32,
            32,
            index -> {
              while (System.currentTimeMillis() < endMs) {
                callChain();
              }
            });
        yield "done";
      }
      case "verify" -> verifyCounters();
      case "failover" -> runFailover(fields[1], getNumber.applyAsInt(2));
      case "ticks" ->
          TickStep.runTicks(
              Arrays.stream(fields[1].split(",")).mapToInt(Integer::parseInt).toArray());
      default -> throw new IllegalArgumentException("Unknown step " + fields[0]);
    };
  }

  public static void main(String[] arguments) throws Exception {
    Arrays.parallelPrefix(ZIPF_WEIGHTS, Double::sum);
    cluster =
        new Cluster(arguments[0], Files.createDirectories(Path.of(arguments[1]).toAbsolutePath()));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    cluster.close();
                  } catch (Exception error) {
                    throw new IllegalStateException("Cannot stop " + cluster.name, error);
                  }
                }));
    try {
      cluster.startNodes();
      client = new Client(cluster);
      client.attemptTimeoutMs = 1000;
      forEachIndex(90, 30, key -> initializeObject(OBJECT_COUNT + key, -1));
      client.attemptTimeoutMs = 60_000;
      client.retryCount.reset();
      for (String step : Arrays.asList(arguments).subList(2, arguments.length)) {
        cluster.findAuxiliaryProcesses();
        printResult(step, runStep(step.split(":")));
        client.closeIdleSockets();
      }
    } catch (Exception error) {
      System.out.println(cluster.name + " failed: " + error);
      System.exit(1);
    }
    System.exit(0);
  }
}
