package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The part of an object's state that is never logged. It is always a plain object. */
public final class VolatileState {
  /** A handoff sends it in one message. */
  public static final int MAX_BYTES = 16 << 20;

  /** Stands in {@link #readValue} for an object whose properties are read one by one. */
  public static final String LARGE_OBJECT = "?";

  private static final int MAX_SMALL_OBJECT_BYTES = 1 << 10;

  private final StateTree tree = StateTree.createVolatile();
  private long version;

  public VolatileState() {
    setJson("{}".getBytes(UTF_8));
  }

  public StateTree getTree() {
    return tree;
  }

  /** Returns a number that rises with each change. */
  public long getVersion() {
    return version;
  }

  public void countChange() {
    version++;
  }

  /** Returns UTF-8 JSON, or throws an {@link InvalidValueException} above {@code maxBytes}. */
  public byte[] toJson(int maxBytes) {
    return StateJsonWriter.toJson(tree.getState(), maxBytes);
  }

  /** Replaces the state with a result of {@link #toJson}. */
  public void setJson(byte[] json) {
    Transaction transaction = new Transaction(tree);
    tree.setState(transaction, StateJsonReader.parse(json));
    transaction.prepare(UnaryOperator.identity());
    transaction.commit();
    countChange();
  }

  /**
   * Returns the JSON text of the value that the keys of {@code path} lead to, or null if there is
   * none. Unless {@code isComplete}, a large object gives {@link #LARGE_OBJECT}.
   */
  public @Nullable String readValue(List<String> path, boolean isComplete) {
    Object value = tree.getState();
    for (String key : path) {
      value = value instanceof ObjectNode object ? object.get(key) : null;
    }
    if (value == null || value == Constant.UNDEFINED) {
      return null;
    }
    return !isComplete
            && value instanceof ObjectNode object
            && object.hasPrototype
            && object.byteSize % Node.HEAP_WORD > MAX_SMALL_OBJECT_BYTES
        ? LARGE_OBJECT
        : new String(StateJsonWriter.toJson(value), UTF_8);
  }
}
