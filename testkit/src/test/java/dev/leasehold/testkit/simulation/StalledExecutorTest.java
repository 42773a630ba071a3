package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An executor keeps its leases through the longest turn, but not while it is stuck. */
class StalledExecutorTest extends ScriptedClusterTestBase {
  StalledExecutorTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ count: 0 }),
          methods: { add: (ctx) => ++ctx.state.count },
        });
        """);
  }

  @Test
  void losesLeasesWhileStalledAndRegistersAgain() {
    assertThat(callMethod("box/1", "add", "{}")).isEqualTo("1");
    SimulatedWorker worker = cluster.workers.get("worker-0");
    var registrationIds = listRegistrationIds();
    worker.executorThread.stallTask(70 * Scheduler.SECOND);

    cluster.scheduler.runFor(30 * Scheduler.SECOND);
    assertThat(listRegistrationIds()).isNotEmpty().isEqualTo(registrationIds);
    cluster.scheduler.runFor(25 * Scheduler.SECOND);
    assertThat(listRegistrationIds()).isEmpty();

    cluster.scheduler.runFor(25 * Scheduler.SECOND);
    assertThat(callMethod("box/1", "add", "{}")).isEqualTo("2");
  }

  private List<Long> listRegistrationIds() {
    var status = (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    return status.registrations().stream()
        .map(ShardResponse.RegistrationStatus::registrationId)
        .toList();
  }
}
