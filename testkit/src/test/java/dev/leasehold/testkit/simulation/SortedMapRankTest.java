package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SortedMapRankTest extends ScriptedClusterTestBase {
  SortedMapRankTest() {
    super(
        """
        import { defineObject, refuse, SortedMap } from "leasehold";
        const listRanks = ({ state: { map } }) => [map.getRank("c"), map.getRank("c", { reverse: true }), map.getRank("bb")];
        export default defineObject({
          init: () => ({ map: new SortedMap([..."bcde"].map((key) => [key, 1])) }),
          methods: {
            add(ctx, key) {
              ctx.state.map.set(key, 1);
              return listRanks(ctx);
            },
            removeAndRefuse(ctx, key) {
              ctx.state.map.delete(key);
              refuse(String(listRanks(ctx)));
            },
            async rankAroundSleep(ctx) {
              const before = listRanks(ctx);
              await ctx.sleep(3000);
              return [before, listRanks(ctx)];
            },
          },
          queries: { listRanks },
        });
        """);
  }

  @Test
  void followsChangesAndTheirUndoing() {
    assertThat(callMethod("box/1", "add", "'b'")).isEqualTo("[1,2,1]");
    assertThat(callMethod("box/1", "add", "'a'")).isEqualTo("[2,2,2]");
    assertThat(callMethod("box/1", "removeAndRefuse", "'c'")).isEqualTo("2,2,2");
    assertThat(callMethod("box/1", "removeAndRefuse", "'b'")).isEqualTo("1,2,1");
    assertThat(callMethod("box/1", "listRanks", "null")).isEqualTo("[2,2,2]");
  }

  @Test
  void replayGetsTheOriginalRanks() {
    cluster.startNode("worker-1");
    callMethod("box/1", "add", "'b'");
    CompletableFuture<ObjectReply> reply = submitCall("box/1", "rankAroundSleep", "null");
    callMethod("box/1", "add", "'a'");
    String owner = cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).getFirst().workerName();
    cluster.sendRequest(
        0,
        new ShardRequest.MoveObject("box/1", owner.equals("worker-0") ? "worker-1" : "worker-0"));
    assertThat(awaitOutcome(reply)).isEqualTo("[[1,2,1],[2,2,2]]");
  }
}
