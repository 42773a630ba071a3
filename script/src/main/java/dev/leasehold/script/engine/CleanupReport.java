package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.replay.ChangeSummary.Target;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.StateTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the text of a step's {@code ambiguous_cleanup} dead letter. */
final class CleanupReport {
  private static final int MAX_FINDING_COUNT = 32;
  private static final int MAX_FINDING_LENGTH = 1024;

  /** What became of a cleanup's change. */
  enum Outcome {
    WITHHELD("withheld"),
    /** Withheld together with the change that it reverses. It is not reported by default. */
    MATCHED(""),
    SAVED("saved"),
    UNDONE("undone");

    private final String text;

    Outcome(String text) {
      this.text = text;
    }
  }

  private final Step step;
  private final StateTree tree;
  private final Map<Outcome, List<String>> findings = new EnumMap<>(Outcome.class);

  /** Null until it is needed, because it takes time linear in the size of the state. */
  private @Nullable Map<Long, Node> nodesById;

  CleanupReport(Step step, StateTree tree) {
    this.step = step;
    this.tree = tree;
  }

  boolean hasFinding(Outcome outcome) {
    return findings.containsKey(outcome);
  }

  void addFinding(Outcome outcome, String text) {
    addLazyFinding(outcome, () -> text);
  }

  /** Finding a path takes linear time. */
  private void addLazyFinding(Outcome outcome, Supplier<String> supplier) {
    List<String> texts = findings.computeIfAbsent(outcome, _ -> new ArrayList<>());
    if (texts.size() < MAX_FINDING_COUNT) {
      String text = supplier.get();
      texts.add(text.substring(0, Math.min(text.length(), MAX_FINDING_LENGTH)));
    }
  }

  void addBalanceChange(Outcome outcome, String currency, long difference) {
    addFinding(
        outcome,
        CleanupRecorder.nameBalanceChange(currency, difference) + " " + Math.abs(difference));
  }

  void addTarget(Outcome outcome, Target target, double difference) {
    if (target.isBalance()) {
      addBalanceChange(outcome, requireNonNull(target.key()), (long) difference);
    } else {
      addLazyFinding(
          outcome,
          () ->
              formatPath(findNode(target.nodeId()), target.key())
                  + " += "
                  + Numbers.boxNumber(difference));
    }
  }

  void addIncrement(Outcome outcome, Location location, double increment) {
    addWrite(outcome, location, " += " + Numbers.boxNumber(increment));
  }

  /** {@code elements} are the values that were written to the array of {@code location}. */
  void addArrayChange(Outcome outcome, Location location, double growth, List<Object> elements) {
    addWrite(
        outcome,
        location,
        " += "
            + Numbers.boxNumber(growth)
            + (elements.isEmpty()
                ? ""
                : " "
                    + elements.stream()
                        .limit(MAX_FINDING_COUNT)
                        .map(this::describeValue)
                        .toList()));
  }

  /** Requires that {@code location} holds the assigned value. */
  void addAssignment(Outcome outcome, Location location, @Nullable Object previous) {
    addWrite(
        outcome,
        location,
        " = "
            + describeValue(location.readValue())
            + (previous == null ? "" : " instead of " + describeValue(previous)));
  }

  private void addWrite(Outcome outcome, Location location, String operation) {
    addLazyFinding(outcome, () -> formatPath(location.node(), location.key()) + operation);
  }

  void addEffect(Outcome outcome, int effectIndex) {
    EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
    addFinding(outcome, effect.target() + " " + effect.arguments());
  }

  private static String formatPath(@Nullable Node node, @Nullable String key) {
    return (node == null ? "(removed from state)" : node.findPath().replaceFirst("^\\.", ""))
        + (key == null ? ".length" : InvalidValueException.formatEntry(key, 0));
  }

  private String describeValue(@Nullable Object value) {
    String json = encodeValue(value);
    return json != null ? json : Values.describe(step.continuation.views.toScriptValue(value));
  }

  /** Returns null if {@code value} is absent or too large, or if JSON cannot hold it. */
  private @Nullable String encodeValue(@Nullable Object value) {
    Object scriptValue = step.continuation.views.toScriptValue(value);
    try {
      return Values.UNDEFINED.equals(scriptValue)
          ? null
          : new String(step.stringify("value", scriptValue, Failures.MAX_DETAILS_BYTES), UTF_8);
    } catch (RuntimeException _) {
      return null;
    }
  }

  /** Returns null if the state has no saved container with the ID {@code nodeId}. */
  @Nullable Node findNode(long nodeId) {
    if (nodesById == null) {
      nodesById = new HashMap<>();
      Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());
      ArrayDeque<Node> queue = new ArrayDeque<>();
      if (tree.getState() instanceof Node root) {
        queue.add(root);
      }
      for (Node node = queue.poll(); node != null; node = queue.poll()) {
        if (node.isSaved()) {
          nodesById.put(node.getId(), node);
        }
        node.visitEntries(
            (_, _, value) -> {
              if (value instanceof Node child && visited.add(child)) {
                queue.add(child);
              }
              return value;
            });
      }
    }
    return nodesById.get(nodeId);
  }

  void includeMatchedChanges() {
    List<String> matched = findings.remove(Outcome.MATCHED);
    if (matched != null) {
      matched.forEach(text -> addFinding(Outcome.WITHHELD, text));
    }
  }

  /** Returns null if there is nothing to report. */
  @Nullable Failure toFailure() {
    StringJoiner text = new StringJoiner(". ");
    findings.forEach(
        (outcome, texts) -> {
          if (outcome != Outcome.MATCHED) {
            text.add(
                "Check these changes, which were "
                    + outcome.text
                    + ": "
                    + String.join("; ", texts)
                    + (texts.size() == MAX_FINDING_COUNT ? "; ..." : ""));
          }
        });
    return text.length() == 0 ? null : createFailure(text.toString());
  }

  Failure createFailure(String consequence) {
    return new Failure(
        ErrorCode.SCRIPT_ERROR,
        "A handler failed, and its catch or finally may not match what took effect. "
            + consequence
            + step.describeLocation(),
        StepResult.AMBIGUOUS_CLEANUP_REASON,
        null);
  }
}
