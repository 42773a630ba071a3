package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Call IDs other than UUIDv7s never expire, so new ones are refused before they fill the disk. */
class PermanentCallIdTest extends ScriptedClusterTestBase {
  private static final int REPLY_LENGTH = 1_000_000;
  private static final String REFUSAL = "Use UUIDv7 call IDs";

  PermanentCallIdTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ count: 0 }),
          methods: { add: (ctx, length) => String(++ctx.state.count).padEnd(length) },
          queries: { getCount: (ctx) => ctx.state.count },
        });
        """);
  }

  @Test
  void refusesOnlyNewPermanentIdsAboveTheLimit() {
    cluster.freeDiskBytes = 280_000_000;
    IntStream.range(0, 70).forEach(index -> add("order-" + index));

    assertThat(add("order-70")).contains(REFUSAL);
    assertThat(add("order-0")).startsWith("'1 ");
    assertThat(callMethod("box/a", "getCount", "{}")).isEqualTo("70");
    long nowMillis = cluster.getProcess("store-0").getTimeMillis();
    assertThat(add(CallIds.createUuidV7(nowMillis, cluster.random))).startsWith("'71 ");

    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    assertThat(add("order-70")).contains(REFUSAL);

    cluster.freeDiskBytes *= 2;
    assertThat(add("order-70")).startsWith("'72 ");
  }

  private String add(String callId) {
    return awaitOutcome(
            cluster.submitCall(
                "box/a", "add", String.valueOf(REPLY_LENGTH), new CallKey("service", callId)))
        .replaceAll(" +", " ");
  }
}
