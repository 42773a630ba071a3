package dev.leasehold.admin.cluster;

import dev.leasehold.protocol.control.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's ahead-of-time caches beside the jars. {@code startup.aot} has loaded classes. {@code
 * worker.aot} and {@code store.aot}, which {@code bin/train-nodes} writes, also have method
 * profiles. {@code bin/leasehold} selects among them in the same way. See
 * journal/decisions/operations/method-profiles.md.
 *
 * @param directory null if no launcher has exported that of its jars
 */
public record StartupCaches(@Nullable Path directory) {
  /** From this size on, a cluster's warm-up under load takes longer than a training run. */
  private static final int MIN_TRAINED_WORKER_COUNT = 8;

  /** A cache for other jars or another JDK is ignored, and needs no warning at each start. */
  private static final String LOG_OPTION = "-Xlog:aot*=off,cds*=off";

  public static StartupCaches locateCaches() {
    String directory = System.getenv("LEASEHOLD_LIBRARY_DIR");
    return new StartupCaches(directory == null ? null : Path.of(directory));
  }

  /**
   * Runs {@code bin/train-nodes} if {@code cluster} is stopped and large, and this build has no
   * profiles yet. A failed training only leaves the nodes without them.
   */
  public void trainIfWorthwhile(LocalCluster cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (directory == null
        || !Files.isWritable(directory)
        || findCache(selectProfileName(NodeRole.WORKER)) != null
        || cluster.getWorkers().size() < MIN_TRAINED_WORKER_COUNT
        || !JvmOptions.forThisMachine().isSizedForLoad(cluster.getNodes().size())) {
      return;
    }
    for (LocalNode node : cluster.getNodes()) {
      if (cluster.findProcess(node.name()).isPresent()) {
        return;
      }
    }
    progress.accept("Recording method profiles for this build, which takes about a minute...");
    new ProcessBuilder(
            Path.of(System.getProperty("leasehold.home", ""), "bin", "train-nodes").toString())
        .redirectInput(new File("/dev/null"))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  /**
   * Returns the options that select the cache of a node.
   *
   * @param overrides the options that the user or a test adds
   * @param usesC2 profiles are of no use to the C1 compiler
   */
  List<String> selectOptions(NodeRole role, boolean usesC2, List<String> overrides) {
    // The JVM refuses a cache while it records one.
    if (overrides.contains("-XX:AOTMode=record")) {
      return List.of();
    }
    Path profiles = usesC2 ? findCache(selectProfileName(role)) : null;
    if (profiles != null) {
      return List.of(
          "-XX:AOTCache=" + profiles, LOG_OPTION, JvmOptions.formatFileOption("profiles.options"));
    }
    Path classes = findCache("startup");
    return classes == null ? List.of() : List.of("-XX:AOTCache=" + classes, LOG_OPTION);
  }

  /** A worker contains a gateway. */
  private static String selectProfileName(NodeRole role) {
    return role == NodeRole.STORE ? "store" : "worker";
  }

  private @Nullable Path findCache(String name) {
    Path file = directory == null ? null : directory.resolve(name + ".aot");
    return file != null && Files.isReadable(file) ? file : null;
  }
}
