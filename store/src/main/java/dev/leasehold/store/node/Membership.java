package dev.leasehold.store.node;

import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.peer.StoreMember;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store nodes that this node knows, merged from its peers' status messages. A node adds itself
 * by starting. Removal is permanent, so a removed node that restarts gets no replicas.
 */
final class Membership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
  private static final Comparator<StoreMember> PRECEDENCE =
      Comparator.comparing(StoreMember::isRemoved)
          .thenComparingLong(StoreMember::version)
          .thenComparing(StoreMember::toString);

  private final StoreNodeConfig config;
  private final long heapBytes;
  private final Map<String, StoreMember> members = new TreeMap<>();

  /** Addresses from the command line or from the node itself, which override saved ones. */
  private final Map<String, String> currentAddresses;

  private int replicaCount;

  Membership(StoreNodeConfig config, long heapBytes, List<StoreMember> savedMembers) {
    this.heapBytes = heapBytes;
    this.config = config;
    this.currentAddresses = new TreeMap<>(config.storeAddresses());
    replicaCount = Objects.requireNonNullElse(config.replicaCount(), StoreMember.MIN_REPLICA_COUNT);
    mergeMembers(savedMembers);
    if (savedMembers.stream()
        .anyMatch(
            member ->
                member.name().equals(config.name())
                    && member.replicaCount() == StoreMember.SEED_REPLICA_COUNT)) {
      chooseInitialReplicaCount();
    }
  }

  /** Applies the default of a new cluster, on the node that creates it. */
  void chooseInitialReplicaCount() {
    if (config.replicaCount() == null
        && config.storeAddresses().size() >= StoreMember.MAX_REPLICA_COUNT) {
      replicaCount = StoreMember.MAX_REPLICA_COUNT;
      updateLocalMember();
    }
  }

  int getReplicaCount() {
    return replicaCount;
  }

  void mergeMembers(List<StoreMember> others) {
    for (StoreMember other : others) {
      members.merge(
          other.name(),
          other,
          (known, added) ->
              known.equals(added) || PRECEDENCE.compare(known, added) > 0 ? known : added);
      if (other.replicaCount() > replicaCount) {
        replicaCount = other.replicaCount();
        if (config.replicaCount() != null) {
          LOGGER.warn(
              "--replicas {} is ignored; the cluster has {}, which cannot be lowered",
              config.replicaCount(),
              replicaCount);
        }
      }
    }
    updateLocalMember();
  }

  private void updateLocalMember() {
    StoreMember self = members.get(config.name());
    if (self == null
        || self.replicaCount() != replicaCount
        || self.heapBytes() != heapBytes
        || !self.address().equals(config.getAddress())
        || !Objects.equals(self.zone(), config.zone())) {
      members.put(
          config.name(),
          new StoreMember(
              config.name(),
              config.getAddress(),
              config.zone(),
              self != null && self.isRemoved(),
              self == null ? 1 : self.version() + 1,
              replicaCount,
              heapBytes));
    }
  }

  void setAddress(String name, String address) {
    currentAddresses.put(name, address);
  }

  void removeMember(String name) {
    members.computeIfPresent(
        name, (_, member) -> member.isRemoved() ? member : member.markRemoved());
  }

  boolean isRemoved(String name) {
    StoreMember member = members.get(name);
    return member != null && member.isRemoved();
  }

  List<StoreMember> listMembers() {
    return List.copyOf(members.values());
  }

  /**
   * Returns the addresses of the other nodes. A removed node may still vote, so it is included
   * while it is connected. That requires it to dial first, so a removed node includes all.
   */
  Map<String, String> getPeerAddresses(Predicate<String> isConnected) {
    Map<String, String> addresses = new TreeMap<>();
    members.values().forEach(member -> addresses.put(member.name(), member.address()));
    addresses.putAll(currentAddresses);
    addresses
        .keySet()
        .removeIf(
            name ->
                name.equals(config.name())
                    || (isRemoved(name) && !isRemoved(config.name()) && !isConnected.test(name)));
    return addresses;
  }
}
