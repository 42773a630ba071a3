package dev.leasehold.admin.archive;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The manifest of one cut in an archive.
 *
 * @param formatVersion that of the stored rows
 * @param timeMillis no write of the cut was committed later
 * @param groups by ID: the shards of {@code shardMap}, and the control group
 */
record ArchivedCut(
    int formatVersion,
    long number,
    long timeMillis,
    long restoreId,
    ShardMap shardMap,
    Map<Integer, Group> groups) {
  static final Codec<ArchivedCut> CODEC = Codec.of(ArchivedCut.class);

  /**
   * The rows of one group.
   *
   * @param cutId the cluster's ID of the cut whose rows the layers have, or 0 if they are partly of
   *     several
   * @param layers oldest first; each has the changes to those before it
   */
  record Group(long cutId, long callExpiryMillis, List<Layer> layers) {
    static final Group EMPTY = new Group(0, 0, List.of());
  }

  /** An immutable file of sorted rows, which many cuts share. */
  record Layer(String fileName, long byteCount, String sha256) {}

  Stream<Layer> streamLayers() {
    return groups.values().stream().flatMap(group -> group.layers().stream());
  }
}
