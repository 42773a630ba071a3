package dev.leasehold.benchmark;

import dev.leasehold.benchmark.generator.GeneratorSource;
import dev.leasehold.benchmark.generator.WorkloadDefinition;
import dev.leasehold.benchmark.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one run of {@link WorldBenchmark}.
 *
 * @param workload that of {@code definition}
 * @param description names the workload and the cluster's special settings in the report
 * @param hasZones whether the release also has the scripts of {@code bench zone}
 * @param loadFactor multiplies the command rate alone
 * @param faultDuration the least time for which each fault is observed
 * @param repairDuration the least time for which the repair after it is observed
 * @param burstFactors each multiplies the command rate in one phase of {@link Fault#BURST}
 * @param remoteGenerators null if the benchmark starts its generators itself
 */
public record WorldOptions(
    WorkloadDefinition definition,
    Workload workload,
    String description,
    boolean hasZones,
    double loadFactor,
    long seed,
    Duration warmUp,
    Duration duration,
    List<Fault> faults,
    List<ExternalFault> externalFaults,
    Duration faultDuration,
    Duration repairDuration,
    List<Double> burstFactors,
    int generatorCount,
    GeneratorSource.@Nullable Remote remoteGenerators) {

  /**
   * A failure of nodes that the user causes, such as on other machines.
   *
   * @param offset from 1970, or from the planned end of the steady-state phase if {@code
   *     isRelative}
   */
  public record ExternalFault(List<String> nodeNames, Duration offset, boolean isRelative) {
    static final String LEADER = ":leader";
    static final String HOT_WORKER = ":hot-worker";
    static final String ALL_NODES = ":all";

    /** For a fault that stops no node, such as a slow link. */
    static final String NO_NODE = ":none";

    /** Names that stand for the nodes that have this role shortly before the fault. */
    static final Set<String> ROLES = Set.of(LEADER, HOT_WORKER, ALL_NODES, NO_NODE);

    /** Returns a whole second for a relative fault with such an offset. */
    Instant getTime(Instant steadyStateEnd) {
      return (isRelative ? steadyStateEnd.truncatedTo(ChronoUnit.SECONDS) : Instant.EPOCH)
          .plus(offset);
    }
  }
}
