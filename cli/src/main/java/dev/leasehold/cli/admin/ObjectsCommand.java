package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "objects", description = "List objects in order of ID.")
public final class ObjectsCommand extends AdminCommand {
  @Option(names = "--type", paramLabel = "TYPE", description = "Only objects of this type.")
  private @Nullable String type;

  @Option(names = "--active", description = "Only objects that a worker owns now.")
  private boolean activeOnly;

  @Mixin private final PageOptions page = new PageOptions();

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    String path =
        "/v1/admin/objects?filter=%s&prefix=%s&"
            .formatted(
                activeOnly ? "active" : "all", type == null ? "" : AdminClient.encode(type + "/"));
    printListing(client, path, "objects", page, "id", "epoch", "release", "tickNumber", "worker");
  }
}
