package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "trace",
    description = "Show the turns of a recent call, or list the slow, failed and sampled calls.",
    footer = "%nTraces are in the memory of the workers. 'call --trace' traces any call.")
public final class TraceCommand extends AdminCommand {
  private static final String INCOMPLETE_NOTICE =
      "Turns may be missing: a worker has discarded turns of this age, started later, or did not answer.";

  @Parameters(arity = "0..1", paramLabel = "CALL_ID", description = "Default: list the traces.")
  private @Nullable String callId;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Number of listed calls. Default: ${DEFAULT-VALUE}.")
  private int limit = 50;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode report =
        callId == null ? client.get("/v1/admin/traces?limit=" + limit) : fetchTrace(client, callId);
    reportUnresponsiveWorkers(report);
    if (callId == null) {
      output.print(
          report,
          Table.format(
              report.path("calls"),
              "time",
              "callId",
              "object",
              "method",
              "latencyMillis",
              "outcome",
              "reason"));
    } else if (report.hasNonNull("call") || !report.path("turns").isEmpty()) {
      output.print(report, formatTrace(report));
    } else {
      throw new IOException(
          "no live worker has a trace of call "
              + callId
              + "; 'leasehold trace' lists those that they have");
    }
  }

  static JsonNode fetchTrace(AdminClient client, String callId)
      throws IOException, InterruptedException {
    return client.get("/v1/admin/trace?callId=" + AdminClient.encode(callId));
  }

  static String formatTrace(JsonNode trace) {
    return (trace.hasNonNull("call")
            ? Table.format(List.of(trace.get("call")), "time", "callId", "latencyMillis", "outcome")
                + "\n\n"
            : "")
        + Table.format(
            trace.path("turns"),
            "startMillis",
            "object",
            "method",
            "worker",
            "release",
            "queuedMillis",
            "runningMillis",
            "committingMillis",
            "outcome",
            "waitsFor")
        + (trace.path("mayBeIncomplete").asBoolean() ? "\n" + INCOMPLETE_NOTICE : "")
        + (trace.path("truncated").asBoolean() ? "\nLater turns were not retained." : "");
  }
}
