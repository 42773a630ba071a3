package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that sends requests to the admin API of a running cluster. */
abstract class AdminCommand implements Callable<Integer> {
  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  abstract void execute(AdminClient client) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    try {
      execute(client);
    } finally {
      client.shutDownHttpClient();
    }
    return 0;
  }

  /**
   * Prints up to {@code limit} rows of a paged listing.
   *
   * @param path ends with {@code ?} or {@code &}; its response has the rows under {@code rowsField}
   *     and a cursor under {@code next}
   */
  final void printListing(
      AdminClient client, String path, String rowsField, PageOptions page, String... columns)
      throws IOException, InterruptedException {
    ObjectNode listing = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = listing.putArray(rowsField);
    String cursor = page.after;
    do {
      JsonNode response =
          client.get(
              path
                  + "limit="
                  + Math.min(1000, page.limit - rows.size())
                  + "&after="
                  + AdminClient.encode(cursor));
      response.path(rowsField).forEach(rows::add);
      cursor = response.path("next").textValue();
    } while (cursor != null && rows.size() < page.limit);
    output.print(listing.put("next", cursor), Table.format(rows, columns));
    if (cursor != null && !output.isJson()) {
      output
          .getErrorWriter()
          .println(
              "There may be more rows: raise --limit, or continue with --after '" + cursor + "'.");
    }
  }

  /** Says that a report is incomplete if some workers did not contribute to it. */
  final void reportUnresponsiveWorkers(JsonNode response) {
    if (!response.path("silentWorkers").isEmpty()) {
      output.getErrorWriter().println("warning: no answer from " + response.get("silentWorkers"));
    }
  }
}
