package dev.leasehold.protocol;

import dev.leasehold.protocol.shard.Frame;
import java.util.List;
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
 */
public record ShardMap(long version, List<Range> ranges, boolean usesPartitionKeys) {
  /** The exclusive end of the last range. */
  public static final long HASH_LIMIT = 1L << 32;

  public record Range(long firstHash, int shardId) {}

  public ShardMap {
    ranges = List.copyOf(ranges);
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
      if (range.shardId() < 0 || range.shardId() >= Frame.MAX_SHARD_COUNT) {
        throw new IllegalArgumentException(
            "shardId (%d) must be from 0 to %d"
                .formatted(range.shardId(), Frame.MAX_SHARD_COUNT - 1));
      }
      previousHash = range.firstHash();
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

  /** Returns the distinct shard IDs in ascending order. */
  public List<Integer> getShardIds() {
    return ranges.stream().map(Range::shardId).distinct().sorted().toList();
  }

  /** Returns {@link #getShardIds}, followed by the ID of the control group. */
  public List<Integer> listGroupIds() {
    return Stream.concat(getShardIds().stream(), Stream.of(Frame.CONTROL_GROUP_ID)).toList();
  }

  /** Returns the first and last hash of each range of {@code shardId}, in hexadecimal. */
  public List<String> formatRanges(int shardId) {
    return IntStream.range(0, ranges.size())
        .filter(index -> ranges.get(index).shardId() == shardId)
        .mapToObj(
            index ->
                "%08x-%08x"
                    .formatted(
                        ranges.get(index).firstHash(),
                        (index + 1 < ranges.size() ? ranges.get(index + 1).firstHash() : HASH_LIMIT)
                            - 1))
        .toList();
  }

  public int getShardCount() {
    return getShardIds().size();
  }

  /** Returns the length of an array that is indexed by shard ID. */
  public int getShardIdLimit() {
    return getShardIds().getLast() + 1;
  }

  public boolean hasShard(int shardId) {
    return ranges.stream().anyMatch(range -> range.shardId() == shardId);
  }
}
