package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.cli.node.RecoverCommand;
import dev.leasehold.protocol.control.NodeRole;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Maintain one node.",
    subcommands = {
      NodeCommands.Drain.class,
      NodeCommands.Replace.class,
      NodeCommands.Remove.class,
      RecoverCommand.class,
    })
public final class NodeCommands {
  @Command(
      name = "drain",
      description = "Move a worker's objects, or a store node's leaderships, to other nodes.",
      footer =
          "%nThe process keeps running and takes no new work until it is restarted. A gateway fails /readyz, and keeps its clients.")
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

  @Command(
      name = "replace",
      description =
          "Discard a store node's replicas and copy them again from its peers, one at a time.",
      footer = "%nIn a local cluster, a stopped node is started first.")
  static final class Replace extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "Name of a store node.")
    private String name = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      if (cluster.isLocal()) {
        LocalCluster local = cluster.openLocalCluster();
        if (local.getNode(name).role() == NodeRole.STORE && local.findProcess(name).isEmpty()) {
          local.startNode(name);
          local.waitUntilReady(name);
        }
      }
      output.print(runStoreOperation(client, name, "replace"), name + " is rebuilt.");
    }
  }

  @Command(
      name = "remove",
      description = "Move a store node's replicas to other nodes and remove it permanently.",
      footer =
          "%nThe node may be running or lost. Three other store nodes must be running, or five with five replicas.")
  static final class Remove extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "Name of a store node.")
    private String name = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode result = runStoreOperation(client, name, "remove");
      if (cluster.isLocal()) {
        cluster.openLocalCluster().removeStore(name);
      }
      output.print(result, name + " is removed. Stop it if it is still running.");
    }
  }

  private static JsonNode runStoreOperation(AdminClient client, String name, String operation)
      throws IOException, InterruptedException {
    String path = "/v1/admin/nodes/" + AdminClient.encode(name) + "/" + operation;
    try (var response =
        client.openStream("POST", path, BodyPublishers.noBody(), Duration.ofHours(12))) {
      return new ObjectMapper().readTree(response);
    }
  }
}
