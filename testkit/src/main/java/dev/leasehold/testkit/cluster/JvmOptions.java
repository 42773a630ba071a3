package dev.leasehold.testkit.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.leasehold.protocol.control.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the JVM options of nodes that share one machine. By default every JVM sizes its heap,
 * collector and compiler threads as if it were alone. See journal/local-cluster-jvm-options.md.
 */
record JvmOptions(int coreCount, long memoryMebibytes) {
  static JvmOptions forThisMachine() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new JvmOptions(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  /** Returns the options in {@code LEASEHOLD_WORKER_JAVA_OPTIONS} or its store counterpart. */
  static List<String> readOverrides(NodeRole role) {
    String value = System.getenv("LEASEHOLD_" + role + "_JAVA_OPTIONS");
    return value == null || value.isBlank() ? List.of() : List.of(value.strip().split("\\s+"));
  }

  /** Returns the defaults followed by {@code overrides}; the JVM uses an option's last value. */
  List<String> select(NodeRole role, int workerCount, int storeCount, List<String> overrides) {
    int peerCount = role == NodeRole.WORKER ? workerCount : storeCount;
    long roleMebibytes = memoryMebibytes * (role == NodeRole.WORKER ? 34 : 17) / 100;
    long heapMebibytes = Math.clamp(roleMebibytes / peerCount, 128, 8192);
    int processorCount =
        Math.clamp(Math.ceilDiv(2 * coreCount, peerCount), 2, Math.max(2, coreCount / 2));

    List<String> options = new ArrayList<>();
    options.add("--enable-native-access=ALL-UNNAMED");
    options.add("--sun-misc-unsafe-memory-access=allow");
    // A worker exits by itself, unless a script caused the error.
    if (role != NodeRole.WORKER) {
      options.add("-XX:+ExitOnOutOfMemoryError");
    }
    // Writing the memory-mapped statistics file can block a safepoint while the disk is syncing.
    options.add("-XX:+PerfDisableSharedMem");
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.add("-Xmx" + heapMebibytes + "m");
    if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      // A serial full collection of a larger heap could outlast a lease.
      options.add(heapMebibytes <= 384 ? "-XX:+UseSerialGC" : "-XX:+UseG1GC");
      options.add("-XX:MaxGCPauseMillis=25");
      // Turns write to old objects everywhere, so a young collection has a high fixed cost. Left
      // alone, G1 shrinks the young generation and refines the same cards repeatedly.
      options.add("-XX:+UnlockDiagnosticVMOptions");
      options.add("-XX:+UnlockExperimentalVMOptions");
      options.add("-XX:-G1UseConcRefinement");
      options.add("-XX:G1NewSizePercent=35");
      options.add("-XX:MaxTenuringThreshold=2");
    }
    if (role == NodeRole.STORE && workerCount + storeCount > coreCount) {
      // Overlapping commits compete for the same cores, so each takes twice as long. See
      // journal/cold-cluster-on-two-cores.md.
      options.add("-Dleasehold.maxEntriesInFlight=1");
    }
    if (workerCount + storeCount >= 2 * coreCount) {
      // Each JVM would repeat the same optimizing compilation, on cores that the load needs.
      options.add("-XX:TieredStopAtLevel=1");
    } else {
      // Under load, much of a turn's time goes to cache and TLB misses.
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    options.addAll(overrides);
    return options;
  }
}
