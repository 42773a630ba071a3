package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A second process of a feed's group handles a restore after the first has stored new entries. */
class RepeatedRestoreTest extends ScriptedClusterTestBase {
  private static final String FEED = "leasehold-feed/news";

  private String restore = "";

  RepeatedRestoreTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({ init: () => ({}), methods: { post: (ctx) => ctx.publish("news", 0) } });
        """);
  }

  @BeforeEach
  void restoreAndConsumeFeed() {
    publishEntry();
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    restore = "{'id':%d,'from':1}".formatted(cluster.getSettings().getRestoreId());
    publishEntry();
    assertThat(consumeRanges("")).containsExactly("1-1", "0-2");
    assertThat(consumeRanges(restore)).isEmpty();
  }

  @Test
  void redeliversEntriesAfterLateAcknowledgementAlsoThoseOfAnOpenBatch() {
    publishEntry();
    assertThat(callMethod(FEED, "claim", "{'group':'all'}")).contains("'from':2,'to':3");

    acknowledgeRange(1, 1);
    acknowledgeRange(2, 3);

    assertThat(consumeRanges(restore)).containsExactly("1-3");
  }

  @Test
  void redeliversEntriesOnceIfTheLateProcessDiesBeforeItsAcknowledgement() {
    assertThat(consumeRanges(restore + "," + restore)).containsExactly("1-2");
  }

  private void publishEntry() {
    callMethod("box/1", "post", "{}");
    cluster.waitUntilIdle();
  }

  private List<String> consumeRanges(String handledRestores) {
    List<String> ranges = new ArrayList<>();
    while (ranges.size() < 10) {
      String claimed =
          callMethod(FEED, "claim", "{'group':'all','handledRestores':[" + handledRestores + "]}");
      JsonNode range =
          SimulatedClient.parseJson(claimed.replace('\'', '"').getBytes(UTF_8)).at("/ranges/0");
      if (range.isMissingNode()) {
        break;
      }
      ranges.add(range.path("from") + "-" + range.path("to"));
      acknowledgeRange(range.path("from").asInt(), range.path("to").asInt());
    }
    return ranges;
  }

  private void acknowledgeRange(int from, int to) {
    callMethod(
        FEED,
        "acknowledge",
        "{'group':'all','restoreId':%d,'from':%d,'to':%d}"
            .formatted(cluster.getSettings().getRestoreId(), from, to));
  }
}
