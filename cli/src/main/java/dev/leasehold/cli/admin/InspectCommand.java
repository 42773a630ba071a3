package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.archive.ArchivedObjects;
import dev.leasehold.admin.archive.CutReader;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.data.ArchiveOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description = "Print an object's state, custody and owner, now or in an archive.")
public final class InspectCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "Object ID, as type/key.")
  private String objectId = "";

  @ArgGroup(exclusive = false)
  private @Nullable ArchiveOptions archive;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode object = archive == null ? inspectLiveObject() : inspectArchivedObject(archive);
    output.print(object, object.toPrettyString());
    return 0;
  }

  private JsonNode inspectLiveObject() throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    try {
      return client.inspect(objectId);
    } finally {
      client.shutDownHttpClient();
    }
  }

  private JsonNode inspectArchivedObject(ArchiveOptions options) throws IOException {
    try (CutReader cut = options.openCut()) {
      return ArchivedObjects.inspectObject(cut, objectId);
    }
  }
}
