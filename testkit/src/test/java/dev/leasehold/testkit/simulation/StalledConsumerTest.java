package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StalledConsumerTest extends ScriptedClusterTestBase {
  private static final String FEED = "leasehold-feed/news";

  StalledConsumerTest() {
    super(
        Map.of(
            "leasehold.json",
            "{\"queueRetentionMiB\": 1}",
            "scripts/box.js",
            """
        import { defineObject } from "leasehold";
        export default defineObject({ methods: { post: (ctx) => ctx.publish("news", "x".repeat(270_000)) } });
        """));
  }

  @Test
  void stopsServicesUntilTheConsumerOfAFullFeedAcknowledges() {
    cluster.isDiskSpaceLow = true;
    assertThat(postUntilRefused()).isBetween(6, 12);

    callMethod(FEED, "acknowledge", "{'group':'slow','from':0}");
    assertThat(postUntilRefused()).as("entries after one acknowledgement").isBetween(2, 6);
  }

  @Test
  void reportsTheLagOfAFeedAboveItsRetention() {
    for (int count = 0; count < 8; count++) {
      callMethod("box/1", "post", "{}");
    }
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.workerMeters.find("leasehold.feed.lag").tag("topic", "news").summary())
        .as("without a group")
        .isNull();

    callMethod(FEED, "claim", "{'group':'slow'}");
    for (int count = 0; count < 8; count++) {
      callMethod("box/1", "post", "{}");
    }
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.workerMeters.get("leasehold.feed.lag").tag("topic", "news").summary().max())
        .isBetween(8 * 270_000.0, 13 * 270_000.0);
  }

  private int postUntilRefused() {
    int postCount = 0;
    do {
      callMethod(FEED, "claim", "{'group':'slow'}");
      cluster.runFor(Duration.ofSeconds(1));
    } while (callMethod("box/1", "post", "{}").equals("null") && ++postCount < 20);
    return postCount;
  }
}
