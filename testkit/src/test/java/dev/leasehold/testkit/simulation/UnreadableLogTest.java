package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object whose log cannot be decoded rejects its requests, and keeps that log for a repair. */
class UnreadableLogTest extends ScriptedClusterTestBase {
  private static final String OBJECT_ID = "box/damaged";
  private static final int FLAGS = ObjectFlags.EXISTS | ObjectFlags.OPEN_WORK;
  private static final long WAKE_TIME_MILLIS = 4_000_000_000_000L;

  UnreadableLogTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          methods: {
            ping() {},
            relay: (ctx, to) => ctx.call(to, "ping"),
            async contact(ctx, to) {
              ctx.send(to, "ping");
              ctx.balances.mint("gold", 1);
              const outcomes = await Promise.allSettled([
                ctx.call(to, "ping"),
                ctx.exchange(() => ({ transfers: [{ currency: "gold", amount: 1, from: ctx.id, to }] })),
                ctx.create(to, {}),
              ]);
              return [...outcomes.map(({ reason }) => reason.reason ?? reason.code), ctx.balances.get("gold")];
            },
          },
        });
        """);
  }

  /** An unknown section fails the load. A damaged state tree fails only when it is first read. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsRequestsAndKeepsLogAndHeader(boolean failsToLoad) {
    byte[] log = failsToLoad ? new byte[] {99} : createLogWithDamagedState();
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(new ShardRequest.ImportedObject(OBJECT_ID, FLAGS, 0, WAKE_TIME_MILLIS, log))));

    assertThat(
            awaitOutcome(
                cluster.submitRequest(
                    OBJECT_ID, GatewayMessage.CallMode.READ, new ObjectRequest.Inspect())))
        .contains("cannot be read");
    assertThat(callMethod(OBJECT_ID, "ping", "{}")).contains("is quarantined");
    assertThat(callMethod("box/sender", "contact", "'box/damaged'"))
        .isEqualTo("['script_error','rejected','rejected',1]");
    cluster.runFor(Duration.ofSeconds(5));

    var letters =
        (ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 10));
    assertThat(letters.deadLetters()).hasSize(1);
    cluster.sendRequest(0, new ShardRequest.HoldChannels(1));
    cluster.sendRequest(0, new ShardRequest.CaptureCut(1));
    cluster.sendRequest(0, new ShardRequest.ResumeChannels(1));
    ObjectImage image =
        ((ShardResponse.ImagePage) cluster.sendRequest(0, new ShardRequest.ReadCutObjects(1, "")))
            .objects()
            .getFirst();
    assertThat(image.log()).containsExactly(log);
    assertThat(image.header().flags()).isEqualTo(FLAGS);
    assertThat(image.header().wakeTimeMillis()).isEqualTo(WAKE_TIME_MILLIS);
  }

  @Test
  void answersCallWhoseRecordFailsToBeginASnapshot() {
    byte[] damaged = createLogWithDamagedState();
    byte[] log = Arrays.copyOf(damaged, 8 << 10);
    // Sections with tag 6 only raise the version. They make a snapshot due.
    Arrays.fill(log, damaged.length, log.length, (byte) 6);
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(new ShardRequest.ImportedObject(OBJECT_ID, FLAGS, 0, WAKE_TIME_MILLIS, log))));
    cluster.sendRequest(
        0, new ShardRequest.SetQuarantine(OBJECT_ID, new Quarantine(1, "Set by the test", 0)));

    CompletableFuture<ObjectReply> reply = submitCall("box/sender", "relay", "'box/damaged'");
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(reply).as("reply of the caller").isDone();
    assertThat(awaitOutcome(reply)).contains("is quarantined");
  }

  @Test
  void endsLeaseAfterSecondInternalErrorSoThatCallsAreAnswered() {
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(
                new ShardRequest.ImportedObject(
                    OBJECT_ID, FLAGS, 0, WAKE_TIME_MILLIS, new byte[] {99}))));
    assertThat(callMethod(OBJECT_ID, "ping", "{}")).contains("is quarantined");
    CompletableFuture<?> fault =
        injectFault(
            "runNextInput",
            () -> {
              throw new IllegalStateException("injected failure");
            });
    CompletableFuture<ObjectReply> reply = submitCall(OBJECT_ID, "ping", "{}");
    cluster.waitFor(fault);

    assertThat(awaitOutcome(reply)).contains("is quarantined");
    assertThat(callMethod(OBJECT_ID, "ping", "{}")).contains("is quarantined");
  }

  private static byte[] createLogWithDamagedState() {
    ObjectLog log = ObjectLog.createEmpty(OBJECT_ID);
    log.getScript().setStateJson("{\"key\":null}".getBytes(UTF_8), 1);
    byte[] bytes = log.encodeChanges();
    // No value has tag 15.
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("key") + "key".length()] = 15;
    return bytes;
  }
}
