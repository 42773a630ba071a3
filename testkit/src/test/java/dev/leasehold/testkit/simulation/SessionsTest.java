package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Session hooks and the privacy of events, across failures. */
class SessionsTest extends SessionTestBase {
  SessionsTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ hooks: [], sessionIds: [], members: [] }),
          playerAccess: { events: "any" },
          onConnect(ctx, session) {
            ctx.state.hooks.push(`+${ctx.state.sessionIds.push(session.id) - 1}`);
          },
          async onDisconnect(ctx, session) {
            await ctx.call("box/room", "say", { text: "left" });
            ctx.state.hooks.push(`-${ctx.state.sessionIds.indexOf(session.id)}`);
          },
          canSubscribe: (ctx, subject) =>
            subject === "box/officer" ? { history: true } : ctx.state.members.includes(subject),
          methods: {
            join: (ctx, subject) => void ctx.state.members.push(subject),
            kick(ctx, { subject, floodCount = 0 }) {
              ctx.state.members = ctx.state.members.filter((member) => member !== subject);
              ctx.emit("said", "before");
              ctx.revokeSubscriptions(subject);
              for (let index = 0; index < floodCount; index++) ctx.emit("said", "x".repeat(300_000));
              ctx.emit("said", "after");
            },
            say: (ctx, { text, options }) => ctx.emit("said", text, options),
          },
          queries: { getHooks: (ctx) => ctx.state.hooks.join("") },
        });
        """);
  }

  @Test
  void existingPlayerConnectsWhileAnImportChecksItsFile() {
    callMethod("box/ann", "say", "{'text':'created'}");
    cluster.sendRequest(0, new ShardRequest.SetImportPhase(1, ImportPhase.RESERVING));

    attach("worker-0", "box/ann", "phone");

    assertThat(getHooks("box/ann")).isEqualTo("'+0'");
    assertThat(cluster.sendRequest(0, new ShardRequest.RenewImportPhase(1)))
        .as("the phase has not expired")
        .isInstanceOf(ShardResponse.Done.class);
  }

  @Test
  void sessionAndSubscriptionOutlastARangeMove() {
    callMethod("box/guild", "join", "'box/ann'");
    SessionRegistry.Attachment attachment = attach("worker-0", "box/ann", "phone");
    List<String> received = subscribe(Role.PLAYER, "box/ann", 0);
    callMethod("box/guild", "say", "{'text':'before'}");

    new SimulatedMoves(cluster, 1).replaceOnlyShard();

    callMethod("box/guild", "say", "{'text':'after'}");
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(received).containsExactly("start", "1 before", "2 after");
    assertThat(getHooks("box/ann")).isEqualTo("'+0'");
    attachment.close();
    cluster.runFor(Duration.ofSeconds(11));
    assertThat(getHooks("box/ann")).isEqualTo("'+0-0'");
  }

  @Test
  void endsSessionOnlyAfterGracePeriodWithoutConnection() {
    attach("worker-0", "box/ann", "phone").close();
    cluster.runFor(Duration.ofSeconds(8));
    SessionRegistry.Attachment second = attach("worker-0", "box/ann", "phone");
    SessionRegistry.Attachment overlapping = attach("worker-0", "box/ann", "phone");
    attach("worker-0", "box/ann", "tablet");
    second.close();
    cluster.runFor(Duration.ofSeconds(1));
    long version = getVersion("box/ann");
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(getHooks("box/ann")).isEqualTo("'+0+1'");
    assertThat(getVersion("box/ann")).isEqualTo(version);
    cluster.waitUntilIdle();

    overlapping.close();
    cluster.runFor(Duration.ofSeconds(11));
    attach("worker-0", "box/ann", "phone").close();
    cluster.runFor(Duration.ofSeconds(11));
    assertThat(getHooks("box/ann")).isEqualTo("'+0+1-0+2-2'");
  }

  @Test
  void endsSessionWhileTheTimersOfItsTypeAreStopped() {
    attach("worker-0", "box/ann", "phone").close();
    cluster.runFor(Duration.ofSeconds(1));
    // A negative amount of free space makes the shard stop all ticks and timers.
    cluster.freeDiskBytes = -4;
    for (int count = 0; count < 14; count++) {
      // The query keeps the object active.
      getHooks("box/ann");
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(getHooks("box/ann")).isEqualTo("'+0-0'");
  }

  @Test
  void disconnectsOnceThoseWhoDoNotResumeAfterGatewayKill() {
    for (int index = 0; index < 20; index++) {
      attach("worker-0", "box/" + index, "key");
    }
    cluster.startNode("worker-1");
    cluster.killNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
    for (int index = 0; index < 20; index += 2) {
      attach("worker-1", "box/" + index, "key");
    }
    cluster.runFor(Duration.ofSeconds(30));
    for (int index = 0; index < 20; index++) {
      assertThat(getHooks("box/" + index)).isEqualTo(index % 2 == 0 ? "'+0'" : "'+0-0'");
    }
  }

  @Test
  void keepsSessionsOfPausedGatewayUnlessGracePeriodEnds() {
    attach("worker-0", "box/ann", "key");
    cluster.startNode("worker-1");
    pauseGateway(Duration.ofSeconds(9));
    assertThat(getHooks("box/ann")).isEqualTo("'+0'");
    pauseGateway(Duration.ofSeconds(20));
    assertThat(getHooks("box/ann")).isEqualTo("'+0-0+1'");
  }

  @Test
  void admitsNoRequestAfterGatewayOutageUntilNewSessionHasBegun() {
    SessionRegistry.Attachment attachment = attach("worker-0", "box/ann", "key");
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(attachment.admitRequest()).isTrue();
    cluster.pauseNode("worker-0");
    cluster.runFor(Duration.ofSeconds(17));
    cluster.resumeNode("worker-0");

    assertThat(attachment.admitRequest()).isFalse();
    cluster.runUntil("the connection is attached again", attachment::admitRequest);
    assertThat(getHooks("box/ann")).isEqualTo("'+0-0+1'");
  }

  @Test
  void endsSessionWhoseConnectionClosedWhileItWasStarting() {
    SessionRegistry.Attachment attachment =
        getRegistry("worker-0").attachConnection("box/ann", null, _ -> {});
    cluster.runFor(Duration.ofNanos(300_000));
    attachment.close();
    attach("worker-0", "box/bob", "key");
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(getHooks("box/ann")).isEqualTo("'+0-0'");
  }

  @Test
  void hidesPrivateEventsWithoutGapLiveAndInReplay() {
    callMethod("box/guild", "join", "'box/ann'");
    callMethod("box/guild", "join", "'box/bob'");
    List<String> ann = subscribe(Role.PLAYER, "box/ann", Subscription.FROM_NOW);
    List<String> bob = subscribe(Role.PLAYER, "box/bob", Subscription.FROM_NOW);
    callMethod("box/guild", "say", "{'text':'ann','options':{'to':'box/ann'}}");
    callMethod("box/guild", "say", "{'text':'nobody','options':{'to':[]}}");
    callMethod("box/guild", "say", "{'text':'all'}");
    assertThat(callMethod("box/guild", "say", "{'text':'typo','options':{'To':'box/ann'}}"))
        .contains("to must be an object ID");

    assertThat(ann).containsExactly("start", "1 ann", "3 all");
    assertThat(bob).containsExactly("start", "3 all");
    assertThat(subscribe(Role.PLAYER, "box/bob", 0)).isEqualTo(bob);
    assertThat(subscribe(Role.SERVICE, "service", 0))
        .containsExactly("start", "1 ann", "2 nobody", "3 all");
    assertThat(subscribe(Role.PLAYER, "box/eve", 0)).containsExactly("FORBIDDEN");
  }

  @Test
  void revokesBeforeLaterEventsAndAdmitsMemberAgain() {
    callMethod("box/guild", "join", "'box/ann'");
    List<String> ann = subscribe(Role.PLAYER, "box/ann", 0);
    callMethod("box/guild", "kick", "{'subject':'box/ann'}");
    assertThat(ann).containsExactly("start", "1 before", "FORBIDDEN");
    assertThat(subscribe(Role.PLAYER, "box/ann", 1)).containsExactly("FORBIDDEN");
    callMethod("box/guild", "join", "'box/ann'");
    List<String> readmitted = subscribe(Role.PLAYER, "box/ann", 1);
    callMethod("box/guild", "say", "{'text':'again'}");
    assertThat(readmitted).containsExactly("start", "gap", "4 again");
  }

  @Test
  void replaysOnlyEventsSinceAdmissionUnlessHookAllowsHistory() {
    callMethod("box/guild", "say", "{'text':'earlier'}");
    callMethod("box/guild", "join", "'box/ann'");
    assertThat(subscribe(Role.PLAYER, "box/ann", 0)).containsExactly("start", "gap");
    cluster.startNode("worker-1");
    cluster.killNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
    callMethod("box/guild", "say", "{'text':'missed'}");
    callMethod("box/guild", "join", "'box/bob'");

    assertThat(subscribe("worker-1", Role.PLAYER, "box/ann", 1))
        .containsExactly("start", "2 missed");
    assertThat(subscribe(Role.PLAYER, "box/ann", 0)).containsExactly("start", "gap", "2 missed");
    assertThat(subscribe(Role.PLAYER, "box/bob", 0)).containsExactly("start", "gap");
    assertThat(subscribe(Role.PLAYER, "box/officer", 0))
        .containsExactly("start", "1 earlier", "2 missed");
  }

  @Test
  void checksAgainWhenRevocationIsLostInGap() {
    callMethod("box/guild", "join", "'box/ann'");
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    List<String> ann = subscribe("worker-1", Role.PLAYER, "box/ann", 0);
    cluster.pauseNode("worker-1");
    cluster.network.closeConnections(cluster.getProcess("worker-1"));
    callMethod("box/guild", "kick", "{'subject':'box/ann','floodCount':3}");
    cluster.resumeNode("worker-1");
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(ann).containsExactly("start", "FORBIDDEN");
  }

  private void pauseGateway(Duration duration) {
    cluster.pauseNode("worker-0");
    cluster.runFor(duration);
    cluster.resumeNode("worker-0");
    cluster.runFor(Duration.ofSeconds(20));
  }

  private String getHooks(String objectId) {
    return callMethod(objectId, "getHooks", "{}");
  }

  private long getVersion(String objectId) {
    return ((ObjectReply.Success) cluster.waitFor(submitCall(objectId, "getHooks", "{}")))
        .version();
  }
}
