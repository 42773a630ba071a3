package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessagingTest extends ExecutorTestBase {
  @Test
  void queryAwaitsAnotherQueryButCannotCallAMethod() {
    call("actor/a", "append", "{'entry':'a'}");
    call("actor/b", "append", "{'entry':'b'}");
    assertThat(call("actor/a", "query", "{'target':'actor/b','method':'getEntries'}"))
        .hasToString("[\"b\"]");
    assertThat(
            awaitFailure(submitCall("actor/a", "query", "{'target':'actor/b','method':'append'}"))
                .message())
        .contains("actor.append is a method");
    assertThat(getEntries("actor/b")).containsExactly("b");
  }

  @Test
  void queryDoesNotCreateItsTarget() {
    assertThat(
            awaitFailure(
                    submitCall("actor/a", "call", "{'target':'actor/b','method':'getEntries'}"))
                .message())
        .contains("actor/b does not exist");
    assertThat(awaitFailure(submitCall("actor/b", "getEntries", "{}")).code())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void sendFollowsTheCreationThatPrecedesIt() {
    call("actor/a", "createAndSend", "{'id':'actor/b'}");
    cluster.waitUntilIdle();
    assertThat(getEntries("actor/b")).containsExactly("first");
  }

  @Test
  void destroyedObjectCannotMint() {
    assertThat(awaitFailure(submitCall("actor/a", "destroyAndMint", "{}")).message())
        .contains("Cannot mint 5 gold", "actor/a");
  }

  @Test
  void commitCannotMintIfItsExchangeDestroysTheObject() {
    call("actor/a", "createItem", "{'id':'actor/item'}");
    assertThat(
            awaitFailure(submitCall("actor/item", "mintInDestruction", "{'holder':'actor/a'}"))
                .message())
        .contains("Cannot mint 5 gold");
    assertThat(inspect("actor/item").get("balances")).isEmpty();
  }

  @Test
  void destroyedIdIsNotReusedAfterItsRelease() {
    call("actor/a", "destroy", "{}");
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();
    assertThat(
            awaitFailure(submitCall("actor/b", "call", "{'target':'actor/a','method':'append'}"))
                .message())
        .contains("actor/a was destroyed");
  }

  @Test
  void sendToADisabledMethodBecomesADeadLetterThatCanBeRetried() {
    changeSettings(false, List.of("actor.append"));
    call("actor/a", "send", "{'target':'actor/b','method':'append','args':{'entry':'late'}}");
    cluster.waitUntilIdle();
    assertThat(listDeadLetters())
        .singleElement()
        .matches(
            letter ->
                "method_disabled".equals(letter.failure().reason())
                    && "actor/a".equals(letter.sender()));
    changeSettings(false, List.of());
    awaitResult(
        cluster.submitRequest(
            "actor/b",
            GatewayMessage.CallMode.CREATE,
            new ObjectRequest.RetryDeadLetter(listDeadLetters().getFirst())));
    assertThat(getEntries("actor/b")).containsExactly("late");
  }

  @Test
  void editAcceptsTheInspectedVersionAfterAnIdleRelease() {
    call("actor/a", "append", "{'entry':'old'}");
    ObjectRequest edit =
        new ObjectRequest.Edit(
            inspect("actor/a").get("version").asLong(), "{\"entries\":[\"new\"]}".getBytes(UTF_8));
    cluster.runFor(Duration.ofSeconds(10));
    awaitResult(cluster.submitRequest("actor/a", GatewayMessage.CallMode.WRITE, edit));
    assertThat(getEntries("actor/a")).containsExactly("new");
    assertThat(
            awaitFailure(cluster.submitRequest("actor/a", GatewayMessage.CallMode.WRITE, edit))
                .reason())
        .isEqualTo("version_mismatch");
  }

  @Test
  void largeStateSurvivesCrashesDuringChunkedSnapshots() {
    String padding = "x".repeat(500);
    Map<String, String> expectedValues = new HashMap<>();
    for (int round = 0; round < 24; round++) {
      int from = round % 4 * 500;
      String value = padding + round;
      call("actor/a", "fillTable", "{'from':%d,'count':500,'value':'%s'}".formatted(from, value));
      IntStream.range(from, from + 500)
          .forEach(key -> expectedValues.put(Integer.toString(key), value));
      cluster.runFor(Duration.ofMillis(round % 6 * 10L));
      restartWorkers(Duration.ofSeconds(2));
    }
    Map<String, String> values = new HashMap<>();
    inspect("actor/a")
        .at("/state/table/$sortedMap")
        .forEach(pair -> values.put(pair.get(0).asText(), pair.at("/1/value").asText()));
    assertThat(values).isEqualTo(expectedValues);
  }

  @Test
  void consoleOutputNamesItsObjectAndTheCommand() {
    call("actor/a", "call", "{'target':'actor/b','method':'log','args':{'text':'hello'}}");
    assertThat(cluster.getScriptLog())
        .singleElement()
        .extracting("objectId", "method", "callId", "message")
        .containsExactly("actor/b", "log", "call-1", "hello");
  }
}
