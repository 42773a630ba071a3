package dev.leasehold.protocol;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.shard.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns every object ID to a shard, by the high 32 bits of its routing hash. Immutable. Shard IDs
 * need not be contiguous, and a shard may have several ranges.
 *
 * @param version rises with every change of a cluster's map
 * @param ranges sorted by {@code firstHash}, which is 0 in the first. Each ends where the next
 *     begins
 * @param usesPartitionKeys whether an ID with a partition key is routed by that key
 * @param emptyShardIds the shards that own no range, in ascending order
 * @param creationId distinguishes clusters that were created under one cluster ID; 0 in an upgraded
 *     one
 */
public record ShardMap(
    long version,
    List<Range> ranges,
    boolean usesPartitionKeys,
    @Added List<Integer> emptyShardIds,
    @Added long creationId) {
  /** The exclusive end of the last range. */
  public static final long HASH_LIMIT = 1L << 32;

  public record Range(long firstHash, int shardId) {}

  public ShardMap {
    ranges = List.copyOf(ranges);
    emptyShardIds = emptyShardIds.stream().distinct().sorted().toList();
    if (version < 0) {
      throw new IllegalArgumentException("version (%d) must not be negative".formatted(version));
    }
    if (ranges.isEmpty() || ranges.getFirst().firstHash() != 0) {
      throw new IllegalArgumentException("the first of ranges must have firstHash 0");
    }
    long previousHash = -1;
    for (Range range : ranges) {
      if (range.firstHash() <= previousHash || range.firstHash() >= HASH_LIMIT) {
        throw new IllegalArgumentException(
            "firstHash (%d) must be above %d and below %d"
                .formatted(range.firstHash(), previousHash, HASH_LIMIT));
      }
      checkShardId(range.shardId());
      if (emptyShardIds.contains(range.shardId())) {
        throw new IllegalArgumentException(
            "shardId (%d) is in both ranges and emptyShardIds".formatted(range.shardId()));
      }
      previousHash = range.firstHash();
    }
    emptyShardIds.forEach(ShardMap::checkShardId);
  }

  public ShardMap(long version, List<Range> ranges, boolean usesPartitionKeys) {
    this(version, ranges, usesPartitionKeys, List.of(), 0);
  }

  private static void checkShardId(int shardId) {
    if (shardId < 0 || shardId >= Frame.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shardId (%d) must be from 0 to %d".formatted(shardId, Frame.MAX_SHARD_COUNT - 1));
    }
  }

  /** Creates a cluster's first map: shards 0 to {@code shardCount - 1}, with equal ranges. */
  public static ShardMap createUniform(int shardCount, boolean usesPartitionKeys) {
    if (shardCount < 1 || shardCount > Frame.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shardCount (%d) must be from 1 to %d".formatted(shardCount, Frame.MAX_SHARD_COUNT));
    }
    return new ShardMap(
        1,
        IntStream.range(0, shardCount)
            .mapToObj(id -> new Range(Math.ceilDiv(id * HASH_LIMIT, shardCount), id))
            .toList(),
        usesPartitionKeys);
  }

  /**
   * Creates the map of data from before format 5, until the upgrade has decided whether the cluster
   * uses partition keys. No client routes by it.
   */
  public static ShardMap createProvisional(int shardCount) {
    return new ShardMap(0, createUniform(shardCount, false).ranges(), false);
  }

  public boolean isProvisional() {
    return version == 0;
  }

  public int getShardId(String objectId) {
    return ranges
        .get(ranges.size() == 1 ? 0 : findRangeIndex(computeRoutingHash(objectId)))
        .shardId();
  }

  /** Returns the number below {@link #HASH_LIMIT} that selects the range of {@code objectId}. */
  public long computeRoutingHash(String objectId) {
    String key = usesPartitionKeys ? ObjectIds.findPartitionKey(objectId) : null;
    return ObjectIds.computeHash(key == null ? objectId : key) >>> Integer.SIZE;
  }

  public int getShardIdOfHash(long hash) {
    return ranges.get(findRangeIndex(hash)).shardId();
  }

  private int findRangeIndex(long hash) {
    int low = 0;
    int high = ranges.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (ranges.get(middle).firstHash() <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the IDs of all shards, with or without a range, in ascending order. */
  public List<Integer> getShardIds() {
    return Stream.concat(ranges.stream().map(Range::shardId), emptyShardIds.stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns {@link #getShardIds}, followed by the ID of the control group. */
  public List<Integer> listGroupIds() {
    return Stream.concat(getShardIds().stream(), Stream.of(Frame.CONTROL_GROUP_ID)).toList();
  }

  /** Returns the ranges of {@code shardId} in ascending order. */
  public List<HashRange> listRanges(int shardId) {
    return IntStream.range(0, ranges.size())
        .filter(index -> ranges.get(index).shardId() == shardId)
        .mapToObj(
            index ->
                new HashRange(
                    ranges.get(index).firstHash(),
                    index + 1 < ranges.size() ? ranges.get(index + 1).firstHash() : HASH_LIMIT))
        .toList();
  }

  /** Returns the first and last hash of each range of {@code shardId}, in hexadecimal. */
  public List<String> formatRanges(int shardId) {
    return listRanges(shardId).stream().map(HashRange::toString).toList();
  }

  public boolean ownsRange(int shardId, HashRange range) {
    return listRanges(shardId).stream().anyMatch(owned -> owned.contains(range));
  }

  public int getShardCount() {
    return getShardIds().size();
  }

  /** Returns the length of an array that is indexed by shard ID. */
  public int getShardIdLimit() {
    return getShardIds().getLast() + 1;
  }

  public boolean hasShard(int shardId) {
    return emptyShardIds.contains(shardId)
        || ranges.stream().anyMatch(range -> range.shardId() == shardId);
  }

  /** Returns the next version, with a new shard that owns no range. */
  public ShardMap addShard(int shardId) {
    if (hasShard(shardId)) {
      throw new IllegalArgumentException("shardId (%d) exists".formatted(shardId));
    }
    return new ShardMap(
        version + 1,
        ranges,
        usesPartitionKeys,
        Stream.concat(emptyShardIds.stream(), Stream.of(shardId)).toList(),
        creationId);
  }

  /** Returns the next version, without a shard that owns no range. */
  public ShardMap removeShard(int shardId) {
    if (!emptyShardIds.contains(shardId)) {
      throw new IllegalArgumentException(
          "shardId (%d) owns a range or does not exist".formatted(shardId));
    }
    return new ShardMap(
        version + 1,
        ranges,
        usesPartitionKeys,
        emptyShardIds.stream().filter(id -> id != shardId).toList(),
        creationId);
  }

  /**
   * Returns the next version, in which {@code shardId} owns {@code range}. Adjacent ranges of one
   * shard are merged. A shard that loses its last range stays in the map.
   */
  public ShardMap reassignRange(HashRange range, int shardId) {
    if (!hasShard(shardId)) {
      throw new IllegalArgumentException("shardId (%d) does not exist".formatted(shardId));
    }
    TreeMap<Long, Integer> owners = new TreeMap<>();
    ranges.forEach(next -> owners.put(next.firstHash(), next.shardId()));
    if (range.endHash() < HASH_LIMIT) {
      owners.put(range.endHash(), getShardIdOfHash(range.endHash()));
    }
    owners.subMap(range.firstHash(), range.endHash()).clear();
    owners.put(range.firstHash(), shardId);
    List<Range> merged = new ArrayList<>();
    owners.forEach(
        (firstHash, ownerId) -> {
          if (merged.isEmpty() || merged.getLast().shardId() != ownerId) {
            merged.add(new Range(firstHash, ownerId));
          }
        });
    return new ShardMap(
        version + 1,
        merged,
        usesPartitionKeys,
        getShardIds().stream().filter(id -> !owners.containsValue(id)).toList(),
        creationId);
  }

  public ShardMap withVersion(long newVersion) {
    return new ShardMap(newVersion, ranges, usesPartitionKeys, emptyShardIds, creationId);
  }

  /** Returns whether the maps are known to be of two clusters, which can have one cluster ID. */
  public boolean isOfOtherCreation(ShardMap other) {
    return !isProvisional() && !other.isProvisional() && creationId != other.creationId;
  }

  public ShardMap withCreationId(long newCreationId) {
    return new ShardMap(version, ranges, usesPartitionKeys, emptyShardIds, newCreationId);
  }
}
