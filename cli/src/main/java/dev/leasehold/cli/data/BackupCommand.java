package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.data.BackupWriter;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Copy one consistent cut of a running cluster to a directory.",
    footer =
        "%nThe backup includes open trades and handlers, releases and token keys. Keep it private.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A new or empty directory.")
  private Path directory = Path.of("");

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupWriter.Result result =
        CutRetries.runWithRetries(
            output,
            () ->
                BackupWriter.writeBackup(
                    cluster.createAdminClient(), directory, output.getErrorWriter()::println));
    output.print(
        new ObjectMapper().valueToTree(result),
        "Wrote %d bytes of %d shards to %s. The cut delayed messages by at most %d ms."
            .formatted(result.byteCount(), result.shardCount(), directory, result.holdMillis()));
    return 0;
  }
}
