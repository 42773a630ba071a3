package dev.leasehold.store.peer;

import dev.leasehold.protocol.codec.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store node as its peers know it. Of two records with one name, the higher {@code version} wins.
 * Membership guides placement only; quorums come from each group's Raft configuration.
 *
 * @param replicaCount the replicas per group. The cluster uses the highest value of any member, and
 *     at least {@link #MIN_REPLICA_COUNT}
 * @param heapBytes the node's heap size at its latest start, or 0 if that is unknown
 */
public record StoreMember(
    String name,
    String address,
    @Nullable String zone,
    boolean isRemoved,
    long version,
    @Added int replicaCount,
    @Added long heapBytes) {
  public static final int MIN_REPLICA_COUNT = 3;
  public static final int MAX_REPLICA_COUNT = 5;

  /**
   * The count in a restored data directory, whose node chooses the cluster's at its first start.
   */
  public static final int SEED_REPLICA_COUNT = 1;

  /** Creates a member whose heap size is unknown. */
  public StoreMember(
      String name,
      String address,
      @Nullable String zone,
      boolean isRemoved,
      long version,
      int replicaCount) {
    this(name, address, zone, isRemoved, version, replicaCount, 0);
  }

  /** Returns {@link Long#MAX_VALUE} if none of {@code names} has a known heap size. */
  public static long getMinHeapBytes(List<StoreMember> members, List<String> names) {
    return members.stream()
        .filter(member -> names.contains(member.name) && member.heapBytes > 0)
        .mapToLong(StoreMember::heapBytes)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  public StoreMember withHeapBytes(long newHeapBytes) {
    return new StoreMember(name, address, zone, isRemoved, version, replicaCount, newHeapBytes);
  }

  public StoreMember markRemoved() {
    return new StoreMember(name, address, zone, true, version + 1, replicaCount, heapBytes);
  }
}
