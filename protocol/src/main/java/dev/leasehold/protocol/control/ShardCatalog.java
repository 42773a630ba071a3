package dev.leasehold.protocol.control;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ShardMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Raft groups that store nodes keep for shards. A shard is in the catalog from before it enters
 * the {@link ShardMap} until after it has left it. Immutable.
 *
 * @param version 0 on a node that knows only the shard count of its command line, and 1 when the
 *     cluster is created. Only the control group raises it further
 * @param entries in ascending order of shard ID
 */
public record ShardCatalog(long version, List<Entry> entries) {
  /**
   * One shard.
   *
   * @param generation the catalog version that added it, or 0 for one of the cluster's first
   *     shards. It distinguishes the shards that have had one ID
   * @param seedNames the store nodes of its first replicas, of which the first creates the group.
   *     Empty once the group has elected a leader
   */
  public record Entry(int shardId, long generation, List<String> seedNames) {
    public boolean isBeingCreated() {
      return !seedNames.isEmpty();
    }
  }

  public ShardCatalog {
    entries = entries.stream().sorted(Comparator.comparingInt(Entry::shardId)).toList();
  }

  /** Returns the catalog of a cluster that is created with {@code shardMap}. */
  public static ShardCatalog createInitial(ShardMap shardMap) {
    return new ShardCatalog(
        shardMap.isProvisional() ? 0 : 1,
        shardMap.getShardIds().stream().map(id -> new Entry(id, 0, List.of())).toList());
  }

  /** Returns whether no shard has been added or removed since the cluster was created. */
  public boolean isInitial() {
    return version <= 1;
  }

  public @Nullable Entry findEntry(int shardId) {
    return entries.stream().filter(entry -> entry.shardId() == shardId).findFirst().orElse(null);
  }

  /** Returns whether this catalog has the shard of {@code entry}, and not just one with its ID. */
  public boolean hasShard(Entry entry) {
    Entry own = findEntry(entry.shardId());
    return own != null && own.generation() == entry.generation();
  }

  /** Returns whether the catalogs use one ID for different shards. */
  public boolean conflictsWith(ShardCatalog other) {
    return version != other.version
        && entries.stream()
            .anyMatch(entry -> other.findEntry(entry.shardId()) != null && !other.hasShard(entry));
  }

  public ShardCatalog withNewShard(int shardId, List<String> seedNames) {
    return replaceEntry(shardId, new Entry(shardId, getNextVersion(), seedNames));
  }

  public ShardCatalog withCreatedShard(int shardId) {
    return replaceEntry(
        shardId, new Entry(shardId, requireNonNull(findEntry(shardId)).generation(), List.of()));
  }

  public ShardCatalog withoutShard(int shardId) {
    return replaceEntry(shardId, null);
  }

  private ShardCatalog replaceEntry(int shardId, @Nullable Entry replacement) {
    return new ShardCatalog(
        getNextVersion(),
        Stream.concat(
                entries.stream().filter(entry -> entry.shardId() != shardId),
                Stream.ofNullable(replacement))
            .toList());
  }

  private long getNextVersion() {
    return Math.max(version, 1) + 1;
  }
}
