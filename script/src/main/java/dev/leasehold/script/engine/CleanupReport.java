package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.replay.ChangeSummary;
import dev.leasehold.script.replay.ChangeSummary.Target;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.StateTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the contents of a step's {@code ambiguous_cleanup} dead letter. */
final class CleanupReport {
  private static final int MAX_FINDING_COUNT = 32;
  private static final int MAX_FINDING_LENGTH = 1024;
  private static final int MAX_CHANGE_COUNT = 1000;

  /** What became of a cleanup's change. */
  enum Outcome {
    WITHHELD("withheld"),
    /** Withheld together with the change that it reverses. It is not reported by default. */
    MATCHED("withheld with the undone changes that they reverse"),
    SAVED("saved"),
    UNDONE("undone");

    private final String text;

    Outcome(String text) {
      this.text = text;
    }
  }

  private final Step step;
  private final StateTree tree;
  private boolean includesMatchedChanges;
  private boolean hasInventedResponse;
  private final Map<Outcome, List<Supplier<String>>> findings = new EnumMap<>(Outcome.class);

  /** Each gives a change for {@link WithheldChanges}, or null if a retry cannot apply it. */
  private final Map<Outcome, List<Supplier<@Nullable String>>> changes =
      new EnumMap<>(Outcome.class);

  /** The signed amounts of the withheld changes. */
  private final List<Double> withheldAmounts = new ArrayList<>();

  private final Set<Double> withheldMessageNumbers = new HashSet<>();

  /** Null until it is needed, because it takes time linear in the size of the state. */
  private @Nullable Map<Long, Node> nodesById;

  CleanupReport(Step step, StateTree tree) {
    this.step = step;
    this.tree = tree;
  }

  boolean hasFinding(Outcome outcome) {
    return findings.containsKey(outcome) || (outcome == Outcome.WITHHELD && includesMatchedChanges);
  }

  void addFinding(Outcome outcome, String text) {
    addLazyFinding(outcome, () -> text);
  }

  /**
   * Finding a path takes linear time, and requires that the step's transaction has ended or is
   * prepared.
   */
  private void addLazyFinding(Outcome outcome, Supplier<String> supplier) {
    List<Supplier<String>> texts = findings.computeIfAbsent(outcome, _ -> new ArrayList<>());
    if (texts.size() < MAX_FINDING_COUNT) {
      texts.add(supplier);
    }
  }

  private void addChange(Outcome outcome, Supplier<@Nullable String> encoder) {
    changes.computeIfAbsent(outcome, _ -> new ArrayList<>()).add(encoder);
  }

  private void recordAmount(Outcome outcome, double amount) {
    if (outcome == Outcome.WITHHELD || outcome == Outcome.MATCHED) {
      withheldAmounts.add(amount);
    }
  }

  void addBalanceChange(Outcome outcome, String currency, long difference) {
    recordAmount(outcome, (double) difference);
    addFinding(
        outcome,
        CleanupRecorder.nameBalanceChange(currency, difference) + " " + Math.abs(difference));
    addChange(
        outcome,
        () ->
            WithheldChanges.encodeCall(
                difference < 0 ? "balances.burn" : "balances.mint",
                currency,
                Math.abs(difference)));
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

  void addUndoneAssignment(Target target) {
    addLazyFinding(
        Outcome.UNDONE, () -> "a write of " + formatPath(findNode(target.nodeId()), target.key()));
  }

  void addIncrement(Outcome outcome, Location location, double increment) {
    recordAmount(outcome, increment);
    addWrite(outcome, location, " += " + Numbers.boxNumber(increment));
    addChange(
        outcome,
        () -> {
          // The script may have assigned the number, so the sum is right only for this value.
          String previous = encodeProperty("previous", location.readValue());
          return previous == null || !Double.isFinite(increment)
              ? null
              : WithheldChanges.encodeWrite(
                  location, ",\"add\":" + Numbers.boxNumber(increment) + previous);
        });
  }

  /** {@code elements} are the values that were written to the array of {@code location}. */
  void addArrayChange(Outcome outcome, Location location, double growth, List<Object> elements) {
    recordAmount(outcome, growth);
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
    boolean isAppended =
        growth == elements.size()
            && location.node() instanceof ArrayNode array
            && array.size() >= elements.size()
            && IntStream.range(0, elements.size())
                .allMatch(
                    index ->
                        elements
                            .get(index)
                            .equals(array.get(array.size() - elements.size() + index)));
    String json =
        isAppended
            ? encodeValue(
                step.release.realm.createArray(
                    elements.stream().map(step.continuation.views::toScriptValue).toArray()))
            : null;
    addChange(
        outcome,
        () -> json == null ? null : WithheldChanges.encodeWrite(location, ",\"push\":" + json));
  }

  /** Requires that {@code location} holds the assigned value. */
  void addAssignment(Outcome outcome, Location location, @Nullable Object previous) {
    if (location.key() == null) {
      addLazyFinding(
          outcome, () -> "the contents of " + location.node().findPath().replaceFirst("^\\.", ""));
      return;
    }
    Object value = location.readValue();
    addWrite(
        outcome,
        location,
        " = "
            + describeValue(value)
            + (previous == null ? "" : " instead of " + describeValue(previous)));
    String valueJson = encodeProperty("value", value);
    String previousJson = encodeProperty("previous", previous);
    addChange(
        outcome,
        () ->
            valueJson == null || previousJson == null
                ? null
                : WithheldChanges.encodeWrite(location, valueJson + previousJson));
  }

  /** Returns an empty text if {@code value} is absent, and null if JSON cannot hold it. */
  private @Nullable String encodeProperty(String name, @Nullable Object value) {
    if (Values.UNDEFINED.equals(step.continuation.views.toScriptValue(value))) {
      return "";
    }
    String json = encodeValue(value);
    return json == null ? null : ",\"" + name + "\":" + json;
  }

  private void addWrite(Outcome outcome, Location location, String operation) {
    addLazyFinding(outcome, () -> formatPath(location.node(), location.key()) + operation);
  }

  void addEffect(Outcome outcome, int effectIndex) {
    EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
    addFinding(outcome, effect.target() + " " + effect.arguments());
    addChange(outcome, effect::encodeChange);
    ChangeSummary.Message message = effect.toMessage(ChangeSummary.Origin.CLEANUP);
    if (message != null && outcome == Outcome.WITHHELD) {
      withheldMessageNumbers.addAll(CompensationFilter.listNumbers(message));
    }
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
    includesMatchedChanges = hasFinding(Outcome.MATCHED);
  }

  /** Follows the withholding of an operation whose response the cleanup awaits. */
  void recordInventedResponse() {
    hasInventedResponse = true;
  }

  /** Returns null if there is nothing to report. */
  @Nullable Failure toFailure() {
    StringJoiner message = new StringJoiner(". ");
    findings.forEach(
        (outcome, texts) -> {
          if (outcome != Outcome.MATCHED || includesMatchedChanges) {
            message.add(
                "Check these changes, which were "
                    + outcome.text
                    + ": "
                    + texts.stream()
                        .map(Supplier::get)
                        .map(text -> text.substring(0, Math.min(text.length(), MAX_FINDING_LENGTH)))
                        .collect(Collectors.joining("; "))
                    + (texts.size() == MAX_FINDING_COUNT ? "; ..." : ""));
          }
        });
    return message.length() == 0
        ? null
        : createFailure(message.toString(), encodeWithheldChanges());
  }

  /** Returns null unless there are withheld changes, and a retry can apply them all. */
  private byte @Nullable [] encodeWithheldChanges() {
    List<String> texts = new ArrayList<>();
    long length = 0;
    List<Supplier<@Nullable String>> encoders = changes.getOrDefault(Outcome.WITHHELD, List.of());
    // A withheld change of any target may compensate for a payment that was never saved.
    CompensationFilter filter = step.hostAccess.compensationFilter;
    if (filter == null
        ? !(step.input instanceof StepInput.Cancel)
        : filter.compensations.mayReverseUndoneChange(withheldAmounts, withheldMessageNumbers)) {
      return null;
    }
    // The other changes may depend on the response, or on the call's success.
    if (hasInventedResponse && encoders.size() > 1) {
      return null;
    }
    for (Supplier<@Nullable String> encoder : encoders) {
      String text = encoder.get();
      length += text == null ? 0 : text.getBytes(UTF_8).length;
      if (text == null || length > Failures.MAX_DETAILS_BYTES || texts.size() == MAX_CHANGE_COUNT) {
        return null;
      }
      texts.add(text);
    }
    return texts.isEmpty()
        ? null
        : WithheldChanges.encodeChanges(step.instance.getStateVersion(), texts).getBytes(UTF_8);
  }

  Failure createFailure(String consequence, byte @Nullable [] details) {
    return new Failure(
        ErrorCode.SCRIPT_ERROR,
        StepResult.AMBIGUOUS_CLEANUP_PREFIX + consequence + step.describeLocation(),
        StepResult.AMBIGUOUS_CLEANUP_REASON,
        details);
  }
}
