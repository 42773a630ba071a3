package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.data.ObjectRestoreCommand;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "object",
    description = "Move, edit or restore objects.",
    subcommands = {ObjectCommand.Move.class, ObjectCommand.Edit.class, ObjectRestoreCommand.class})
public final class ObjectCommand {
  @Command(
      name = "move",
      description = "Move an object to a worker. Load balancing may move it again later.")
  static final class Move extends AdminCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "Object ID, as type/key.")
    private String objectId = "";

    @Parameters(index = "1", paramLabel = "WORKER", description = "Name of a worker.")
    private String worker = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/objects/move", Map.of("id", objectId, "worker", worker)),
          objectId + " runs on " + worker + ".");
    }
  }

  @Command(
      name = "edit",
      description =
          "Replace an object's script state, unless the object has changed since it was inspected.",
      footer = "%nExample: leasehold object edit shop/1 --expected-version 7 '{\"salesCount\": 0}'")
  static final class Edit extends AdminCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "Object ID, as type/key.")
    private String objectId = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "JSON",
        description = "The whole new state, or @FILE. Default: standard input.")
    private String state = "-";

    @Option(
        names = "--expected-version",
        required = true,
        paramLabel = "N",
        description = "The version that 'inspect' printed.")
    private long expectedVersion;

    @Option(
        names = "--state-version",
        paramLabel = "N",
        description =
            "The stateVersion of the new state. Default: the object's, unless that is above its type's.")
    private int stateVersion;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode reply =
          client.post(
              "/v1/admin/objects/edit",
              Map.of(
                  "id",
                  objectId,
                  "expectedVersion",
                  expectedVersion,
                  "stateVersion",
                  stateVersion,
                  "state",
                  JsonArguments.read(state)));
      output.print(reply, objectId + " is at version " + reply.path("version") + ".");
    }
  }
}
