package dev.leasehold.benchmark.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.ReferenceClock;
import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.load.Violations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** A workload's imported objects in the form of inspections, in which tests plant defects. */
public final class GeneratedWorld implements ObjectReader {
  private final Workload workload;
  private final Map<String, ObjectNode> objects = new HashMap<>();
  private final WorldSnapshot before;
  private final List<Workload.Run> runs = new ArrayList<>();
  private final Violations violations = new Violations();

  /** {@code lines} are those of {@link #generateLines}, and stay unchanged. */
  public GeneratedWorld(Workload workload, List<JsonNode> lines) {
    this(workload, lines, 1);
  }

  public GeneratedWorld(Workload workload, List<JsonNode> lines, int partitionCount) {
    this.workload = workload;
    for (JsonNode line : lines) {
      ObjectNode object = line.deepCopy();
      object.putArray("inventory");
      object.putArray("reserved");
      object.withObjectProperty("balances");
      object.putObject("reservedBalances");
      objects.put(line.get("id").textValue(), object);
      if (line.has("holder")) {
        getInventory(line.get("holder").textValue()).add(line.get("id"));
      }
    }
    before = WorldSnapshot.readObjects(workload.listTickingObjects(), this);
    for (int index = 0; index < partitionCount; index++) {
      var partition = new Partition(index, partitionCount);
      runs.add(
          workload.startRun(
              before.selectPartition(workload, partition),
              new DirectPeers(
                  partition,
                  new ReferenceClock(),
                  (receiverIndex, message) ->
                      runs.get(receiverIndex)
                          .receiveMessage(partition.index(), message, violations)),
              Collections.nCopies(workload.getPlayerCount(), ""),
              new SplittableRandom(1)));
    }
  }

  public static List<JsonNode> generateLines(Workload workload) throws IOException {
    var reader = new ObjectMapper().readerFor(JsonNode.class);
    List<JsonNode> lines = new ArrayList<>();
    for (int index = 0; index < workload.getChunkCount(); index++) {
      reader.<JsonNode>readValues(workload.generateChunk(index)).readAll(lines);
    }
    return lines;
  }

  public Workload.Run getRun(int partitionIndex) {
    return runs.get(partitionIndex);
  }

  public SimulatedClient getPlayer(int index) {
    return runs.stream()
        .<SimulatedClient>flatMap(run -> run.getPlayers().stream())
        .toList()
        .get(index);
  }

  public ObjectNode getObject(String id) {
    return objects.get(id);
  }

  public ArrayNode getInventory(String id) {
    return objects.get(id).withArrayProperty("inventory");
  }

  /** Adds {@code amount} to a number in the object's state or balances, and returns the sum. */
  public long addToField(String id, String section, String field, long amount) {
    ObjectNode fields = objects.get(id).withObjectProperty(section);
    return fields.put(field, fields.path(field).longValue() + amount).get(field).longValue();
  }

  @Override
  public void readObjects(List<String> ids, BiConsumer<String, JsonNode> consumer) {
    ids.forEach(id -> consumer.accept(id, objects.get(id)));
  }

  public void exchangeMessages() {
    runs.forEach(run -> run.flushMessages(false));
  }

  /** Runs the final check. The result includes what the partitions' messages have shown so far. */
  public List<String> findViolations(int expectedTickCount) {
    var found = new Violations();
    var after = WorldSnapshot.readObjects(workload.listTickingObjects(), this);
    for (int index = 0; index < runs.size(); index++) {
      runs.get(index)
          .verifyPlayers(after.selectPartition(workload, new Partition(index, runs.size())), found);
      runs.get(index).flushMessages(true);
    }
    Effects effects = Effects.createEmpty();
    runs.forEach(run -> effects.addEffects(run.getEffects()));
    var verifier = new SnapshotVerifier(before, after, found);
    verifier.verifyTicks(expectedTickCount, expectedTickCount);
    verifier.verifyMigrations(workload.getMigratedType(), 0);
    verifier.verifyAssets(workload.getItemCount(), effects.movedItems(), this);
    workload.verifyEffects(before, after, effects, found);
    violations.getExamples().forEach(found::add);
    return found.getExamples();
  }
}
