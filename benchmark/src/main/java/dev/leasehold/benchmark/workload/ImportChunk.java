package dev.leasehold.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Collects generated objects, and pads their state to JSON with median 1.5 KB and p99 32 KB. */
public final class ImportChunk {
  /** Adds about {@code byteCount} bytes of JSON to {@code state}. The count may be negative. */
  public interface Padding {
    void padState(ObjectNode state, int byteCount, RandomGenerator random);
  }

  public static final long STARTING_GOLD = 1_000_000_000;

  /** Points of the size distribution, between which it is interpolated geometrically. */
  private static final double[] QUANTILES = {0, 0.25, 0.5, 0.9, 0.98, 0.99, 1};

  private static final double[] SIZES = {200, 600, 1500, 3000, 8000, 32_000, 48_000};

  private final RandomGenerator random;
  private final Padding padding;
  private final List<ObjectNode> lines = new ArrayList<>();

  public ImportChunk(RandomGenerator random, Padding padding) {
    this.random = random;
    this.padding = padding;
  }

  /** Returns a state in which each of {@code names} is 0. */
  public static ObjectNode createCounters(String... names) {
    ObjectNode state = JsonNodeFactory.instance.objectNode();
    for (String name : names) {
      state.put(name, 0);
    }
    return state;
  }

  /** Returns the object's line, to which the caller may add fields. So do the other methods. */
  public ObjectNode addTickingObject(String id, ObjectNode state) {
    // Ages differ so that actions taken at every nth tick are spread over time.
    int age = random.nextInt(1000);
    return addObject(id, state.put("age", age)).put("ticking", true).put("tickNumber", age);
  }

  public ObjectNode addObject(String id, ObjectNode state) {
    // A probe that added its field would change the state's shape, and deoptimize the scripts.
    state.put("probeCount", 0);
    padding.padState(state, drawSize() - state.toString().length(), random);
    return addUnpaddedObject(id, state);
  }

  public ObjectNode addUnpaddedObject(String id, ObjectNode state) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", id)
            .put("stateVersion", 1)
            .set("state", state);
    lines.add(line);
    return line;
  }

  public byte[] encodeLines() {
    var output = new ByteArrayOutputStream();
    for (ObjectNode line : lines) {
      output.writeBytes(line.toString().getBytes(UTF_8));
      output.write('\n');
    }
    return output.toByteArray();
  }

  private int drawSize() {
    double quantile = random.nextDouble();
    int upper = 1;
    while (QUANTILES[upper] < quantile) {
      upper++;
    }
    double fraction = (quantile - QUANTILES[upper - 1]) / (QUANTILES[upper] - QUANTILES[upper - 1]);
    return (int) (SIZES[upper - 1] * Math.pow(SIZES[upper] / SIZES[upper - 1], fraction));
  }
}
