package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.ledger.LedgerFilter;
import dev.leasehold.admin.ledger.LedgerSearch;
import dev.leasehold.admin.ledger.LedgerTotals;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "ledger",
    description = "Search the mints, burns and exchanges that the ledger feed retains.",
    footer = "%nExample: leasehold ledger --since 14:00 --method shop.sell --group-by object")
public final class LedgerCommand implements Callable<Integer> {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Such as " + TimeArguments.EXAMPLES + ".")
  private @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Default: now.")
  private @Nullable String until;

  @Option(
      names = "--object",
      paramLabel = "ID",
      description = "Only entries with this object as publisher, giver, receiver or item.")
  private @Nullable String objectId;

  @Option(
      names = "--method",
      paramLabel = "TYPE.METHOD",
      description = "Only entries of this method.")
  private @Nullable String method;

  @Option(names = "--caller", paramLabel = "ID", description = "Only entries with this ctx.caller.")
  private @Nullable String caller;

  @Option(names = "--call-id", paramLabel = "ID", description = "Only what this call has caused.")
  private @Nullable String callId;

  @Option(
      names = "--group-by",
      paramLabel = "object|method|caller",
      description = "Print each group's net gain of each currency and of items, largest first.")
  private @Nullable String grouping;

  @Option(names = "--limit", paramLabel = "N", description = "Most rows to print. Default: 100.")
  private int limit = 100;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  private final TimeArguments times = TimeArguments.createLocal();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit (%d) must be positive".formatted(limit));
    }
    LedgerFilter filter =
        new LedgerFilter(
            since == null ? 0 : times.parseTime("--since", since).toEpochMilli(),
            until == null ? Long.MAX_VALUE : times.parseTime("--until", until).toEpochMilli(),
            objectId,
            method,
            caller,
            callId);
    if (grouping == null) {
      printEntries(filter);
    } else {
      printTotals(filter, grouping);
    }
    return 0;
  }

  private void printEntries(LedgerFilter filter) throws IOException, InterruptedException {
    List<JsonNode> entries = new ArrayList<>();
    searchLedger(filter, entry -> entries.add(entry) && entries.size() <= limit);
    List<JsonNode> shown = entries.subList(0, Math.min(limit, entries.size()));
    printRows(
        "entries",
        shown,
        entries.size() > limit,
        Table.format(
            shown.stream().map(this::describeEntry).toList(),
            "time",
            "object",
            "method",
            "caller",
            "callId",
            "release",
            "change"));
  }

  private void printTotals(LedgerFilter filter, String field)
      throws IOException, InterruptedException {
    LedgerTotals totals = new LedgerTotals(field);
    searchLedger(
        filter,
        entry -> {
          totals.addEntry(entry);
          return true;
        });
    List<JsonNode> rows = totals.listRows();
    List<JsonNode> shown = rows.subList(0, Math.min(limit, rows.size()));
    printRows(
        "totals",
        shown,
        rows.size() > limit,
        Table.format(shown, field, "currency", "gain", "changes"));
  }

  private void searchLedger(LedgerFilter filter, Predicate<JsonNode> visitor)
      throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    try {
      if (!LedgerSearch.searchEntries(client, filter, visitor)) {
        output
            .getErrorWriter()
            .println(
                "warning: the ledger may no longer have all entries of that period; see queueRetentionMiB");
      }
    } finally {
      client.shutDownHttpClient();
    }
  }

  private void printRows(String field, List<JsonNode> rows, boolean hasMore, String text) {
    ObjectNode listing = JsonNodeFactory.instance.objectNode();
    ArrayNode array = listing.putArray(field);
    array.addAll(rows);
    output.print(listing.put("hasMore", hasMore), text);
    if (hasMore && !output.isJson()) {
      output.getErrorWriter().println("There are more rows: raise --limit, or narrow the search.");
    }
  }

  private JsonNode describeEntry(JsonNode entry) {
    JsonNode data = entry.path("data");
    List<String> changes = new ArrayList<>();
    if (data.has("currency")) {
      changes.add(data.path("kind").asText() + " " + describeAmount(data));
    }
    data.path("moves")
        .forEach(move -> changes.add(move.path("item").asText() + describeEnds(move)));
    data.path("transfers").forEach(leg -> changes.add(describeAmount(leg) + describeEnds(leg)));
    return data.<ObjectNode>deepCopy()
        .put("time", times.formatTime(Instant.ofEpochMilli(entry.path("timeMs").asLong())))
        .put("object", entry.path("object").asText())
        .put("change", String.join("; ", changes));
  }

  private static String describeAmount(JsonNode change) {
    return change.path("amount").asLong() + " " + change.path("currency").asText();
  }

  private static String describeEnds(JsonNode leg) {
    return (leg.hasNonNull("from") ? " from " + leg.path("from").asText() : " created")
        + (leg.hasNonNull("to") ? " to " + leg.path("to").asText() : " destroyed");
  }
}
