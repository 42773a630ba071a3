package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Repeats a blocking operation, and adds a row to a report for each measurement. */
final class OperationLoad {
  private final ClusterSampler sampler;
  private final Duration duration;
  private final Duration warmUpDuration;
  private final SplittableRandom seedSource;
  private final Consumer<String> progress;
  private final List<OperationReport.Row> rows = new ArrayList<>();

  OperationLoad(
      ClusterSampler sampler,
      Duration duration,
      Duration warmUpDuration,
      long seed,
      Consumer<String> progress) {
    this.sampler = sampler;
    this.duration = duration;
    this.warmUpDuration = warmUpDuration;
    this.progress = progress;
    seedSource = new SplittableRandom(seed);
  }

  List<OperationReport.Row> getRows() {
    return rows;
  }

  /** Repeats {@code operation} in a closed loop, because a low rate would leave code uncompiled. */
  void warmUp(int concurrency, Consumer<RandomGenerator> operation) {
    long endNanos = System.nanoTime() + warmUpDuration.toNanos();
    Parallel.forEach(
        Stream.generate(seedSource::split).limit(concurrency).toList(),
        random -> {
          while (System.nanoTime() - endNanos < 0) {
            operation.accept(random);
          }
        });
  }

  void runClosedLoop(String name, int concurrency, Consumer<RandomGenerator> operation) {
    var latencies = new LatencySummary.Recorder();
    var isMeasuring = new AtomicBoolean();
    CompletableFuture<ClusterUsage> usage =
        CompletableFuture.supplyAsync(
            () -> observeCluster(isMeasuring), Thread::startVirtualThread);
    Parallel.forEach(
        Stream.generate(seedSource::split).limit(concurrency).toList(),
        random -> {
          while (!usage.isDone()) {
            long startNanos = System.nanoTime();
            operation.accept(random);
            if (isMeasuring.get()) {
              latencies.recordNanos(System.nanoTime() - startNanos);
            }
          }
        });
    addRow(name + ", concurrency " + concurrency, latencies.summarize(), usage.join());
  }

  void runOpenLoop(String name, double rate, Consumer<RandomGenerator> operation) {
    var latencies = new LatencySummary.Recorder();
    var isMeasuring = new AtomicBoolean();
    CompletableFuture<ClusterUsage> usage =
        CompletableFuture.supplyAsync(
            () -> observeCluster(isMeasuring), Thread::startVirtualThread);
    List<CompletableFuture<?>> operations = new ArrayList<>();
    long startNanos = System.nanoTime();
    while (!usage.isDone()) {
      long dueNanos = startNanos + (long) (operations.size() * 1e9 / rate);
      Polling.sleepUntil(dueNanos);
      RandomGenerator random = seedSource.split();
      var completion =
          CompletableFuture.runAsync(() -> operation.accept(random), Thread::startVirtualThread);
      operations.add(
          isMeasuring.get()
              ? completion.thenRun(() -> latencies.recordNanos(System.nanoTime() - dueNanos))
              : completion);
    }
    operations.forEach(CompletableFuture::join);
    addRow(name + ", open loop", latencies.summarize(), usage.join());
  }

  /** Waits for a steady state, then sets {@code isMeasuring} for the duration of a measurement. */
  ClusterUsage observeCluster(AtomicBoolean isMeasuring) {
    Polling.sleepFor(duration.dividedBy(6));
    Sample start = sampler.takeSample();
    isMeasuring.set(true);
    Polling.sleepFor(duration);
    isMeasuring.set(false);
    return ClusterUsage.computeBetween(start, sampler.takeSample());
  }

  void addRow(String name, LatencySummary latency, ClusterUsage usage) {
    rows.add(OperationReport.Row.create(name, latency, usage));
    progress.accept(rows.getLast().formatText());
  }
}
