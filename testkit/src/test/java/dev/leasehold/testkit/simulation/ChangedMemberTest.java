package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release adds, removes or replaces a member of a type that is in use. */
class ChangedMemberTest extends SessionTestBase {
  private static final String SCRIPT =
      "import { defineObject } from 'leasehold'; export default defineObject({ %s });";

  ChangedMemberTest() {
    super(
        SCRIPT.formatted(
            "onDisconnect() {}, methods: { open: (ctx, ms) => ctx.sleep(ms).then(() => 1) }"));
  }

  @Test
  void retryGetsOutcomeOfMethodThatHasBecomeAQuery() {
    CallKey key = new CallKey("service", "open-1");
    cluster.submitCall("box/a", "open", "3000", key);
    cluster.runFor(Duration.ofSeconds(1));
    deployScript(SCRIPT.formatted("queries: { open: () => 2 }"));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(awaitOutcome(cluster.submitCall("box/a", "open", "3000", key)))
        .as("retry of the running call")
        .isEqualTo("1");
    assertThat(awaitOutcome(cluster.submitCall("box/a", "open", "3000", key))).isEqualTo("1");
    assertThat(awaitOutcome(cluster.submitCall("box/a", "open", "0", key)))
        .as("another query with that ID")
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "onConnect() {}"})
  void writesDeadLetterForTypeThatHadOnlyOnDisconnect(String members) {
    var attachment = attach("worker-0", "box/ann", "key");
    deployScript(SCRIPT.formatted(members));
    attachment.close();
    cluster.runFor(Duration.ofSeconds(11));

    assertThat(listDeadLetters())
        .extracting(DeadLetterContent::method)
        .containsExactly("onDisconnect");
  }

  @Test
  void addedTickSurvivesFailoverBeforeItsFirstRun() {
    callMethod("box/a", "open", "0");
    deployScript(SCRIPT.formatted("tickIntervalMs: 3_600_000, tick() {}"));
    cluster.runFor(Duration.ofSeconds(6));
    cluster.killNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE))
        .extracting(object -> object.header().tickNumber())
        .containsExactly(0L);
  }
}
