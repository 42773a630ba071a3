package dev.leasehold.benchmark.mesh;

import static dev.leasehold.benchmark.workload.ImportChunk.createCounters;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.ImportChunk;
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
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A world with the size and rates of the example game, but without its locality: every tick and
 * command draws its targets anew from all entities.
 */
public final class MeshWorkload implements Workload {
  private static final int CHUNK_SIZE = 50;
  private static final int LARGE_STATE_LENGTH = 4_000_000;

  private final MeshLayout layout;

  public MeshWorkload(MeshProfile profile, double scale, int storedObjectCount) {
    layout = new MeshLayout(profile, scale, storedObjectCount);
  }

  @Override
  public SortedMap<String, String> readScripts() throws IOException {
    return ScriptResources.readScripts(
        MeshWorkload.class, "channel", "entity", "item", "player", "lib/counter");
  }

  @Override
  public String getMigratedType() {
    return "entity";
  }

  @Override
  public String getHotObject() {
    return layout.formatId(layout.getHotEntity());
  }

  @Override
  public Map<String, Integer> getHopCounts() {
    MeshProfile.CountRange chainLength = layout.profile.chainLength();
    return Map.of("write", 0, "touch", 2, "chain", chainLength.min() + chainLength.max());
  }

  @Override
  public int getPlayerCount() {
    return layout.playerCount;
  }

  @Override
  public int getStoredCount() {
    return layout.tickingCount + getItemCount() + layout.dormantCount;
  }

  @Override
  public int getItemCount() {
    return layout.profile.itemsPerPlayer() * layout.playerCount;
  }

  @Override
  public List<String> listTickingObjects() {
    return IntStream.range(0, layout.tickingCount).mapToObj(layout::formatId).toList();
  }

  @Override
  public int getChunkCount() {
    return Math.ceilDiv(layout.tickingCount + layout.dormantCount, CHUNK_SIZE);
  }

  @Override
  public byte[] generateChunk(int chunkIndex) {
    RandomGenerator random = new SplittableRandom(chunkIndex).split();
    var chunk = new ImportChunk(random, MeshWorkload::padState);
    int endIndex =
        Math.min((chunkIndex + 1) * CHUNK_SIZE, layout.tickingCount + layout.dormantCount);
    for (int index = chunkIndex * CHUNK_SIZE; index < endIndex; index++) {
      if (index < layout.tickingCount) {
        addTickingObject(chunk, index, random);
      } else {
        chunk.addObject("item/stored-" + index, createCounters());
      }
    }
    return chunk.encodeLines();
  }

  @Override
  public boolean isNeededBy(Partition partition, String id, ObjectSnapshot object) {
    return layout.isCheckedBy(partition, layout.parseId(id))
        || object.inventory().stream()
            .anyMatch(item -> partition.containsPlayer(layout.getTrader(item), layout.playerCount));
  }

  @Override
  public Run startRun(
      WorldSnapshot before, Peers peers, List<String> tokens, SplittableRandom random) {
    return new MeshModel(layout, before, peers, tokens, random);
  }

  @Override
  public void verifyEffects(
      WorldSnapshot before, WorldSnapshot after, Effects effects, Violations violations) {
    for (int index = 0; index < layout.tickingCount; index++) {
      String id = layout.formatId(index);
      ObjectSnapshot initial = before.getObject(id);
      ObjectSnapshot actual = after.getObject(id);
      CounterModel.verifyState(id, index, initial, actual, effects, violations);
      violations.checkEqual(
          id + " gold",
          initial.gold() + effects.getSum(MeshModel.GOLD_CHANGES, index),
          actual.gold());
      violations.checkEqual(
          id + " confirmedSum", actual.getCounter("sentSum"), actual.getCounter("confirmedSum"));
    }
    violations.checkEqual(
        "Sum received from ticks",
        after.sumValues("entity/", object -> object.getCounter("sentSum")),
        after.sumValues("entity/", object -> object.getCounter("receivedSum")));
  }

  private void addTickingObject(ImportChunk chunk, int index, RandomGenerator random) {
    String id = layout.formatId(index);
    ObjectNode state =
        createCounters("writeCount", "amountSum", "amount").put("note", RandomText.deriveNote(0));
    if (index >= layout.playerCount && index < layout.getCrowdChannel()) {
      state
          .put("entityCount", layout.entityCount)
          .put("x", random.nextDouble())
          .put("y", random.nextDouble());
      state.setAll(createCounters("sentSum", "confirmedSum", "receivedSum"));
      if (layout.rankWidth > 1) {
        state.put("rankWidth", layout.rankWidth);
      }
      if (index >= layout.getCrowdChannel() - layout.largeEntityCount) {
        state.putObject("terrain").put("$bytes", RandomText.drawText(LARGE_STATE_LENGTH, random));
      }
    }
    chunk.addTickingObject(id, state).putObject("balances").put("gold", ImportChunk.STARTING_GOLD);
    if (index < layout.playerCount) {
      for (int itemIndex = 0; itemIndex < layout.profile.itemsPerPlayer(); itemIndex++) {
        chunk.addObject(layout.formatItemId(index, itemIndex), createCounters()).put("holder", id);
      }
    }
  }

  private static void padState(ObjectNode state, int byteCount, RandomGenerator random) {
    state.put("padding", RandomText.drawText(byteCount - ",\"padding\":\"\"".length(), random));
  }
}
