package dev.leasehold.benchmark.generator;

import dev.leasehold.benchmark.mesh.MeshProfile;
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
    MESH,
    TRADE
  }

  /** Returns what distinguishes the world from others with the same counts and hot object. */
  public String describeVariant() {
    return (name == Name.TRADE ? ", for trades" : "")
        + (usesPartitionKeys ? ", with partition keys" : "");
  }

  public Workload createWorkload() {
    return switch (name) {
      case WORLD ->
          new WorldWorkload(scale, storedObjectCount, smallObjectCount, usesPartitionKeys);
      case MESH -> new MeshWorkload(MeshProfile.MESH, scale, storedObjectCount);
      case TRADE -> new MeshWorkload(MeshProfile.TRADE, scale, storedObjectCount);
    };
  }
}
