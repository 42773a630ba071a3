package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What continues on an object that transactions lock without a gap. */
class ContendedLockTest extends SignalTestBase {
  ContendedLockTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ points: 0 }),
          initVolatile: () => ({ frameCount: 0, signalCount: 0 }),
          frame(ctx) { ctx.volatile.frameCount++; },
          signals: { count(ctx) { ctx.volatile.signalCount++; } },
          methods: {
            add(ctx) { ctx.state.points++; },
            async payForever(ctx, other) {
              const calls = ["box/1", other].map((object) => ({ object, method: "add" }));
              await ctx.exchange(() => ({ calls }));
              ctx.send(ctx.id, "payForever", other);
            },
          },
          views: { points: (ctx) => ctx.state.points, counts: (ctx) => ctx.volatile },
        });
        """);
  }

  @Test
  void viewsSignalsAndFramesAreNotStarved() {
    callMethod("box/1", "add", "{}");
    Watcher points = watchView("points");
    Watcher counts = watchView("counts");
    IntStream.range(0, 8).forEach(index -> callMethod("box/other-" + index, "add", "{}"));
    IntStream.range(0, 8)
        .forEach(
            index -> callMethod("box/payer-" + index, "payForever", "'box/other-" + index + "'"));
    runMillis(200);
    int startPoints = points.updates.getLast().value().asInt();
    int startFrameCount = counts.updates.getLast().value().path("frameCount").asInt();

    sendSignal("box/1", "count", "{}", "service");
    runMillis(1000);

    assertThat(points.updates.getLast().value().asInt()).isGreaterThan(startPoints + 100);
    assertThat(counts.updates.getLast().value().path("signalCount").asInt()).isOne();
    assertThat(counts.updates.getLast().value().path("frameCount").asInt())
        .isGreaterThanOrEqualTo(startFrameCount + 9);
  }
}
