package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.protocol.object.ObjectReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTimeoutTest extends ScriptedClusterTestBase {
  SessionTimeoutTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({ init: () => ({}), methods: { createObject() {} }, onConnect() {} });
        """);
  }

  @Test
  void failsWaitingRequestsIfEveryAttemptToOpenTheSessionIsRefused() {
    callMethod("box/1", "createObject", "{}");
    cluster.runFor(Duration.ofSeconds(15));
    SimulatedWorker worker = cluster.workers.get("worker-0");
    List<ObjectReply.Failure> failures = new ArrayList<>();
    // With this clock, each call ID has expired.
    new SessionRegistry(worker.process, () -> 1, worker.forwarder, cluster.random.split())
        .attachConnection("box/1", "key", failures::add);

    cluster.runFor(Duration.ofSeconds(13));

    assertThat(failures).extracting(ObjectReply.Failure::reason).contains("gateway_unavailable");
  }
}
