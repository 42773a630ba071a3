package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.store.group.GroupHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the renewal connection shows, and what it costs. */
class RenewalTest extends ScriptedClusterTestBase {
  private static final String WORKER = "worker-0";

  RenewalTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({ methods: { startSleep: (ctx) => void ctx.sleep(60_000) } });
        """);
  }

  @Test
  void renewalQueuesNoSequencerTask() {
    cluster.runFor(Duration.ofSeconds(2));
    GroupHost leader = cluster.shards.getFirst().getLeaderHost();
    AtomicInteger taskCount = new AtomicInteger();
    ((SimulatedThread) leader.getLoop())
        .setClockListener(
            () -> {
              if (StackWalker.getInstance()
                  .walk(
                      frames ->
                          frames.anyMatch(
                              frame -> frame.getMethodName().equals("completeRenewal")))) {
                taskCount.incrementAndGet();
              }
            });
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.workers.get(WORKER).executor.hasValidLease(0)).isTrue();
    assertThat(taskCount).as("renewals on the sequencer").hasValue(0);
  }

  @Test
  void everyStoreCountsAWorkerWithoutInterruption() {
    cluster.runFor(Duration.ofSeconds(1));
    for (int step = 0; step < 100; step++) {
      cluster.runFor(Duration.ofMillis(30));
      assertThat(listReachedStores()).as("reached stores").isEqualTo(cluster.storeNames);
    }
  }

  @Test
  void storeThatAWorkerDoesNotHearStopsCountingIt() {
    var directions = List.of(new SimulatedNetwork.Direction("store-1", WORKER));
    cluster.network.block(directions);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listReachedStores())
        .as("stores during the partition")
        .containsExactly("store-0", "store-2");

    cluster.network.unblock(directions);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listReachedStores()).as("stores after the partition").isEqualTo(cluster.storeNames);
  }

  @ParameterizedTest
  @CsvSource({"0, false, 2", "3000, false, 1", "500, false, 2", "3000, true, 2"})
  void silenceEndsLeaseUnlessItIsAnAnnouncedPause(
      long announcedMillis, boolean hasEnded, int expectedEpoch) {
    startOtherWorkers();
    var renewer = cluster.workers.get(WORKER).renewer;
    cluster.waitFor(renewer.announcePause(announcedMillis * Scheduler.MILLISECOND));
    if (hasEnded) {
      renewer.endPause();
      cluster.runFor(Duration.ofMillis(200));
    }
    cluster.pauseNode(WORKER);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.resumeNode(WORKER);

    assertThat(inspectObject()).contains("'epoch':" + expectedEpoch + ",");
  }

  @Test
  void announcedPauseDoesNotDelayFailoverOfKilledWorker() {
    startOtherWorkers();
    cluster.waitFor(cluster.workers.get(WORKER).renewer.announcePause(5 * Scheduler.SECOND));
    cluster.killNode(WORKER);
    cluster.runFor(Duration.ofSeconds(1));
    long startMicros = cluster.getTimeMicros();

    assertThat(inspectObject()).contains("'epoch':2,");
    assertThat(cluster.getTimeMicros() - startMicros).isLessThan(500_000);
  }

  @Test
  void workerKeepsLeaseAfterTwoLossesOfARenewal() {
    assertLeaseOutlastsStalledRenewals(200 + 400);
  }

  @Test
  void workerKeepsLeaseAfterThreeLossesOfARenewal() {
    assertLeaseOutlastsStalledRenewals(200 + 400 + 800);
  }

  @Test
  void leaseStaysValidWhileItsRenewalConnectionIsStalled() {
    startOtherWorkers();
    stallRenewals(8_000);
    for (int step = 0; step < 100; step++) {
      cluster.runFor(Duration.ofMillis(50));
      assertThat(cluster.workers.get(WORKER).executor.hasValidLease(0)).isTrue();
    }
    assertThat(inspectObject()).contains("'epoch':1,");
  }

  /** In the one-way partition, the leader receives renewals whose replies are lost. */
  @ParameterizedTest
  @CsvSource({
    "kill, 0, 600",
    "kill, 3000, 1200",
    "pause, 0, 1200",
    "pause, 3000, 1200",
    "one-way, 0, 1400",
    "one-way, 3000, 1400"
  })
  void failoverIsNotDelayedByFallbackRenewals(String fault, long stallMillis, long maxMillis) {
    startOtherWorkers();
    stallRenewals(stallMillis);
    cluster.runFor(Duration.ofMillis(900));
    switch (fault) {
      case "kill" -> cluster.killNode(WORKER);
      case "pause" -> cluster.pauseNode(WORKER);
      default ->
          cluster.network.block(
              cluster.storeNames.stream()
                  .map(store -> new SimulatedNetwork.Direction(store, WORKER))
                  .toList());
    }
    long startMicros = cluster.getTimeMicros();
    cluster.runUntil(
        "a successor has the object",
        () ->
            Stream.of("worker-1", "worker-2")
                .anyMatch(
                    name ->
                        cluster.workers.get(name).executor.getStatus().activeObjectCount() == 1));
    assertThat((cluster.getTimeMicros() - startMicros) / 1000).isLessThanOrEqualTo(maxMillis);
  }

  @Test
  void lateRenewalDoesNotCancelAnnouncedPause() {
    startOtherWorkers();
    stallRenewals(1_000);
    cluster.runFor(Duration.ofMillis(550));
    cluster.waitFor(cluster.workers.get(WORKER).renewer.announcePause(4 * Scheduler.SECOND));
    cluster.pauseNode(WORKER);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.resumeNode(WORKER);
    assertThat(inspectObject()).contains("'epoch':1,");
  }

  /** TCP doubles its timeout of 200 ms after each loss. The data connection stays healthy. */
  private void assertLeaseOutlastsStalledRenewals(long stallMillis) {
    startOtherWorkers();
    stallRenewals(stallMillis);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(inspectObject()).contains("'epoch':1,");
  }

  private void stallRenewals(long stallMillis) {
    for (String store : cluster.storeNames) {
      cluster.network.stallConnections(WORKER, store, stallMillis * Scheduler.MILLISECOND);
    }
  }

  /** Leaves box/1 on {@link #WORKER}, with a handler that keeps it active. */
  private void startOtherWorkers() {
    callMethod("box/1", "startSleep", "{}");
    List.of("worker-1", "worker-2").forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(2));
  }

  private String inspectObject() {
    return awaitOutcome(cluster.submitRequest("box/1", CallMode.READ, new ObjectRequest.Inspect()));
  }

  private List<String> listReachedStores() {
    return cluster.storeNames.stream()
        .filter(name -> !cluster.stores.get(name).server.listRecentPings().isEmpty())
        .toList();
  }
}
