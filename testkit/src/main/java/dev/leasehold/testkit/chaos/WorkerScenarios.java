package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.testkit.chaos.ScenarioRun.Ownership;
import dev.leasehold.testkit.history.Call;
import dev.leasehold.testkit.history.EffectLog;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.Outcome;
import java.util.List;
import java.util.Map;

/** Scenarios in which a worker is killed or paused. */
final class WorkerScenarios {
  /**
   * Half the shortest lease. A failover cannot be faster, since a lease is renewed every quarter.
   */
  private static final long MIN_FAILOVER_MILLIS = WorkerMessage.MIN_LEASE_NANOS / 2 / 1_000_000;

  private WorkerScenarios() {}

  static void killWorker(ScenarioRun run) throws Exception {
    int creatureCount = 3 * (run.fullSize ? 15_000 : 100);
    run.startLoad(run.createCreatureOptions(creatureCount));
    Ownership target = run.findWorkerWithMostObjects(run.listCounterIds());
    run.killNode(target.worker());
    long killMillis = System.currentTimeMillis();
    // Half of the creatures have no caller, so only the store can make them resume.
    Liveness.waitUntil(
        "the surviving workers own all creatures",
        () -> {
          Map<String, Integer> counts = run.countCreaturesByWorker();
          return !counts.containsKey(target.worker())
              && counts.values().stream().mapToInt(Integer::intValue).sum() == creatureCount;
        });
    Thread.sleep(3000);
    long resumeDeadlineMillis = System.currentTimeMillis();
    requireResumed(run, run.finishAndCheck(), target, killMillis, resumeDeadlineMillis);
  }

  static void pauseWorker(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createCreatureOptions(3 * (run.fullSize ? 5_000 : 100)));
    Ownership target = run.findWorkerWithMostObjects(run.listCounterIds());
    LocalNode gateway = run.nodes.getNode(target.worker());
    long initialRejectedCount = run.cluster.sumShardCounter("rejectedRecordCount");
    // The worker has unacknowledged writes when it stops, and is not told of its expiry. It
    // therefore sends those writes, by then stale, again when it resumes.
    run.cluster.isolateNode(target.worker());
    Thread.sleep(400);
    long pauseMillis = System.currentTimeMillis();
    long resumeMillis;
    try (TaskGroup reads = Liveness.createTaskGroup(32)) {
      run.pauseNode(
          target.worker(),
          () -> {
            Thread.sleep(6000);
            // Each read waits in the paused worker's socket, and began after a newer write had
            // ended.
            LocalNode otherGateway =
                run.nodes.getWorkers().stream()
                    .filter(worker -> !worker.equals(gateway))
                    .findFirst()
                    .orElseThrow();
            Liveness.runForEach(
                target.epochs().keySet().stream().limit(32).toList(),
                object -> {
                  load.getClient()
                      .sendAttempt(
                          run.createOperation(object, "append"),
                          otherGateway,
                          RecordingClient.ATTEMPT_TIMEOUT);
                  Operation read = run.createOperation(object, "read");
                  reads.trySubmitTask(
                      read,
                      () ->
                          Liveness.waitUntil(
                              target.worker() + " serves a read again",
                              () ->
                                  load.getClient()
                                          .sendAttempt(
                                              read, gateway, RecordingClient.ATTEMPT_TIMEOUT)
                                          .outcome()
                                      == Outcome.OK));
                });
            Thread.sleep(Math.max(0, pauseMillis + 10_100 - System.currentTimeMillis()));
          });
      resumeMillis = System.currentTimeMillis();
      run.proxy.resetConnections(target.worker());
      run.proxy.unblockAll();
      reads.awaitTasks();
    }
    requireResumed(run, run.finishAndCheck(), target, pauseMillis, resumeMillis);
    long rejectedCount = run.cluster.sumShardCounter("rejectedRecordCount") - initialRejectedCount;
    require(rejectedCount > 0, "the store reports no rejected write of " + target.worker());
    run.printLine("the store rejected %d stale writes".formatted(rejectedCount));
  }

  static void killDuringChains(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true));
    load.startChains(12, 24);
    load.waitForSuccesses(80);
    Ownership target = run.findWorkerWithMostObjects(run.listCounterIds());
    run.killNode(target.worker());
    long killMillis = System.currentTimeMillis();
    run.writeAllCounters();
    requireInterruptedHandlers(run, run.finishAndCheck(), target, "chain", "/exit0", killMillis);
  }

  static void killAuctionWorker(ScenarioRun run) throws Exception {
    CheckedLoad load = run.startLoad(run.createAuctionOptions());
    String auctionHouse = load.useWorkload(workload -> workload.getTraderId(0));
    load.waitForSuccesses(run.fullSize ? 10_000 : 50);
    Ownership target = run.findWorkerWithMostObjects(List.of(auctionHouse));
    long killMillis;
    try (TaskGroup purchases = Liveness.createTaskGroup(16)) {
      // Closed-loop buyers keep trades in flight at the instant of the kill.
      for (int index = 0; index < 16; index++) {
        purchases.trySubmitTask(
            "buyer",
            () -> {
              while (true) {
                load.getClient()
                    .executeOperation(
                        load.useWorkload(
                            workload -> workload.nextOperation(System.currentTimeMillis())));
              }
            });
      }
      Thread.sleep(500);
      run.killNode(target.worker());
      killMillis = System.currentTimeMillis();
      purchases.throwFirstFailure();
    }
    load.waitForSuccesses(run.fullSize ? 10_000 : 100);
    History history = run.finishAndCheck();
    requireHigherEpochs(history, target);
    requireInterruptedHandlers(run, history, target, "purchase", "/end", killMillis);
  }

  /**
   * Requires that each of the target node's objects ticked under a higher epoch within the
   * interval.
   */
  private static void requireResumed(
      ScenarioRun run, History history, Ownership target, long faultMillis, long deadlineMillis) {
    requireHigherEpochs(history, target);
    long latestMillis = faultMillis;
    for (String object : target.epochs().keySet()) {
      long tickMillis =
          history.getLog(object).listTicks().stream()
              .mapToLong(EffectLog.Entry::timeMillis)
              .filter(time -> time > faultMillis)
              .findFirst()
              .orElse(Long.MAX_VALUE);
      require(
          tickMillis < deadlineMillis,
          "%s did not tick within %d ms of the fault"
              .formatted(object, deadlineMillis - faultMillis));
      latestMillis = Math.max(latestMillis, tickMillis);
    }
    run.printLine(
        "all %d objects of %s ticked again within %d ms"
            .formatted(target.epochs().size(), target.worker(), latestMillis - faultMillis));
  }

  private static void requireHigherEpochs(History history, Ownership target) {
    target
        .epochs()
        .forEach(
            (object, epoch) -> {
              long finalEpoch =
                  history
                      .getDocuments()
                      .getOrDefault(object, NullNode.instance)
                      .path("epoch")
                      .asLong();
              require(
                  finalEpoch > epoch,
                  "%s has epoch %d, but had epoch %d on %s"
                      .formatted(object, finalEpoch, epoch, target.worker()));
            });
  }

  /** Requires that some handlers began before the kill and ended only after the failover. */
  private static void requireInterruptedHandlers(
      ScenarioRun run,
      History history,
      Ownership target,
      String method,
      String endSuffix,
      long killMillis) {
    int handlerCount = 0;
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      EffectLog.Entry first = history.getLog(operation.object()).findEntry(operation.token());
      EffectLog.Entry last =
          history.getLog(operation.object()).findEntry(operation.token() + endSuffix);
      if (operation.method().equals(method)
          && first != null
          && last != null
          && first.timeMillis() < killMillis
          && last.timeMillis() > killMillis
          && target.epochs().keySet().stream()
              .anyMatch(
                  object ->
                      continuesAfterFailover(
                          history.getLog(object), first, operation.token(), killMillis))) {
        handlerCount++;
      }
    }
    require(handlerCount > 0, "no " + method + " handler was suspended across the kill");
    run.printLine(
        "%d %s handlers were suspended across the kill and finished"
            .formatted(handlerCount, method));
  }

  /**
   * Returns whether the handler that began with {@code first} had to wait for the failover of the
   * object of {@code log}, and then ran on it. That object ran nothing for {@link
   * #MIN_FAILOVER_MILLIS} across the kill, and the handler had begun that long before it resumed.
   */
  private static boolean continuesAfterFailover(
      EffectLog log, EffectLog.Entry first, String rootToken, long killMillis) {
    long lastActivityMillis = first.timeMillis();
    long resumptionMillis = Long.MAX_VALUE;
    boolean hasContinued = false;
    for (EffectLog.Entry entry : log.getEntries()) {
      if (entry.timeMillis() <= killMillis) {
        lastActivityMillis = Math.max(lastActivityMillis, entry.timeMillis());
      } else {
        resumptionMillis = Math.min(resumptionMillis, entry.timeMillis());
        hasContinued |= entry.getRootToken().equals(rootToken);
      }
    }
    return hasContinued && resumptionMillis - lastActivityMillis >= MIN_FAILOVER_MILLIS;
  }
}
