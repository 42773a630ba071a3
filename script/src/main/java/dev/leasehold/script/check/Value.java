package dev.leasehold.script.check;

import com.oracle.js.parser.ir.FunctionNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@link FlowAnalysis} knows about a script value. */
sealed interface Value {
  enum Known implements Value {
    UNKNOWN,
    CONTEXT,
    BALANCES,
    /** A part of {@code ctx.state}. */
    STATE,
    /** A local container whose entries are parts of the state. */
    STATE_COPY,
    REFUSE,
    DEFINE_OBJECT
  }

  record Closure(FunctionNode function, Variables outer) implements Value {}

  /** An object literal, or the exports of a module. */
  record Properties(Map<String, Value> values) implements Value {}

  /**
   * The promise of an operation, or of code that the analysis has followed.
   *
   * @param end the flow when it is fulfilled, or null if it never is
   * @param hasWait whether that can be in a later turn
   */
  record Promise(FlowAnalysis.@Nullable Flow end, boolean hasWait, Value result) implements Value {
    static final Promise OPERATION = new Promise(FlowAnalysis.Flow.AFTER_WAIT, true, Known.UNKNOWN);
  }

  /** Returns a value that may be either. A part of the state counts before anything else. */
  static Value joinValues(Value first, Value second) {
    return first == Known.UNKNOWN || second == Known.STATE ? second : first;
  }

  /** Returns the property {@code name}, or any entry if that is null. */
  default Value getMember(@Nullable String name) {
    if (this instanceof Properties properties) {
      return name == null ? Known.UNKNOWN : properties.values.getOrDefault(name, Known.UNKNOWN);
    } else if (this == Known.CONTEXT && "state".equals(name)) {
      return Known.STATE;
    } else if (this == Known.CONTEXT && "balances".equals(name)) {
      return Known.BALANCES;
    }
    return holdsState() ? Known.STATE : Known.UNKNOWN;
  }

  default boolean holdsState() {
    return this == Known.STATE || this == Known.STATE_COPY;
  }

  /** The variables of one module, block or call. */
  final class Variables {
    final String path;
    private final @Nullable Variables outer;
    private final Map<String, Value> values = new HashMap<>();

    Variables(String path, @Nullable Variables outer) {
      this.path = path;
      this.outer = outer;
    }

    void declareVariable(String name, Value value) {
      values.put(name, value);
    }

    /** Declares a variable that no scope has, such as that of a {@code for...of} loop. */
    void assignVariable(String name, Value value) {
      Variables owner = this;
      while (owner != null && !owner.values.containsKey(name)) {
        owner = owner.outer;
      }
      (owner == null ? this : owner).values.merge(name, value, Value::joinValues);
    }

    Value getValue(String name) {
      Value value = values.get(name);
      if (value != null) {
        return value;
      }
      return outer == null ? Known.UNKNOWN : outer.getValue(name);
    }
  }
}
