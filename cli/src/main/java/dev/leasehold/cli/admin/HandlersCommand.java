package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
          "Fail a suspended handler and abort its undecided exchanges. Its earlier turns stay.")
  static final class Cancel extends AdminCommand {
    @Parameters(index = "0", paramLabel = "OBJECT", description = "Object ID, as type/key.")
    private String objectId = "";

    @Parameters(
        index = "1",
        paramLabel = "HANDLER",
        description = "Handler ID from 'handlers list'.")
    private long handlerId;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/handlers/cancel", Map.of("id", objectId, "handlerId", handlerId)),
          "Handler " + handlerId + " of " + objectId + " was cancelled.");
    }
  }
}
