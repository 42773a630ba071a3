package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.testkit.cluster.AdminClient;
import dev.leasehold.testkit.cluster.AdminException;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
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
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final List<String> RETRYABLE_CODES =
      List.of("unavailable", "overloaded", "outcome_unknown");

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
  private String callId =
      CallIds.createUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());

  @Option(
      names = "--caller",
      paramLabel = "ID",
      description = "The value of ctx.caller, such as player/ann. Default: the token's subject.")
  private @Nullable String caller;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    Object body = JsonArguments.read(arguments);
    for (int attempt = 1; ; attempt++) {
      try {
        JsonNode reply = client.call(objectId, method, body, callId, caller);
        output.print(reply, reply.path("result").toPrettyString());
        return;
      } catch (IOException e) {
        if (e instanceof AdminException response
            ? !RETRYABLE_CODES.contains(response.getCode())
            : (attempt == 1 && e instanceof ConnectException)) {
          throw e;
        }
        if (attempt == MAX_ATTEMPT_COUNT) {
          output.getErrorWriter().println("To repeat this call safely, add --call-id " + callId);
          throw e;
        }
        Thread.sleep(250L * attempt);
      }
    }
  }
}
