package dev.leasehold.store.peer;

import dev.leasehold.protocol.codec.Added;
import org.jspecify.annotations.Nullable;

/**
 * A store node as its peers know it. Of two records with one name, the higher {@code version} wins.
 * Membership guides placement only; quorums come from each group's Raft configuration.
 *
 * @param replicaCount the replicas per group. The cluster uses the highest value of any member, and
 *     at least {@link #MIN_REPLICA_COUNT}
 */
public record StoreMember(
    String name,
    String address,
    @Nullable String zone,
    boolean isRemoved,
    long version,
    @Added int replicaCount) {
  public static final int MIN_REPLICA_COUNT = 3;
  public static final int MAX_REPLICA_COUNT = 5;

  /**
   * The count in a restored data directory, whose node chooses the cluster's at its first start.
   */
  public static final int SEED_REPLICA_COUNT = 1;

  public StoreMember markRemoved() {
    return new StoreMember(name, address, zone, true, version + 1, replicaCount);
  }
}
