package dev.leasehold.cli.admin;

import dev.leasehold.testkit.cluster.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Maintain one node.",
    subcommands = {
      NodeCommands.Drain.class,
    })
public final class NodeCommands {
  @Command(
      name = "drain",
      description = "Move a worker's objects, or a store node's leaderships, to other nodes.",
      footer = "%nThe process keeps running and takes no new work until it is restarted.")
  static final class Drain extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "Name of a node.")
    private String name = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/nodes/" + AdminClient.encode(name) + "/drain", Map.of()),
          name + " is drained.");
    }
  }
}
