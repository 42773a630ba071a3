package dev.leasehold.store.peer;

import org.jspecify.annotations.Nullable;

/**
 * A store node as its peers know it. Of two records with one name, the higher {@code version} wins.
 * Membership guides placement only; quorums come from each group's Raft configuration.
 */
public record StoreMember(
    String name, String address, @Nullable String zone, boolean isRemoved, long version) {
  public StoreMember markRemoved() {
    return new StoreMember(name, address, zone, true, version + 1);
  }
}
