package dev.leasehold.admin.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.leasehold.protocol.control.NodeRole;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the JVM options of nodes that share one machine. By default every JVM sizes its heap,
 * collector and compiler threads as if it were alone. See
 * journal/decisions/operations/local-cluster-jvm-options.md.
 */
public record JvmOptions(int coreCount, long memoryMebibytes) {
  /** With fewer cores, a fixed division leaves too many of them unused. */
  private static final int MIN_DIVIDED_CORE_COUNT = 16;

  private static final double WORKER_CORE_FRACTION = 0.625;
  private static final int YOUNG_MEBIBYTES_PER_CORE = 350;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  static JvmOptions forThisMachine() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new JvmOptions(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  /**
   * Returns the options in {@code LEASEHOLD_WORKER_JAVA_OPTIONS} or its counterpart for {@code
   * role}.
   */
  static List<String> readOverrides(NodeRole role) {
    String value = System.getenv("LEASEHOLD_" + role + "_JAVA_OPTIONS");
    return value == null || value.isBlank() ? List.of() : List.of(value.strip().split("\\s+"));
  }

  /**
   * Returns the defaults for a worker or store node, followed by {@code overrides}; the JVM uses an
   * option's last value.
   */
  List<String> select(NodeRole role, int workerCount, int storeCount, List<String> overrides) {
    int peerCount = role == NodeRole.WORKER ? workerCount : storeCount;
    long roleMebibytes = memoryMebibytes * (role == NodeRole.WORKER ? 34 : 17) / 100;
    long heapMebibytes = Math.clamp(roleMebibytes / peerCount, 128, 8192);
    int processorCount =
        Math.clamp(Math.ceilDiv(2 * coreCount, peerCount), 2, Math.max(2, coreCount / 2));

    List<String> options = new ArrayList<>();
    options.add(formatFileOption("node.options"));
    options.add(formatFileOption("common.options"));
    // A worker exits by itself, unless a script caused the error.
    if (role != NodeRole.WORKER) {
      options.add("-XX:+ExitOnOutOfMemoryError");
    }
    boolean dividesCores = IS_LINUX && coreCount >= MIN_DIVIDED_CORE_COUNT;
    if (dividesCores) {
      if (role == NodeRole.WORKER) {
        // A worker starts one executor for every two processors.
        processorCount = 2 * Math.max(1, (int) (coreCount * WORKER_CORE_FRACTION) / workerCount);
      }
    }
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.add("-Xmx" + heapMebibytes + "m");
    if (overrides.stream().noneMatch(JvmOptions::selectsCollector)) {
      // A serial full collection of a larger heap could outlast a lease.
      options.add(heapMebibytes <= 384 ? "-XX:+UseSerialGC" : "-XX:+UseG1GC");
      if (dividesCores && overrides.stream().noneMatch(option -> option.startsWith("-Xm"))) {
        long youngMebibytes =
            Math.min(
                heapMebibytes / 3,
                (long) YOUNG_MEBIBYTES_PER_CORE
                    * (role == NodeRole.WORKER ? processorCount / 2 : 3));
        options.add("-Xmn" + youngMebibytes + "m");
        // In a heap with little room, each large log entry would start a collection.
        options.add("-Xms" + (role == NodeRole.WORKER ? 2 * youngMebibytes : heapMebibytes) + "m");
        options.add("-XX:ParallelGCThreads=8");
        options.add("-XX:-UseDynamicNumberOfGCThreads");
      }
    }
    if (role == NodeRole.STORE && workerCount + storeCount > coreCount) {
      // Overlapping commits compete for the same cores, so each takes twice as long. See
      // journal/measurements/0.1.0/cold-cluster-on-two-cores.md.
      options.add("-Dleasehold.maxEntriesInFlight=1");
    }
    boolean isOversubscribed = isOversubscribed(workerCount + storeCount);
    if (isOversubscribed) {
      // Each JVM would repeat the same optimizing compilation, on cores that the load needs.
      options.add("-XX:TieredStopAtLevel=1");
      // Interpreted nodes would be overloaded for their first seconds, and C1 needs no profile. See
      // journal/bugs/0.5.0/after-0.4.0.md.
      options.add("-XX:CompileThresholdScaling=0.1");
      // C1 alone gets 48 MiB, of which a worker then fills over half within a minute.
      options.add("-XX:ReservedCodeCacheSize=240m");
    } else if (role == NodeRole.WORKER) {
      options.add(formatFileOption("worker.options"));
    }
    // Under load, much of a turn's time goes to cache and TLB misses. A killed store node also
    // closes its sockets sooner; see journal/decisions/store/store-exit-time.md.
    if (IS_LINUX && (role == NodeRole.STORE || !isOversubscribed)) {
      options.add("-XX:+UseTransparentHugePages");
    }
    options.addAll(StartupCaches.locateCaches().selectOptions(role, !isOversubscribed, overrides));
    options.addAll(overrides);
    return options;
  }

  /** As {@link #select}. Gateways share a twentieth of the memory and half of the cores. */
  List<String> selectForGateway(int gatewayCount, int otherNodeCount, List<String> overrides) {
    List<String> options = new ArrayList<>();
    options.add(formatFileOption("node.options"));
    options.add(formatFileOption("common.options"));
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, coreCount / 2 / gatewayCount));
    options.add("-Xmx" + Math.clamp(memoryMebibytes / 20 / gatewayCount, 256, 4096) + "m");
    if (overrides.stream().noneMatch(JvmOptions::selectsCollector)) {
      options.add("-XX:+UseG1GC");
    }
    boolean isOversubscribed = isOversubscribed(otherNodeCount);
    if (isOversubscribed) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.addAll(
        StartupCaches.locateCaches().selectOptions(NodeRole.GATEWAY, !isOversubscribed, overrides));
    options.addAll(overrides);
    return options;
  }

  /** Returns whether {@code nodeCount} nodes can hold a load here that needs optimized code. */
  boolean isSizedForLoad(int nodeCount) {
    return coreCount >= MIN_DIVIDED_CORE_COUNT && !isOversubscribed(nodeCount);
  }

  private boolean isOversubscribed(int nodeCount) {
    return nodeCount >= 2 * coreCount;
  }

  private static boolean selectsCollector(String option) {
    return option.matches("-XX:\\+Use\\w+GC");
  }

  public static String formatFileOption(String fileName) {
    return "@" + Path.of(System.getProperty("leasehold.home", ""), "bin", fileName);
  }
}
