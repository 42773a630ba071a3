package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.testkit.history.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An import raises the event number offset while a subscriber is connected. */
class RaisedEventNumbersTest extends ScriptedClusterTestBase {
  private final List<HistoryEvent> history = new ArrayList<>();

  RaisedEventNumbersTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          methods: {
            emitEvent: (ctx) => ctx.emit("changed"),
            scheduleEvent: (ctx) => ctx.send(ctx.id, "emitLater", {}),
            async emitLater(ctx) { await ctx.sleep(500); ctx.emit("changed"); },
          },
        });
        """);
  }

  @Test
  void eventBeforeTheRaiseArrivesOnce() {
    subscribe();
    emitEvent();
    cluster.waitFor(cluster.changeSettings(createRaisedSettings()));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(history).filteredOn(HistoryEvent.Notification.class::isInstance).hasSize(1);
  }

  @Test
  void eventAfterTheRaiseOfOnlyTheShardArrivesOnce() {
    subscribe();
    callMethod("box/a", "scheduleEvent", "{}");
    WorldSettings raised = createRaisedSettings();
    cluster.sendRequest(0, new ShardRequest.SetSettings(raised));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitFor(cluster.changeSettings(raised));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(history).filteredOn(HistoryEvent.Notification.class::isInstance).hasSize(1);
  }

  private void subscribe() {
    new SimulatedSubscriber(cluster, history, "box/a").maintainSubscription();
    cluster.runFor(Duration.ofMillis(100));
  }

  private void emitEvent() {
    assertThat(callMethod("box/a", "emitEvent", "{}")).isEqualTo("null");
  }

  private WorldSettings createRaisedSettings() {
    WorldSettings old = cluster.getSettings();
    return old.createNextVersion(old.activeRelease(), old.ticksPaused(), old.disabledMethods())
        .withEventNumberOffset(1_000_000);
  }
}
