package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.TerminalText;
import dev.leasehold.protocol.CallIds;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "call",
    description = "Call a method or query, and print its result.",
    footer = "%nExample: leasehold call player/ann join '{\"name\": \"Ann\"}'")
public final class CallCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "ID", description = "Object ID, as type/key.")
  private String objectId = "";

  @Parameters(index = "1", paramLabel = "METHOD", description = "Name of a method or query.")
  private String method = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "Arguments, or @FILE, or - for standard input. Default: {}.")
  private String arguments = "{}";

  @Option(
      names = "--call-id",
      paramLabel = "ID",
      description = "Call ID, which makes it safe to repeat the command. Default: a new UUIDv7.")
  void setCallId(String suppliedId) {
    callId = suppliedId;
    isSuppliedId = true;
  }

  /** Whether others may have sent {@link #callId} too. */
  private boolean isSuppliedId;

  private String callId =
      CallIds.createUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());

  @Option(
      names = "--caller",
      paramLabel = "ID",
      description = "The value of ctx.caller, such as player/ann. Default: the token's subject.")
  private @Nullable String caller;

  @Option(names = "--trace", description = "Also print the call's turns, to standard error.")
  private boolean isTraced;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    Object body = JsonArguments.read(arguments);
    if (isTraced) {
      client.post("/v1/admin/trace", Map.of("callId", callId));
    }
    try {
      JsonNode reply =
          new RetriedCall(client, objectId, method, callId, isSuppliedId, caller)
              .run(body, output.getErrorWriter());
      output.print(reply, reply.path("result").toPrettyString());
    } finally {
      if (isTraced) {
        printTrace(client);
      }
    }
  }

  /** A failure here must not replace the call's outcome. */
  private void printTrace(AdminClient client) throws InterruptedException {
    String text;
    try {
      JsonNode trace = TraceCommand.fetchTrace(client, callId);
      reportUnresponsiveWorkers(trace);
      text = output.isJson() ? trace.toString() : TraceCommand.formatTrace(trace);
    } catch (IOException error) {
      text = "warning: cannot read the trace of call " + callId + ": " + error.getMessage();
    }
    output.getErrorWriter().println(TerminalText.escapeLines(text));
  }
}
