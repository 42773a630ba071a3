package dev.leasehold.benchmark.mesh;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.Workload;
import java.util.random.RandomGenerator;

/**
 * The population of the mesh world. Its ticking objects share one range of indexes: the players,
 * then the entities from the most popular down, then the channels.
 */
final class MeshLayout {
  static final int ITEMS_PER_PLAYER = 5;

  private static final int PLAYERS_PER_CHANNEL = 5;

  /** A prime, so that the crowd is spread over all gateways. It has 2,106 players at scale 1. */
  private static final int CROWD_STRIDE = 19;

  final int playerCount;
  final int entityCount;
  final int tickingCount;
  final int dormantCount;

  /** The least popular entities have several MB of state each. */
  final int largeEntityCount;

  private final ZipfDistribution popularity;

  MeshLayout(double scale, int storedObjectCount) {
    playerCount = (int) Math.max(4, Math.round(40_000 * scale));
    tickingCount = (int) Math.round(300_000 * scale);
    entityCount = tickingCount - playerCount - Math.ceilDiv(playerCount, PLAYERS_PER_CHANNEL) - 1;
    dormantCount = Math.max(0, storedObjectCount - tickingCount - ITEMS_PER_PLAYER * playerCount);
    largeEntityCount = (int) Math.max(1, Math.round(4 * scale));
    popularity = new ZipfDistribution(entityCount, Workload.ZIPF_EXPONENT);
  }

  int getHotEntity() {
    return playerCount;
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

  static String formatItemId(int player, int itemIndex) {
    return "item/" + (player * ITEMS_PER_PLAYER + itemIndex);
  }
}
