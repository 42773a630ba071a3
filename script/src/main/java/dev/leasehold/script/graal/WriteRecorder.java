package dev.leasehold.script.graal;

import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.Transaction;
import dev.leasehold.script.state.WriteListener;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sums the state changes of some intervals of a step. It does not affect the step's delta. */
public final class WriteRecorder implements WriteListener {
  /** An entry or an element or, if {@code key} is null, a whole array or byte array. */
  public record Location(Node node, @Nullable String key) {
    /** Returns an array's length, or an entry's value, which is null if the entry is absent. */
    public @Nullable Object readValue() {
      return switch (node) {
        case ObjectNode object when key != null -> object.get(key);
        case SortedMapNode map when key != null -> map.get(key);
        case ArrayNode array when key != null -> {
          int index = Integer.parseInt(key);
          yield index < array.size() ? array.get(index) : null;
        }
        case ArrayNode array -> array.size();
        default -> null;
      };
    }
  }

  /** What the intervals did to one location. */
  public static final class Write {
    public @Nullable Object originalValue;
    public @Nullable Object value;

    /** The growth of a number, or of an array's length. Any other value counts as 0. */
    public double increment;

    /** The values that were written to an array or byte array. */
    public final List<Object> elements = new ArrayList<>(0);
  }

  /** Further writes of elements count as opaque writes of their array, which is much cheaper. */
  public static final int MAX_ELEMENT_WRITE_COUNT = 10_000;

  public final Map<Location, Write> writes = new LinkedHashMap<>();

  /** The replaced numbers of each array. {@link #writes} includes them as writes of the array. */
  public final Map<Node, Map<Location, Write>> elementWrites = new LinkedHashMap<>();

  private int elementWriteCount;
  private final ViewTable views;
  private final Transaction transaction;

  /** Of the locations that the open interval has written. */
  private final Map<Location, @Nullable Object> startValues = new LinkedHashMap<>();

  private Map<Location, @Nullable Object> startKeyChanges = new LinkedHashMap<>();

  /** The listener that the open interval has replaced. */
  private @Nullable WriteListener nextListener;

  public WriteRecorder(ViewTable views, Transaction transaction) {
    this.views = views;
    this.transaction = transaction;
  }

  public void beginInterval() {
    startKeyChanges = views.listKeyChanges();
    nextListener = transaction.listener;
    transaction.listener = this;
  }

  @Override
  public void onWrite(Node node, @Nullable String key, @Nullable Object value) {
    if (nextListener != null) {
      nextListener.onWrite(node, key, value);
    }
    Location location = new Location(node, key);
    saveStartValue(location);
    if (key == null && value != null) {
      getWrite(location).elements.add(value);
    }
  }

  @Override
  public void onNumberWrite(ArrayNode array, int index) {
    if (nextListener != null) {
      nextListener.onNumberWrite(array, index);
    }
    if (elementWriteCount < MAX_ELEMENT_WRITE_COUNT) {
      elementWriteCount++;
      saveStartValue(new Location(array, Integer.toString(index)));
    }
  }

  public void endInterval() {
    Map<Location, @Nullable Object> keyChanges = views.listKeyChanges();
    transaction.listener = nextListener;
    for (var changes : List.of(startKeyChanges, keyChanges)) {
      for (Location location : changes.keySet()) {
        if (!Objects.equals(
            readValue(location, startKeyChanges), readValue(location, keyChanges))) {
          saveStartValue(location);
        }
      }
    }
    startValues.forEach(
        (location, startValue) -> {
          Write write = getWrite(location);
          write.value = readValue(location, keyChanges);
          write.increment += toNumber(write.value) - toNumber(startValue);
        });
    startValues.clear();
  }

  /**
   * Returns the current value of each location that the step has written, in an interval or not.
   */
  public Map<Location, @Nullable Object> listFinalValues() {
    Map<Location, @Nullable Object> values = views.listKeyChanges();
    transaction.forEachWrittenKey(
        (node, key) -> {
          Location location = new Location(node, key);
          values.put(location, readValue(location, values));
        });
    return values;
  }

  private void saveStartValue(Location location) {
    if (!startValues.containsKey(location)) {
      startValues.put(location, readValue(location, startKeyChanges));
    }
  }

  private Write getWrite(Location location) {
    Map<Location, Write> writesByLocation =
        location.node() instanceof ArrayNode && location.key() != null
            ? elementWrites.computeIfAbsent(location.node(), _ -> new LinkedHashMap<>())
            : writes;
    Write write = writesByLocation.get(location);
    if (write == null) {
      write = new Write();
      write.originalValue = startValues.get(location);
      writesByLocation.put(location, write);
    }
    return write;
  }

  private static @Nullable Object readValue(
      Location location, Map<Location, @Nullable Object> keyChanges) {
    return keyChanges.containsKey(location) ? keyChanges.get(location) : location.readValue();
  }

  private static double toNumber(@Nullable Object value) {
    return value instanceof Number number ? number.doubleValue() : 0;
  }
}
