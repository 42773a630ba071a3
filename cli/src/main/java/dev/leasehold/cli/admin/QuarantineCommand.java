package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "quarantine",
    description = "List, add or release objects that may run no script.",
    subcommands = {
      QuarantineCommand.ListObjects.class,
      QuarantineCommand.Add.class,
      QuarantineCommand.Release.class
    })
public final class QuarantineCommand {
  @Command(
      name = "list",
      description = "List quarantined objects, and those whose migration has failed.")
  static final class ListObjects extends AdminCommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      printListing(
          client,
          "/v1/admin/objects?filter=quarantined&",
          "objects",
          page,
          "id",
          "release",
          "quarantineReason");
    }
  }

  @Command(
      name = "add",
      description = "Quarantine an object until 'quarantine release'. Deployments do not end it.")
  static final class Add extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "Object ID, as type/key.")
    private String objectId = "";

    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        description = "Shown to operators and callers.")
    private String reason = "quarantined by an operator";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/quarantine/add", Map.of("id", objectId, "reason", reason)),
          objectId + " is quarantined.");
    }
  }

  @Command(name = "release", description = "Let a quarantined object run again.")
  static final class Release extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "Object ID, as type/key.")
    private String objectId = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/quarantine/release", Map.of("id", objectId)),
          objectId + " is not quarantined.");
    }
  }
}
