package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * The {@link Scenario#OVERLOAD} scenario: measures the cluster's capacity for expensive calls, and
 * then offers a multiple of it from open-loop clients that resend without backoff.
 */
final class OverloadScenario {
  private static final int ITERATIONS_PER_CALL = 500_000;
  private static final int CALIBRATION_CONCURRENCY = 32;
  private static final Duration CALIBRATION_PERIOD = Duration.ofSeconds(4);
  private static final Duration OVERLOAD_PERIOD = Duration.ofSeconds(30);
  private static final int OVERLOAD_FACTOR = 3;
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final ScenarioRun run;
  private final List<String> counterIds;
  private final LongAdder successCount = new LongAdder();

  private OverloadScenario(ScenarioRun run) {
    this.run = run;
    counterIds = run.listCounterIds();
  }

  static void overloadWorkers(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    OverloadScenario scenario = new OverloadScenario(run);
    double capacity = scenario.measureCapacity();
    require(capacity > 0, "no call succeeded during the calibration");
    run.runFault("overload", "all", () -> scenario.offerExcessLoad(capacity));
    run.requireLiveness();
    run.finishAndCheck();
  }

  /** Returns the calls per second of closed-loop clients. */
  private double measureCapacity() throws Exception {
    try (TaskGroup clients = Liveness.createTaskGroup(CALIBRATION_CONCURRENCY)) {
      for (int index = 0; index < CALIBRATION_CONCURRENCY; index++) {
        clients.submitTask(
            () -> {
              while (true) {
                sendCall();
              }
            });
      }
      Thread.sleep(CALIBRATION_PERIOD);
      double capacity = measureSuccessRate(CALIBRATION_PERIOD);
      clients.throwFirstFailure();
      return capacity;
    }
  }

  private void offerExcessLoad(double capacity) throws Exception {
    long intervalNanos = (long) (1e9 / (OVERLOAD_FACTOR * capacity));
    try (TaskGroup calls = Liveness.createTaskGroup(Integer.MAX_VALUE);
        TaskGroup generator = Liveness.createTaskGroup(1)) {
      generator.submitTask(
          () -> {
            for (long dueNanos = System.nanoTime(); ; dueNanos += intervalNanos) {
              sleepUntil(dueNanos);
              calls.submitTask(this::sendCall);
            }
          });
      Thread.sleep(OVERLOAD_PERIOD.dividedBy(2));
      double successRate = measureSuccessRate(OVERLOAD_PERIOD.dividedBy(2));
      String summary =
          "%.0f calls/s succeeded under overload, and %.0f before".formatted(successRate, capacity);
      run.printLine(summary);
      require(successRate >= capacity / 2, "throughput collapsed: " + summary);
      run.requireLiveness();
      run.nodes.createAdminClient().get("/v1/admin/releases");
      generator.throwFirstFailure();
    }
  }

  private double measureSuccessRate(Duration period) throws InterruptedException {
    long initialCount = successCount.sum();
    long startNanos = System.nanoTime();
    Thread.sleep(period);
    return (double) (successCount.sum() - initialCount)
        * 1e9
        / (double) (System.nanoTime() - startNanos);
  }

  private void sendCall() throws InterruptedException {
    Operation operation =
        run.createOperation(
            counterIds.get(ThreadLocalRandom.current().nextInt(counterIds.size())), "append");
    ((ObjectNode) operation.arguments()).put("iterationCount", ITERATIONS_PER_CALL);
    long dueNanos = System.nanoTime();
    for (int count = 0; count < MAX_ATTEMPT_COUNT; count++, dueNanos += RESEND_INTERVAL.toNanos()) {
      sleepUntil(dueNanos);
      if (run.getLoad().getClient().executeOperation(operation, RESEND_INTERVAL, 1).outcome()
          == Outcome.OK) {
        successCount.increment();
        return;
      }
    }
  }

  private static void sleepUntil(long dueNanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
  }
}
