package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.archive.Archive;
import dev.leasehold.admin.archive.CutReader;
import dev.leasehold.admin.data.Backup;
import dev.leasehold.admin.data.BackupReader;
import dev.leasehold.admin.data.BackupWriter;
import dev.leasehold.admin.data.Restorer;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.UpgradeOptions;
import dev.leasehold.protocol.auth.IdentityProvider;
import dev.leasehold.protocol.auth.TokenKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Verify a backup and make it the data of a new cluster.",
    footer =
        "%nThen start a local cluster with 'cluster up --data-dir NEW'. With --name and --stores, NEW becomes the data directory of one store node of a fleet instead.")
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "A directory written by 'backup' or 'backup --follow'.")
  private Path backupDirectory = Path.of("");

  @Option(names = "--at", paramLabel = "TIME", description = ArchiveOptions.TIME_DESCRIPTION)
  private @Nullable String time;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "NEW",
      description = "A new or empty directory.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "For a fleet: the store node that will use NEW.")
  private @Nullable String name;

  @Option(
      names = "--stores",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "For a fleet: the store nodes of the new cluster.")
  private Map<String, String> stores = new LinkedHashMap<>();

  @Option(
      names = "--keep-keys",
      arity = "0..1",
      split = ",",
      paramLabel = "KEY_ID",
      description =
          "Keep these token keys of the backup, so that their tokens and login servers work with the new cluster. Without IDs, list the keys and fail. By default the cluster has only a new key.")
  private @Nullable List<String> requestedKeyIds;

  @Mixin private final UpgradeOptions upgrade = new UpgradeOptions();

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((name == null) != stores.isEmpty()) {
      throw new IllegalArgumentException("give both --name and --stores, or neither");
    }
    BackupWriter.requireEmptyDirectory(dataDirectory);
    if (time == null && Archive.isArchive(backupDirectory)) {
      throw new IllegalArgumentException(
          backupDirectory + " is an archive; select a cut with --at TIME or --at latest");
    }
    if (time == null) {
      restoreBackup(new BackupReader(backupDirectory));
    } else {
      try (CutReader cut = ArchiveOptions.openCut(backupDirectory, time)) {
        cut.verifyFiles();
        restoreBackup(cut);
      }
    }
    return 0;
  }

  private void restoreBackup(Backup backup) throws IOException, InterruptedException {
    List<String> keptKeyIds = selectKeyIds(backup);
    backup.checkUpgrade(upgrade.getCheck());
    ObjectNode result =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", backup.getTime())
            .put("shardCount", backup.getShardMap().getShardCount());
    String nextStep;
    if (name == null) {
      Restorer.stageBackup(backup, dataDirectory, keptKeyIds, output.getErrorWriter()::println);
      nextStep = "Start it with 'leasehold cluster up --data-dir " + dataDirectory + "'.";
    } else {
      String clusterId = UUID.randomUUID().toString();
      Restorer.seedStore(
          backup,
          dataDirectory,
          clusterId,
          name,
          stores,
          keptKeyIds,
          output.getErrorWriter()::println);
      result.put("clusterId", clusterId);
      nextStep =
          "Create new credentials, and start every store node with --cluster-id %s --shards %d."
              .formatted(clusterId, backup.getShardMap().getShardCount());
    }
    String keysNote =
        !keptKeyIds.isEmpty()
            ? "It has the token keys " + String.join(", ", keptKeyIds) + " and a new one. "
            : "It has a new token key, so existing tokens and login keys are not valid on it. ";
    output.print(result, "Restored the backup of " + backup.getTime() + ". " + keysNote + nextStep);
  }

  private List<String> selectKeyIds(Backup backup) throws IOException {
    if (requestedKeyIds == null) {
      return List.of();
    }
    List<TokenKey> keys = backup.listTokenKeys();
    if (requestedKeyIds.isEmpty()
        || !keys.stream().map(TokenKey::id).toList().containsAll(requestedKeyIds)) {
      throw new IllegalArgumentException(
          "--keep-keys must name each key to keep, because a backup cannot know which were revoked after it. The backup has: "
              + String.join(", ", keys.stream().map(RestoreCommand::describeKey).toList()));
    }
    return requestedKeyIds;
  }

  private static String describeKey(TokenKey key) {
    IdentityProvider provider = key.provider();
    return "%s (%s)"
        .formatted(
            key.id(), provider == null ? key.maxRole().getExternalName() : provider.issuer());
  }
}
