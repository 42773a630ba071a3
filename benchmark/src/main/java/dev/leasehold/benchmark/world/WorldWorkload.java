package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.ObjectSnapshot;
import dev.leasehold.benchmark.workload.Partition;
import dev.leasehold.benchmark.workload.Peers;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;

/**
 * The example game of version 0.1.0. Its scripts are a copy, so that the results of different
 * versions stay comparable.
 */
public final class WorldWorkload implements Workload {
  private final WorldLayout layout;
  private final WorldGenerator generator;

  public WorldWorkload(
      double scale, int storedObjectCount, int smallObjectCount, boolean usesPartitionKeys) {
    layout = new WorldLayout(scale, storedObjectCount, smallObjectCount, usesPartitionKeys);
    generator = new WorldGenerator(layout);
  }

  @Override
  public SortedMap<String, String> readScripts() throws IOException {
    return ScriptResources.readScripts(
        WorldWorkload.class,
        "auction",
        "bag",
        "door",
        "item",
        "orc",
        "player",
        "room",
        "shop",
        "zone",
        "lib/arguments",
        "lib/errors",
        "lib/grid",
        "lib/items",
        "lib/millbrook");
  }

  @Override
  public String getMigratedType() {
    return "orc";
  }

  @Override
  public String getHotObject() {
    return WorldLayout.AUCTION_HOUSE;
  }

  @Override
  public Map<String, Integer> getHopCounts() {
    return Map.of("walk", 2, "attack", 4);
  }

  @Override
  public int getPlayerCount() {
    return layout.getPlayerCount();
  }

  @Override
  public int getStoredCount() {
    return layout.getStoredCount();
  }

  @Override
  public int getItemCount() {
    return layout.getItemCount();
  }

  @Override
  public List<String> listTickingObjects() {
    return layout.listTickingObjects();
  }

  @Override
  public int getChunkCount() {
    return generator.getChunkCount();
  }

  @Override
  public byte[] generateChunk(int chunkIndex) {
    return generator.generateChunk(chunkIndex);
  }

  @Override
  public List<String> listLargeObjects() {
    return layout.listHouses();
  }

  @Override
  public boolean isNeededBy(Partition partition, String id, ObjectSnapshot object) {
    return id.startsWith("auction/")
        || (id.startsWith("player/")
            && partition.containsPlayer(Workload.parseIndex(id), layout.getPlayerCount()));
  }

  @Override
  public Run startRun(
      WorldSnapshot before, Peers peers, List<String> tokens, SplittableRandom random) {
    return new WorldModel(layout, before, peers, tokens, random);
  }

  @Override
  public void verifyEffects(
      WorldSnapshot before, WorldSnapshot after, Effects effects, Violations violations) {
    new WorldVerifier(layout, before, after, effects, violations).verifySharedObjects();
  }
}
