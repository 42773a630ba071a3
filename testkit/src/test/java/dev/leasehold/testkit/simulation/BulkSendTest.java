package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLine;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code ctx.sendToType}, and the calls with which services start jobs and read indexes. */
class BulkSendTest extends ScriptedClusterTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ mail: [] }),
        indexes: { byMailCount: (state) => state.mail.length },
        methods: {
          receive(ctx, text) {
            if (text === ctx.id) throw new Error("expected");
            ctx.state.mail.push(`${text} from ${ctx.caller}`);
          },
          send: (ctx, [type, method, args, options]) => ctx.sendToType(type, method, args, options),
          sendAndFail(ctx) {
            ctx.sendToType("box", "receive", "undone");
            throw new Error("expected");
          },
          destroy: (ctx) => ctx.destroy(),
        },
        queries: { read: (ctx) => ctx.state.mail },
      });
      """;

  BulkSendTest() {
    super(SCRIPT);
  }

  private void importBoxes(int count) {
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            IntStream.range(0, count)
                .mapToObj(
                    number ->
                        new ObjectLine(
                                "box/" + number,
                                "{\"mail\":[]}".getBytes(UTF_8),
                                0,
                                null,
                                0,
                                Map.of(),
                                null,
                                0,
                                List.of(),
                                false)
                            .buildObject(
                                world.getRelease(1).manifest(),
                                List.of(),
                                false,
                                ObjectHistory.NONE))
                .toList()));
  }

  private JsonNode readJson(String objectId, String method, String arguments) {
    return SimulatedClient.parseJson(
        callMethod(objectId, method, arguments).replace('\'', '"').getBytes(UTF_8));
  }

  private String startJob(String text, String options) {
    return readJson("box/0", "send", "['box','receive','%s',%s]".formatted(text, options)).asText();
  }

  private JsonNode awaitEnd(String jobId) {
    cluster.runUntil(
        jobId + " has ended",
        () -> !readJson(jobId, "getProgress", "{}").path("status").asText().equals("running"));
    cluster.waitUntilIdle();
    return readJson(jobId, "getProgress", "{}");
  }

  private int countBoxes(int mailCount) {
    int count = 0;
    String cursor = "null";
    do {
      JsonNode page =
          readJson(
              "leasehold-type/box",
              "find",
              "{'index':'byMailCount','prefix':%d,'cursor':%s}".formatted(mailCount, cursor));
      count += page.path("objects").size();
      cursor = page.path("cursor").toString();
    } while (!cursor.equals("null"));
    return count;
  }

  @Test
  void reachesEachObjectOnceAndReleasesIt() {
    importBoxes(1_300);
    callMethod("box/7", "destroy", "{}");
    JsonNode progress = awaitEnd(startJob("hello", "{}"));
    assertThat(progress.path("status").asText()).isEqualTo("done");
    assertThat(progress.path("sentCount").asInt()).isEqualTo(1_299);
    assertThat(countBoxes(1)).isEqualTo(1_299);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).size()).isLessThan(3);
    assertThat(callMethod("box/999", "read", "{}")).isEqualTo("['hello from box/0']");
  }

  @Test
  void failedReceiverGetsADeadLetterAndTheJobContinues() {
    importBoxes(30);
    assertThat(awaitEnd(startJob("box/9", "{}")).path("status").asText()).isEqualTo("done");
    assertThat(countBoxes(1)).isEqualTo(29);
    var letters =
        (ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 10));
    assertThat(letters.deadLetters())
        .singleElement()
        .satisfies(
            letter -> {
              DeadLetterContent content = DeadLetterContent.CODEC.decode(letter.payload());
              assertThat(List.of(letter.objectId(), content.method(), content.sender()))
                  .containsExactly("box/9", "receive", "box/0");
            });
  }

  @Test
  void keepsItsRateAndStopsWhenCancelled() {
    importBoxes(500);
    String jobId = startJob("hello", "{'ratePerSecond':100}");
    cluster.runFor(Duration.ofSeconds(2));
    int sentCount = readJson(jobId, "cancel", "{}").path("sentCount").asInt();
    assertThat(sentCount).isBetween(180, 230);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(awaitEnd(jobId).path("status").asText()).isEqualTo("cancelled");
    assertThat(countBoxes(1)).isEqualTo(sentCount);
  }

  @Test
  void failsOnceAReleaseHasRemovedTheMethod() {
    importBoxes(500);
    String jobId = startJob("hello", "{'ratePerSecond':100}");
    deployScript(SCRIPT.replace("receive(ctx", "accept(ctx"));
    JsonNode progress = awaitEnd(jobId);
    assertThat(progress.path("error").asText()).endsWith("has no method receive");
    assertThat(progress.path("sentCount").asInt()).isLessThan(100);
  }

  @Test
  void undoneTurnStartsNoJob() {
    importBoxes(3);
    callMethod("box/0", "sendAndFail", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(countBoxes(0)).isEqualTo(3);
  }

  @Test
  void retryOfAServiceStartsNoSecondJob() {
    importBoxes(3);
    Supplier<String> start =
        () ->
            awaitOutcome(
                cluster.submitCall(
                    "leasehold-type/box",
                    "sendToType",
                    "{\"method\":\"receive\",\"args\":\"hello\"}",
                    new CallKey("shop", "mail-1")));
    String progress = start.get();
    awaitEnd(
        SimulatedClient.parseJson(progress.replace('\'', '"').getBytes(UTF_8))
            .path("job")
            .asText());
    assertThat(start.get()).isEqualTo(progress);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callMethod("box/2", "read", "{}")).isEqualTo("['hello from shop']");
  }

  @Test
  void serviceFindsByTheIndexOfAReleaseThatItsGatewayLacks() {
    importBoxes(1);
    assertThat(countBoxes(0)).isEqualTo(1);
    deployScript(
        SCRIPT.replace("state.mail.length }", "state.mail.length + 5, other: () => true }"));
    CompletableFuture<ObjectReply> other =
        submitCall("leasehold-type/box", "find", "{'index':'other'}");
    assertThat(countBoxes(5)).isEqualTo(1);
    assertThat(awaitOutcome(other))
        .isEqualTo("{'objects':[{'id':'box/0','key':[true]}],'cursor':null}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          box/0 # send # ['orc','receive'] # There is no type orc
          box/0 # send # ['leasehold-feed','append'] # There is no type leasehold-feed
          box/0 # send # ['box','read'] # The type box has no method read
          box/0 # send # ['box','receive',1,{'rate':1}] # Unknown option "rate"
          box/0 # send # ['box','receive',1,{'ratePerSecond':0}] # ratePerSecond must be an integer from 1
          leasehold-type/box # sendToType # {'method':'read'} # The type box has no method read
          leasehold-type/box # sendToType # {} # the field method
          leasehold-type/box # sendToType # {'method':'receive','ratePerSecond':0.5} # ratePerSecond has the wrong type
          leasehold-type/box # find # {'index':'none'} # type box has no index none
          leasehold-type/box # find # {'index':'byMailCount','form':1} # unknown option form
          leasehold-type/box # find # {'index':'byMailCount','to':[{}]} # to is invalid
          leasehold-type/box # find # {'index':'byMailCount','limit':1001} # limit must be an integer from 1 to 1000
          leasehold-type/box # find # {'index':'byMailCount','cursor':'!'} # cursor is not
          leasehold-type/box # find # [] # must be an object
          leasehold-type/box # find # null # must be an object
          leasehold-type/box # destroy # {} # only find and sendToType
          leasehold-send/new # start # {} # has no method or query start
          """)
  void refusesInvalidRequests(
      String objectId, String method, String arguments, String expectedMessage) {
    assertThat(callMethod(objectId, method, arguments)).contains(expectedMessage);
  }

  @Test
  void refusesPlayers() {
    CompletableFuture<ObjectReply> reply = new CompletableFuture<>();
    cluster
        .workers
        .get("worker-0")
        .submitCall(
            Call.createInvocation(
                Role.PLAYER,
                "leasehold-type/box",
                "find",
                Arguments.EMPTY,
                new CallKey("box/0", "1"),
                1_000),
            reply::complete);
    assertThat(awaitOutcome(reply)).isEqualTo("find requires a service or admin token");
  }
}
