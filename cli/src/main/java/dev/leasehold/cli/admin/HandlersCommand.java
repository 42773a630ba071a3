package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "handlers",
    description = "List or cancel suspended handlers.",
    subcommands = {HandlersCommand.ListHandlers.class, HandlersCommand.Cancel.class})
public final class HandlersCommand {
  @Command(name = "list", description = "List the handlers that wait for another object.")
  static final class ListHandlers extends AdminCommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      printListing(
          client,
          "/v1/admin/handlers?",
          "handlers",
          page,
          "object",
          "handlerId",
          "method",
          "release",
          "caller",
          "callId",
          "error");
    }
  }

  @Command(
      name = "cancel",
      description =
          "Reject a suspended handler's undecided exchanges and pending sleeps, or else its next sleep, with the reason 'cancelled'. Its calls get their responses, and its catch and finally blocks run.")
  static final class Cancel extends AdminCommand {
    @Parameters(index = "0", paramLabel = "OBJECT", description = "Object ID, as type/key.")
    private String objectId = "";

    @Parameters(
        index = "1",
        paramLabel = "HANDLER",
        description = "Handler ID from 'handlers list'.")
    private long handlerId;

    @Option(
        names = "--force",
        description = "Terminate it now. No catch or finally runs, and it leaves a dead letter.")
    private boolean isForced;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode response =
          client.post(
              "/v1/admin/handlers/cancel",
              Map.of("id", objectId, "handlerId", handlerId, "force", isForced));
      String description =
          switch (response.findPath("outcome").asText()) {
            case "terminated" -> "was terminated; see 'leasehold dead-letters list'.";
            case "rejected" -> "was cancelled. It runs its catch and finally blocks.";
            default ->
                "waits for a response, which it will get. Its next sleep will be rejected; --force ends it now.";
          };
      output.print(response, "Handler " + handlerId + " of " + objectId + " " + description);
    }
  }
}
