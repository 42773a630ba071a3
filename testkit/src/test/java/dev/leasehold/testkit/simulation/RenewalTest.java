package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.group.GroupHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What the renewal connection shows, and what it costs. */
class RenewalTest extends ScriptedClusterTestBase {
  private static final String WORKER = "worker-0";

  RenewalTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({ methods: { touch() {} } });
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

  private List<String> listReachedStores() {
    return cluster.storeNames.stream()
        .filter(name -> !cluster.servers.get(name).listRecentPings().isEmpty())
        .toList();
  }
}
