package dev.leasehold.benchmark.mesh;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.Partition;
import dev.leasehold.benchmark.workload.Workload;
import java.util.random.RandomGenerator;

/**
 * The population of the mesh world. Its ticking objects share one range of indexes: the players,
 * then the entities from the most popular down, then the channels.
 */
final class MeshLayout {

  private static final int PLAYERS_PER_CHANNEL = Partition.PLAYERS_PER_GROUP;

  /** A prime, so that the crowd is spread over all gateways. It has 2,106 players at scale 1. */
  private static final int CROWD_STRIDE = 19;

  final MeshProfile profile;
  final int playerCount;
  final int entityCount;
  final int tickingCount;
  final int dormantCount;

  /** The least popular entities have several MB of state each. */
  final int largeEntityCount;

  /** See {@link Workload#computeRankWidth}. */
  final double rankWidth;

  private final ZipfDistribution popularity;

  MeshLayout(MeshProfile profile, double scale, int storedObjectCount) {
    this.profile = profile;
    playerCount = (int) Math.max(4, Math.round(40_000 * scale));
    tickingCount = (int) Math.round(300_000 * scale);
    entityCount = tickingCount - playerCount - Math.ceilDiv(playerCount, PLAYERS_PER_CHANNEL) - 1;
    dormantCount =
        Math.max(0, storedObjectCount - tickingCount - profile.itemsPerPlayer() * playerCount);
    largeEntityCount = (int) Math.max(1, Math.round(4 * scale));
    rankWidth = profile.rankWidth() * Workload.computeRankWidth(scale);
    popularity = new ZipfDistribution(entityCount, Workload.ZIPF_EXPONENT, rankWidth);
  }

  int getHotEntity() {
    return playerCount;
  }

  /** Draws one of the entities that are as popular as the hot one. */
  int drawHotEntity(RandomGenerator random) {
    return getHotEntity() + (rankWidth == 1 ? 0 : random.nextInt((int) Math.ceil(rankWidth)));
  }

  /** Returns whether players of any partition use the object: an entity, or the crowd's channel. */
  boolean isShared(int index) {
    return index >= playerCount && index <= getCrowdChannel();
  }

  /** Returns the partition that checks the order of all accesses to a shared object. */
  static int getCheckingPartition(int index, int partitionCount) {
    return index % partitionCount;
  }

  /** Returns whether the models of {@code partition} need the object's count of writes. */
  boolean isCheckedBy(Partition partition, int index) {
    if (isShared(index)) {
      return index == getCrowdChannel()
          || getCheckingPartition(index, partition.count()) == partition.index();
    }
    int player = index < playerCount ? index : (index - getGroupChannel(0)) * PLAYERS_PER_CHANNEL;
    return partition.containsPlayer(player, playerCount);
  }

  /** The inverse of {@link #formatId}. */
  int parseId(String id) {
    int firstIndex =
        id.startsWith("entity/") ? playerCount : id.startsWith("channel/") ? getCrowdChannel() : 0;
    return firstIndex + Workload.parseIndex(id);
  }

  /** Returns the only player that trades the item. */
  int getTrader(String itemId) {
    return Workload.parseIndex(itemId) / profile.itemsPerPlayer();
  }

  int drawEntity(RandomGenerator random) {
    return playerCount + popularity.drawRank(random);
  }

  int getCrowdChannel() {
    return playerCount + entityCount;
  }

  int getGroupChannel(int player) {
    return getCrowdChannel() + 1 + player / PLAYERS_PER_CHANNEL;
  }

  boolean isInCrowd(int player) {
    return player % CROWD_STRIDE == 0;
  }

  String formatId(int index) {
    if (index < playerCount) {
      return Workload.formatPlayerId(index);
    }
    return index < getCrowdChannel()
        ? "entity/" + (index - playerCount)
        : "channel/" + (index - getCrowdChannel());
  }

  String formatItemId(int player, int itemIndex) {
    return "item/" + (player * profile.itemsPerPlayer() + itemIndex);
  }
}
