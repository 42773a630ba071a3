package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import dev.leasehold.gateway.forwarding.TypeCalls;
import dev.leasehold.protocol.index.IndexQuery;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "find",
    description = "List objects in the order of an index, without activating them.",
    footer = "%nExample: leasehold find orc byZoneAndHp --from '[7]' --to '[7, 10]'")
public final class FindCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "TYPE", description = "The objects' type.")
  private String type = "";

  @Parameters(index = "1", paramLabel = "INDEX", description = "One of the type's indexes.")
  private String index = "";

  @Option(
      names = "--prefix",
      paramLabel = "JSON",
      description = "Only keys that begin with these parts.")
  private @Nullable String prefix;

  @Option(names = "--from", paramLabel = "JSON", description = "Only keys from this one on.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "JSON", description = "Only keys below this one.")
  private @Nullable String to;

  @Option(names = "--reverse", description = "Begin at the highest key.")
  private boolean isReverse;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Maximum number of rows. Default: ${DEFAULT-VALUE}.")
  private int limit = IndexQuery.DEFAULT_LIMIT;

  @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier listing.")
  private @Nullable String cursor;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    ObjectNode request =
        AdminClient.JSON.createObjectNode().put("index", index).put("reverse", isReverse);
    putBound(request, "prefix", prefix);
    putBound(request, "from", from);
    putBound(request, "to", to);
    ObjectNode listing = AdminClient.JSON.createObjectNode();
    ArrayNode rows = listing.putArray("objects");
    do {
      request
          .put("limit", Math.min(IndexQuery.MAX_LIMIT, limit - rows.size()))
          .put("cursor", cursor);
      JsonNode page =
          client.call(TypeCalls.ID_PREFIX + type, TypeCalls.FIND, request, null).path("result");
      page.path("objects").forEach(rows::add);
      cursor = page.path("cursor").textValue();
    } while (cursor != null && rows.size() < limit);
    // The table would round numbers, and show the key ["1,2"] like [1, 2].
    List<JsonNode> cells =
        rows.valueStream()
            .<JsonNode>map(row -> row.<ObjectNode>deepCopy().put("key", row.path("key").toString()))
            .toList();
    output.print(listing.put("cursor", cursor), Table.format(cells, "id", "key"));
    if (cursor != null && !output.isJson()) {
      output
          .getErrorWriter()
          .println("There are more rows: raise --limit, or continue with --cursor " + cursor);
    }
  }

  private static void putBound(ObjectNode request, String name, @Nullable String json)
      throws IOException {
    if (json != null) {
      request.putRawValue(name, JsonArguments.read(json));
    }
  }
}
