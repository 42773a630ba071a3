package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.archive.Archive;
import dev.leasehold.admin.archive.ArchiveFollower;
import dev.leasehold.admin.archive.ArchiveWriter;
import dev.leasehold.admin.archive.Retention;
import dev.leasehold.admin.data.BackupWriter;
import dev.leasehold.admin.data.CutRetries;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import dev.leasehold.cli.TerminalText;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description =
        "Copy one consistent cut of a running cluster to a directory, or keep an archive of cuts.",
    footer =
        "%nThe backup includes open trades and handlers, releases and token keys. Keep it private.")
public final class BackupCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final double BYTES_PER_MIB = 1 << 20;

  @Parameters(paramLabel = "DIR", description = "A new or empty directory, or an archive.")
  private Path directory = Path.of("");

  @ArgGroup(exclusive = false)
  private @Nullable FollowOptions follow;

  @Option(names = "--list", description = "Print the periods that the archive DIR covers.")
  private boolean listsPeriods;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  private final TimeArguments times = TimeArguments.createLocal();

  static final class FollowOptions {
    @Option(
        names = "--follow",
        required = true,
        description = "Keep running, and add each cut's changes to the archive DIR.")
    boolean isEnabled;

    @Option(
        names = "--interval",
        paramLabel = "DURATION",
        description = "The time between cuts, up to 60s. Default: 50s.")
    String interval = "50s";

    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        description = "Delete older cuts. Default: 24h.")
    String period = "24h";

    @Option(
        names = "--max-size-mib",
        paramLabel = "N",
        description =
            "Also delete the oldest cuts while the archive is larger. Default: half of its file system.")
    @Nullable Integer maxMebibytes;

    Retention createRetention() {
      if (maxMebibytes != null && maxMebibytes < 1) {
        throw new IllegalArgumentException(
            "--max-size-mib (%d) must be positive".formatted(maxMebibytes));
      }
      return new Retention(
          TimeArguments.parseDuration("--interval", interval),
          TimeArguments.parseDuration("--retention", period),
          maxMebibytes == null ? Retention.HALF_OF_DISK : (long) maxMebibytes << 20);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (follow != null && listsPeriods) {
      throw new IllegalArgumentException("give either --follow or --list, not both");
    }
    if (listsPeriods) {
      printPeriods();
    } else if (follow != null) {
      new ArchiveFollower(
              cluster::createAdminClient,
              follow.createRetention(),
              this::printCut,
              this::printWarning)
          .followCluster(directory);
    } else {
      writeBackup();
    }
    return 0;
  }

  private void writeBackup() throws IOException, InterruptedException {
    BackupWriter.Result result =
        CutRetries.runWithRetries(
            output.getErrorWriter()::println,
            () ->
                BackupWriter.writeBackup(
                    cluster.createAdminClient(), directory, output.getErrorWriter()::println));
    output.print(
        JSON.valueToTree(result),
        "Wrote %d bytes of %d shards to %s. The cut delayed messages by at most %d ms."
            .formatted(result.byteCount(), result.shardCount(), directory, result.holdMillis()));
  }

  private void printCut(ArchiveWriter.Result result) {
    output.print(
        JSON.valueToTree(result),
        "Archived cut %d of %s in %.1f s: %.1f MiB, of %.1f MiB in all.%s"
            .formatted(
                result.number(),
                times.formatTime(Instant.ofEpochMilli(result.timeMillis())),
                result.durationMillis() / 1000.0,
                result.addedBytes() / BYTES_PER_MIB,
                result.archiveBytes() / BYTES_PER_MIB,
                result.comparedShardIds().isEmpty()
                    ? ""
                    : " Compared all of shards " + result.comparedShardIds() + "."));
  }

  private void printWarning(String message) {
    output.getErrorWriter().println("warning: " + TerminalText.escapeLines(message));
    output.getErrorWriter().flush();
  }

  private void printPeriods() throws IOException {
    ObjectNode listing = JSON.createObjectNode();
    ArrayNode rows = listing.putArray("periods");
    for (Archive.Period period : new Archive(directory, times::formatTime).listPeriods()) {
      rows.addObject()
          .put("first", times.formatTime(period.first()))
          .put("last", times.formatTime(period.last()))
          .put("cuts", period.cutCount());
    }
    output.print(listing, Table.format(rows, "first", "last", "cuts"));
  }
}
