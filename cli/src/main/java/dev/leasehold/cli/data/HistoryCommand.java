package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import dev.leasehold.object.inventory.AssetLedger;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description =
        "Print an item's holder and its last " + AssetLedger.MAX_MOVE_RECORD_COUNT + " moves.")
public final class HistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ITEM", description = "Object ID, as type/key.")
  private String item = "";

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode history =
        cluster.createAdminClient().get("/v1/admin/history?id=" + AdminClient.encode(item));
    history
        .path("moves")
        .forEach(
            move ->
                ((ObjectNode) move)
                    .put(
                        "time", Instant.ofEpochMilli(move.path("timeMillis").asLong()).toString()));
    String text =
        history.hasNonNull("holder")
            ? "%s %s; its move count is %s.%n%s"
                .formatted(
                    item,
                    describeCustody(history),
                    history.path("moveCount"),
                    Table.format(
                        history.path("moves"), "moveCount", "time", "from", "to", "exchangeId"))
            : item
                + (history.path("destroyed").asBoolean() ? " was destroyed." : " has no holder.");
    output.print(history, text);
    return 0;
  }

  private static String describeCustody(JsonNode history) {
    String holder = history.path("holder").asText();
    if (!history.path("destroyed").asBoolean()) {
      return "is held by " + holder;
    }
    JsonNode destruction = history.path("destruction");
    return "was held by %s and destroyed%s"
        .formatted(
            holder,
            destruction.isObject()
                ? " at %s by exchange %s"
                    .formatted(
                        Instant.ofEpochMilli(destruction.path("timeMillis").asLong()),
                        destruction.path("exchangeId").asText())
                : "");
  }
}
