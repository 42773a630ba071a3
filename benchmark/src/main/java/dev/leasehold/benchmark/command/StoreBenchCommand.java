package dev.leasehold.benchmark.command;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.benchmark.store.StoreBenchmark;
import dev.leasehold.benchmark.store.StoreNodes;
import dev.leasehold.benchmark.store.StoreReport;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench store}. */
@Command(
    name = "store",
    description = "Measure a store's capacity with synthetic workers, which run no script.")
final class StoreBenchCommand implements Callable<Integer> {
  /** The requests and responses of the 200,000 object calls per second at scale 1. */
  private static final int MESSAGES_PER_SECOND = 400_000;

  private static final int DEFAULT_STORE_COUNT = 3;

  @Option(
      names = "--batch-records",
      paramLabel = "N",
      split = ",",
      defaultValue = "8,50",
      description = "Records per batch; each value is measured. Default: ${DEFAULT-VALUE}.")
  private List<Integer> batchSizes = new ArrayList<>();

  @Option(
      names = "--workers",
      paramLabel = "N",
      defaultValue = "200",
      description = "Synthetic workers. Default: ${DEFAULT-VALUE}.")
  private int workerCount;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that run the workers. Default: 3 for every 8 cores.")
  private int threadCount = Math.ceilDiv(3 * Runtime.getRuntime().availableProcessors(), 8);

  @Option(
      names = "--objects",
      paramLabel = "N",
      defaultValue = "300000",
      description = "Active objects. Default: ${DEFAULT-VALUE}.")
  private int objectCount;

  @Option(
      names = "--zipf-exponent",
      paramLabel = "F",
      defaultValue = "0.9",
      description = "Skew of the requests' targets; 0 is uniform. Default: ${DEFAULT-VALUE}.")
  private double zipfExponent;

  @Option(
      names = "--open-calls",
      paramLabel = "N",
      defaultValue = "50000",
      description = "Calls of all workers that await a response. Default: ${DEFAULT-VALUE}.")
  private int openCallCount;

  @Option(
      names = "--window",
      paramLabel = "N",
      defaultValue = "2048",
      description = "Uncommitted records per worker and shard. Default: ${DEFAULT-VALUE}.")
  private int windowRecordCount;

  @Option(
      names = "--backlog",
      paramLabel = "SECONDS",
      arity = "0..1",
      fallbackValue = "10",
      description =
          "Also measure with a backlog of this many seconds of scale 1's messages; 10 without a value.")
  private double backlogSeconds;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "Length of each measurement. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description = "Unmeasured load before each batch size. Default: ${DEFAULT-VALUE}.")
  private double warmUpSeconds;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Selects the targets and data. Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Option(names = "--stores", paramLabel = "N", description = "Store processes. Default: 3.")
  private @Nullable Integer storeCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards. Default: as for 'cluster up'.")
  private @Nullable Integer shardCount;

  @Option(names = "--tls", description = "Encrypt the connections of the new store nodes.")
  private boolean usesTls;

  @Option(
      names = "--store-addresses",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Use these running store nodes, which must have no world and no workers.")
  private List<String> storeAddresses = new ArrayList<>();

  @Option(
      names = "--credentials-dir",
      paramLabel = "DIR",
      description = "The credentials of the nodes in --store-addresses.")
  private @Nullable Path credentialsDirectory;

  @Option(names = "--allow-plaintext", description = "Permit connections without TLS off loopback.")
  private boolean allowPlaintext;

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    StoreBenchmark.Options options = parseOptions();
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    if (storeAddresses.isEmpty() != (credentialsDirectory == null)) {
      throw new IllegalArgumentException(
          "--store-addresses and --credentials-dir require each other");
    } else if (credentialsDirectory == null) {
      return runOnNewStores(options, progress);
    } else if (storeCount != null || shardCount != null || usesTls) {
      throw new IllegalArgumentException(
          "--stores, --shards and --tls do not apply with --store-addresses");
    }
    return runBenchmark(
        StoreNodes.connect(storeAddresses, credentialsDirectory, allowPlaintext),
        options,
        progress);
  }

  private StoreBenchmark.Options parseOptions() {
    batchSizes.forEach(size -> BenchSupport.requireInRange("--batch-records", size, 1, 4000));
    BenchSupport.requireInRange("--workers", workerCount, 1, 2000);
    BenchSupport.requireInRange("--threads", threadCount, 1, 256);
    BenchSupport.requireInRange("--objects", objectCount, 1, 10_000_000);
    BenchSupport.requireInRange("--zipf-exponent", zipfExponent, 0, 2);
    BenchSupport.requireInRange("--open-calls", openCallCount, 1, 10_000_000);
    BenchSupport.requireInRange("--window", windowRecordCount, 1, 50_000);
    BenchSupport.requireInRange("--backlog", backlogSeconds, 0, 30);
    return new StoreBenchmark.Options(
        batchSizes,
        workerCount,
        threadCount,
        objectCount,
        zipfExponent,
        openCallCount,
        windowRecordCount,
        (int) Math.round(backlogSeconds * MESSAGES_PER_SECOND),
        BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
        BenchSupport.parseSeconds("--duration", durationSeconds),
        seed);
  }

  /** Deletes the nodes' files unless the run fails. */
  private int runOnNewStores(StoreBenchmark.Options options, Consumer<String> progress)
      throws IOException, InterruptedException {
    int nodeCount = Objects.requireNonNullElse(storeCount, DEFAULT_STORE_COUNT);
    var size =
        new ClusterSize(
            1,
            nodeCount,
            Objects.requireNonNullElse(shardCount, ClusterSize.getDefaultShardCount(nodeCount)));
    Path directory = Files.createTempDirectory("leasehold-bench-");
    progress.accept("Starting the store nodes in " + directory);
    int exitCode;
    try (LocalCluster cluster = LocalCluster.create(directory, size, 0)) {
      cluster.killNodesOnExit();
      if (usesTls) {
        cluster.enableTls();
      }
      exitCode = runBenchmark(StoreNodes.start(cluster), options, progress);
    }
    if (exitCode == 0) {
      PrivateFiles.deleteDirectory(directory);
    }
    return exitCode;
  }

  private int runBenchmark(
      StoreNodes stores, StoreBenchmark.Options options, Consumer<String> progress) {
    StoreReport report = StoreBenchmark.run(stores, options, progress);
    output.print(BenchSupport.JSON.valueToTree(report), report.formatText());
    return report.failure() == null && report.violationCount() == 0 ? 0 : 1;
  }
}
