package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "logs",
    description = "Print recent console output and errors of scripts.",
    footer =
        "%nEach live worker keeps its last 1,000 lines and 1,000 errors. Older ones are in its log.")
public final class LogsCommand extends AdminCommand {
  @Option(
      names = "--object",
      paramLabel = "ID|TYPE",
      description = "Only this object, or objects of this type.")
  private @Nullable String object;

  @Option(
      names = "--call-id",
      paramLabel = "ID",
      description = "Only the handlers that this call caused.")
  private @Nullable String callId;

  @Option(names = "--errors", description = "Only handlers that threw or passed a limit.")
  private boolean errorsOnly;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Number of lines. Default: ${DEFAULT-VALUE}.")
  private int limit = 100;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing new lines; with --json, one object per line.")
  private boolean follow;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    String path =
        "/v1/admin/logs?errors="
            + errorsOnly
            + (callId == null ? "" : "&callId=" + AdminClient.encode(callId))
            + (object == null ? "" : "&object=" + AdminClient.encode(object));
    if (follow) {
      followLogs(client, path + "&limit=1000");
      return;
    }
    JsonNode logs = client.get(path + "&limit=" + limit);
    output.print(
        logs,
        logs.path("entries")
            .valueStream()
            .map(LogsCommand::formatEntry)
            .collect(Collectors.joining("\n")));
    reportUnresponsiveWorkers(logs);
  }

  private void followLogs(AdminClient client, String path)
      throws IOException, InterruptedException {
    Map<String, Long> lastSequences = new HashMap<>();
    for (boolean isFirstPoll = true;
        !output.getWriter().checkError() && !System.out.checkError();
        isFirstPoll = false) {
      JsonNode entries = client.get(path).path("entries");
      for (int index = 0; index < entries.size(); index++) {
        JsonNode entry = entries.get(index);
        String worker = entry.path("worker").asText();
        long sequence = entry.path("sequence").asLong();
        if (sequence > lastSequences.getOrDefault(worker, 0L)) {
          lastSequences.put(worker, sequence);
          if (!isFirstPoll || index >= entries.size() - limit) {
            output.print(entry, formatEntry(entry));
          }
        }
      }
      Thread.sleep(500);
    }
  }

  private static String formatEntry(JsonNode entry) {
    return Table.escapeControlCharacters(
        "%s %s %s %s%s: %s"
            .formatted(
                entry.path("time").asText(),
                entry.path("level").asText(),
                entry.path("object").asText(),
                entry.path("method").asText(),
                entry.hasNonNull("callId") ? " call=" + entry.path("callId").asText() : "",
                entry.path("message").asText()));
  }
}
