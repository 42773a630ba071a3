package dev.leasehold.benchmark.generator;

import dev.leasehold.benchmark.mesh.MeshWorkload;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.world.WorldWorkload;

/**
 * The parameters from which each process of a run creates the same {@link Workload}.
 *
 * @param scale the fraction of the reference world's objects and load
 */
public record WorkloadDefinition(
    Name name,
    double scale,
    int storedObjectCount,
    int smallObjectCount,
    boolean usesPartitionKeys) {
  /** The value of --workload. */
  public enum Name {
    WORLD,
    MESH
  }

  public Workload createWorkload() {
    return switch (name) {
      case WORLD ->
          new WorldWorkload(scale, storedObjectCount, smallObjectCount, usesPartitionKeys);
      case MESH -> new MeshWorkload(scale, storedObjectCount);
    };
  }
}
