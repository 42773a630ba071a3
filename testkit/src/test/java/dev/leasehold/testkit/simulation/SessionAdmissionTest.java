package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Connections of a player whose object cannot begin a session. */
class SessionAdmissionTest extends SessionTestBase {
  private final List<String> outcomes = new ArrayList<>();

  SessionAdmissionTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: (ctx, { name }) => ({ name: ctx.id === "box/new" ? name.trim() : "" }),
          onConnect() {},
          methods: { register: (ctx) => ctx.create("box/new", { name: "Ann" }) },
          queries: { countSessions: (ctx) => ctx.sessions.length },
        });
        """);
  }

  @Test
  void admitsNoRequestWhileObjectIsQuarantined() {
    callMethod("box/lobby", "register", "{}");
    cluster.sendRequest(
        0, new ShardRequest.SetQuarantine("box/new", Quarantine.createManual("under review")));
    SessionRegistry.Attachment attachment = openConnection();
    assertThat(attachment.admitRequest()).isFalse();
    assertThat(outcomes).containsOnly("UNAVAILABLE session_blocked");

    cluster.sendRequest(0, new ShardRequest.SetQuarantine("box/new", null));
    cluster.runUntil("the connection is attached", attachment::admitRequest);
    assertThat(callMethod("box/new", "countSessions", "{}")).isEqualTo("1");
  }

  @Test
  void beginsSessionBeforeFirstRequestAfterObjectIsCreated() {
    SessionRegistry.Attachment attachment = openConnection();
    outcomes.clear();
    assertThat(attachment.admitRequest()).isFalse();
    int attemptCount = attachment.getAttemptCount();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(outcomes).containsExactly("admitted");
    assertThat(attachment.admitsDeferredRequest(attemptCount)).isTrue();
    assertThat(attachment.admitsDeferredRequest(attachment.getAttemptCount())).isFalse();

    callMethod("box/lobby", "register", "{}");
    assertThat(attachment.admitRequest()).isFalse();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(attachment.admitRequest()).isTrue();
    assertThat(callMethod("box/new", "countSessions", "{}")).isEqualTo("1");
  }

  /** Returns when the delay between attempts has grown to several seconds. */
  private SessionRegistry.Attachment openConnection() {
    SessionRegistry.Attachment attachment =
        getRegistry("worker-0")
            .attachConnection(
                "box/new",
                null,
                failure ->
                    outcomes.add(
                        failure == null ? "admitted" : failure.code() + " " + failure.reason()));
    cluster.runFor(Duration.ofSeconds(9));
    return attachment;
  }
}
