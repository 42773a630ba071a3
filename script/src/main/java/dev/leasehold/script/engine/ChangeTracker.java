package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.replay.ChangeSummary;
import dev.leasehold.script.replay.ChangeSummary.Amount;
import dev.leasehold.script.replay.ChangeSummary.Conflict;
import dev.leasehold.script.replay.ChangeSummary.Message;
import dev.leasehold.script.replay.ChangeSummary.Origin;
import dev.leasehold.script.replay.ChangeSummary.Target;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.StateTree;
import dev.leasehold.script.state.WriteListener;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sums what a step adds to and takes from each number, array and balance, by {@link Origin}. A copy
 * that replaces a container, as in {@code ctx.state = {...ctx.state}}, counts as that container.
 */
@SuppressWarnings("ReferenceEquality") // Nodes have identity.
final class ChangeTracker implements WriteListener {
  /** Bounds the memory of the step and the size of the log entry. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  private static final int MAX_SUMMARY_LENGTH = 4 << 20;
  private static final int MAX_VALUE_COUNT = 16;

  /** Keeps the cost of {@link #collectKeyChanges} in one step from being quadratic. */
  private static final int MAX_SCANNED_VIEW_COUNT = 2_000_000;

  /** The increases or the decreases of one {@link Entry}. See {@link Amount}. */
  static final class Sums {
    private static final Sums NONE = new Sums();

    double ordinary;
    double resumed;
    double cleanup;

    /** The part of {@link #cleanup} from {@link Origin#FILTERED_CLEANUP}. */
    double filtered;

    double reversed;
    double recovery;

    double getTotal() {
      return ordinary + cleanup + recovery;
    }
  }

  /** What the step did to one target. */
  static final class Entry {
    final Target target;

    /** In the latest copy of the container; null for a balance. */
    @Nullable Location location;

    @Nullable Object value;
    List<Double> cleanupValues = List.of();
    int ordinaryWriteCount;

    /** The origin of the latest write of any kind, or null. */
    @Nullable Origin latestOrigin;

    /** Whether the sums may not describe a write, as for a text or an array's contents. */
    private boolean hasOpaqueWrite;

    private @Nullable Integer valueHash;
    private @Nullable Integer stepValueHash;

    /** The value that the latest sequence of writes by cleanups has replaced, or null. */
    @Nullable Object valueBeforeCleanup;

    boolean hasCleanupWrite;

    /** Whether {@link Origin#RESUMED_CLEANUP} has assigned another value that is no amount. */
    private boolean hasResumedAssignment;

    /** Whether a write was outside the blocks of {@link #setUnconditional}. */
    boolean hasConditionalWrite;

    /** See {@link Amount#isNet}. */
    private boolean isNet;

    /** The origin of the latest write if that was not an amount, or null. */
    @Nullable Origin otherWriteOrigin;

    private Sums increases = Sums.NONE;
    private Sums decreases = Sums.NONE;

    private Entry(Target target) {
      this.target = target;
    }

    /** Returns whether {@link #value} is absent, null or false. */
    boolean isCleared() {
      return value == null || value.equals(false) || normalizeValue(value) == Constant.NULL;
    }

    Sums getSums(boolean isIncrease) {
      return isIncrease ? increases : decreases;
    }

    void discardAmounts() {
      increases = Sums.NONE;
      decreases = Sums.NONE;
      cleanupValues = List.of();
    }

    private void addDifference(Origin origin, double difference) {
      if (difference > 0 && increases == Sums.NONE) {
        increases = new Sums();
      } else if (difference < 0 && decreases == Sums.NONE) {
        decreases = new Sums();
      } else if (difference == 0) {
        return;
      }
      Sums sums = getSums(difference > 0);
      double amount = Math.abs(difference);
      if (origin.isCleanup()) {
        sums.cleanup += amount;
        sums.filtered += origin == Origin.FILTERED_CLEANUP ? amount : 0;
        sums.reversed = Math.min(sums.reversed + amount, getSums(difference < 0).ordinary);
      } else if (origin == Origin.RECOVERY) {
        sums.recovery += amount;
      } else {
        sums.ordinary += amount;
        sums.resumed += origin == Origin.RESUMED_CLEANUP ? amount : 0;
      }
    }
  }

  /** {@code operationIndex} is the index that an operation has if the effect begins one. */
  record Effect(int index, int operationIndex, Origin origin) {}

  /** Without mints and burns. */
  final List<Effect> effects = new ArrayList<>(0);

  private final Step step;

  /** By currency, or by location in the original container. */
  private final Map<Object, Entry> entries = new LinkedHashMap<>(4);

  /** Both are empty unless the step has replaced a container with a copy. */
  private Map<Node, Node> originalsByCopy = Map.of();

  private Map<Node, Node> latestCopies = Map.of();
  private Set<Location> changedKeys = Set.of();
  private Origin origin = Origin.ORDINARY;

  /** The entry of the latest write, whose new value has not been read yet. */
  private @Nullable Entry pendingEntry;

  private int elementWriteCount;

  /** Whether {@link #onNumberWrite} has recorded the write that is reported next. */
  private boolean isElementWrite;

  private long scannedViewCount;
  private boolean hasRunCleanup;
  private boolean isUnconditional;
  private boolean isTruncated;
  private boolean isStopped;

  ChangeTracker(Step step) {
    this.step = step;
  }

  Origin getOrigin() {
    return origin;
  }

  boolean hasRunCleanup() {
    return hasRunCleanup;
  }

  Collection<Entry> listEntries() {
    return entries.values();
  }

  /** Returns whether each tracked write of {@code array} has replaced a number with a number. */
  boolean hasOnlyNumberWrites(Node array) {
    return entries.size() < MAX_ENTRY_COUNT && !entries.containsKey(new Location(array, null));
  }

  /** Takes the keys that the step has already added or deleted as the initial state. */
  void recordInitialKeys() {
    Map<Location, @Nullable Object> changes = step.continuation.views.peekKeyChanges();
    changedKeys = changes.keySet();
    changes.forEach(
        (location, value) -> {
          Entry entry = findEntry(location, location);
          if (entry != null) {
            entry.value = value;
          }
        });
  }

  void setOrigin(Origin newOrigin) {
    if (newOrigin != origin && !isStopped) {
      collectWrites();
      origin = newOrigin;
      hasRunCleanup = true;
    }
  }

  /** {@code isInUnconditionalBlock} is {@code Cleanup.isUnconditional} of the running code. */
  void setUnconditional(boolean isInUnconditionalBlock) {
    if (isInUnconditionalBlock != isUnconditional && !isStopped) {
      collectWrites();
      isUnconditional = isInUnconditionalBlock;
    }
  }

  /** Brings the entries up to date. */
  void collectWrites() {
    if (scannedViewCount > MAX_SCANNED_VIEW_COUNT) {
      isTruncated = true;
      readPendingWrite();
    } else {
      collectKeyChanges();
    }
  }

  /** Follows the step's script code, and precedes the flush of its views. */
  void stopTracking() {
    if (!isStopped) {
      collectKeyChanges();
      isStopped = true;
    }
  }

  /** Like {@link #stopTracking}, but may omit added keys, and cannot fail. */
  void abandonTracking() {
    readPendingWrite();
    isStopped = true;
  }

  void recordEffect(int index) {
    if (!isStopped) {
      effects.add(new Effect(index, step.continuation.operations.size(), origin));
    }
  }

  void recordBalanceChange(String currency, long difference) {
    if (!isStopped) {
      entries
          .computeIfAbsent(currency, _ -> new Entry(new Target(Target.LEDGER_ID, currency)))
          .addDifference(origin, (double) difference);
    }
  }

  @Override
  public void onWrite(Node node, @Nullable String key, @Nullable Object value) {
    if (isElementWrite) {
      isElementWrite = false;
    } else if (!isStopped) {
      readPendingWrite();
      Location location = new Location(node, key);
      pendingEntry = findEntry(location, location);

      if (pendingEntry != null && key == null && mayHoldAmount(value)) {
        pendingEntry.hasOpaqueWrite = true;
        pendingEntry.otherWriteOrigin = origin;
      }
    }
  }

  @Override
  public void onNumberWrite(ArrayNode array, int index) {
    if (elementWriteCount < WriteRecorder.MAX_ELEMENT_WRITE_COUNT) {
      elementWriteCount++;
      onWrite(array, Integer.toString(index), null);
      isElementWrite = true;
    }
  }

  /** Texts in an array are names or log lines, for which its length says enough. */
  private static boolean mayHoldAmount(@Nullable Object element) {
    return element != null && !(normalizeValue(element) instanceof String);
  }

  private static boolean isSameValue(@Nullable Object first, @Nullable Object second) {
    return first == second
        || (first != null
            && second != null
            && normalizeValue(first).equals(normalizeValue(second)));
  }

  /** An entry holds a script's primitive until its transaction is prepared. */
  private static Object normalizeValue(Object value) {
    if (value instanceof Number number) {
      return number.doubleValue();
    }
    return value instanceof Constant || Values.isAbsent(value)
        ? Constant.NULL
        : Objects.requireNonNullElse(Values.asString(value), value);
  }

  private void readPendingWrite() {
    Entry entry = pendingEntry;
    if (entry != null) {
      pendingEntry = null;
      recordWrite(entry, requireNonNull(entry.location).readValue(), 0);
    }
  }

  /** A key that is added to a small object, or deleted from it, reaches no listener. */
  private void collectKeyChanges() {
    Map<Location, @Nullable Object> changes = step.continuation.views.peekKeyChanges();
    scannedViewCount += step.continuation.views.size() + changes.size();
    readPendingWrite();
    Set<Location> earlierKeys = changedKeys;
    changedKeys = changes.keySet();
    for (Set<Location> locations : List.of(earlierKeys, changedKeys)) {
      for (Location location : locations) {
        Object value = changes.containsKey(location) ? changes.get(location) : location.readValue();
        Entry entry = findEntry(location, location);
        if (entry != null && !isSameValue(entry.value, value)) {
          recordWrite(entry, value, 0);
          entry.isNet |= isOrdinary(origin);
        }
      }
    }
  }

  /**
   * Returns null if a copy has replaced the container of {@code location}. A new entry takes its
   * value from {@code source}.
   */
  private @Nullable Entry findEntry(Location location, Location source) {
    Node node = location.node();
    Node original = originalsByCopy.getOrDefault(node, node);
    if (latestCopies.getOrDefault(original, node) != node) {
      return null;
    }
    Location key = original == node ? location : new Location(original, location.key());
    Entry entry = entries.get(key);
    if (entry == null) {
      if (entries.size() >= MAX_ENTRY_COUNT) {
        isTruncated = true;
        return null;
      }
      entry = new Entry(new Target(original.getId(), location.key()));
      entry.value = source.readValue();
      entries.put(key, entry);
    }
    entry.location = location;
    return entry;
  }

  private void recordWrite(Entry entry, @Nullable Object value, int depth) {
    Object previous = entry.value;
    entry.value = value;
    if (!origin.isCleanup()) {
      entry.valueBeforeCleanup = null;
    } else if (entry.latestOrigin == null || !entry.latestOrigin.isCleanup()) {
      entry.valueBeforeCleanup = previous;
    }
    entry.latestOrigin = origin;
    entry.hasConditionalWrite |= !isUnconditional;
    if (previous instanceof Node replaced
        && value instanceof Node copy
        && (copy == replaced || recordCopy(replaced, copy, depth))) {
      return;
    }
    entry.hasCleanupWrite |= origin.isCleanup();
    entry.ordinaryWriteCount += isOrdinary(origin) ? 1 : 0;
    // A script can have another default than 0 for an absent value.
    entry.hasOpaqueWrite |= !(previous instanceof Number && value instanceof Number);
    double difference =
        value instanceof Number && !step.isCurrentTime(value)
            ? toNumber(value) - toNumber(previous)
            : Double.NaN;
    if (!Double.isFinite(difference)) {
      entry.otherWriteOrigin = origin;
      entry.hasResumedAssignment |=
          origin == Origin.RESUMED_CLEANUP && !isSameValue(previous, value);
      return;
    }
    entry.addDifference(origin, difference);
    if (origin.isCleanup()) {
      if (entry.cleanupValues.isEmpty()) {
        entry.cleanupValues = new ArrayList<>(1);
      } else if (entry.cleanupValues.size() == MAX_VALUE_COUNT) {
        entry.cleanupValues.removeFirst();
      }
      entry.cleanupValues.add(toNumber(value));
    }
  }

  /** Returns 0 for an absent value, and NaN for any other that is not a number. */
  private static double toNumber(@Nullable Object value) {
    if (value instanceof Number number) {
      return number.doubleValue();
    }
    return value == null || value instanceof Constant || Values.isAbsent(value) ? 0 : Double.NaN;
  }

  /** Records the differences of {@code copy}. Returns false if it is another container instead. */
  private boolean recordCopy(Node replaced, Node copy, int depth) {
    Node original = originalsByCopy.getOrDefault(replaced, replaced);
    if (copy.getClass() != replaced.getClass()
        || !(copy instanceof ObjectNode || copy instanceof ArrayNode)
        || (copy != original && (copy.isSaved() || originalsByCopy.containsKey(copy)))
        || latestCopies.getOrDefault(original, replaced) != replaced
        || depth > StateTree.MAX_DEPTH) {
      return false;
    }
    if (latestCopies.isEmpty()) {
      originalsByCopy = new HashMap<>(2);
      latestCopies = new HashMap<>(2);
    }
    originalsByCopy.put(copy, original);
    latestCopies.put(original, copy);
    if (copy instanceof ArrayNode array) {
      recordCopiedValue(replaced, new Location(copy, null), array.size(), depth);
    } else {
      copy.visitEntries(
          (key, _, value) -> {
            recordCopiedValue(replaced, new Location(copy, key), value, depth);
            return value;
          });
      replaced.visitEntries(
          (key, _, value) -> {
            Location location = new Location(copy, key);
            if (!isTruncated && location.readValue() == null) {
              recordCopiedValue(replaced, location, null, depth);
            }
            return value;
          });
    }
    return true;
  }

  private void recordCopiedValue(
      Node replaced, Location location, @Nullable Object value, int depth) {
    Location source = new Location(replaced, location.key());
    Node original = originalsByCopy.getOrDefault(replaced, replaced);
    if (location.key() == null
        || !isSameValue(source.readValue(), value)
        || entries.containsKey(new Location(original, location.key()))) {
      Entry entry = findEntry(location, source);
      if (entry != null && (location.key() == null || !isSameValue(entry.value, value))) {
        recordWrite(entry, value, depth + 1);
        entry.hasOpaqueWrite |=
            location.node() instanceof ArrayNode array
                && array.size() > 0
                && mayHoldAmount(array.get(0));
      }
    }
  }

  /** Lets {@link #createSummary} give the values of its conflicts. Must precede the undoing. */
  void hashConflicts() {
    entries.values().stream()
        .filter(ChangeTracker::isConflict)
        .forEach(entry -> entry.valueHash = hashValue(entry));
  }

  /** Like {@link #hashConflicts}, but precedes the continuation of the waiting cleanups. */
  void hashStepValues() {
    collectWrites();
    entries.values().stream()
        .filter(ChangeTracker::isConflict)
        .forEach(entry -> entry.stepValueHash = hashValue(entry));
  }

  /** Returns null unless cleanups have replaced a text. */
  @Nullable Integer hashTextBeforeCleanup(Entry entry) {
    Object value = entry.valueBeforeCleanup;
    return value != null && normalizeValue(value) instanceof String
        ? step.release.hashValues(List.of(step.continuation.views.toScriptValue(value)))
        : null;
  }

  private static boolean isConflict(Entry entry) {
    return entry.hasOpaqueWrite && entry.ordinaryWriteCount > 0 && !isOrdinary(entry.latestOrigin);
  }

  /** Returns null for a saved array, whose contents the hash would not cover. */
  @Nullable Integer hashValue(Entry entry) {
    Location location = requireNonNull(entry.location);
    if (location.key() == null && location.node().isSaved()) {
      return null;
    }
    Object value = location.key() == null ? location.node() : entry.value;
    return step.release.hashValues(List.of(step.continuation.views.toScriptValue(value)));
  }

  /** Requires that tracking has ended. */
  ChangeSummary createSummary() {
    List<Amount> amounts = new ArrayList<>();
    List<Message> messages = new ArrayList<>();
    List<Target> cleanupTargets = new ArrayList<>();
    List<Target> resumedTargets = new ArrayList<>();
    List<Conflict> conflicts = new ArrayList<>();
    long length = 0;
    for (Entry entry : entries.values()) {
      length += String.valueOf(entry.target.key()).length();
      if (length > MAX_SUMMARY_LENGTH) {
        break;
      } else if (entry.hasCleanupWrite) {
        cleanupTargets.add(entry.target);
      }
      if (entry.hasResumedAssignment && entry.target.nodeId() != 0) {
        resumedTargets.add(entry.target);
      }
      if (isConflict(entry)) {
        conflicts.add(
            new Conflict(
                entry.target, entry.ordinaryWriteCount, entry.valueHash, entry.stepValueHash));
      }
      for (boolean isIncrease : new boolean[] {true, false}) {
        Sums sums = entry.getSums(isIncrease);
        if (sums != Sums.NONE || !entry.cleanupValues.isEmpty()) {
          amounts.add(
              new Amount(
                  entry.target,
                  isIncrease,
                  sums.ordinary,
                  sums.resumed,
                  sums.cleanup,
                  sums.reversed,
                  sums.recovery,
                  entry.cleanupValues,
                  entry.isNet));
        }
      }
    }
    for (int index = 0; index < effects.size() && length <= MAX_SUMMARY_LENGTH; index++) {
      Effect effect = effects.get(index);
      Message message = step.hostAccess.describeEffect(effect.index).toMessage(effect.origin);
      if (message != null) {
        length += message.target().length() + message.arguments().length();
        messages.add(message);
      }
    }
    return new ChangeSummary(
        amounts,
        messages,
        cleanupTargets,
        resumedTargets,
        conflicts,
        countOrdinaryWrites(),
        countOtherChanges(),
        isTruncated || length > MAX_SUMMARY_LENGTH);
  }

  int countOrdinaryWrites() {
    return (int) entries.values().stream().filter(entry -> entry.ordinaryWriteCount > 0).count();
  }

  /** See {@link ChangeSummary#otherChangeCount}. */
  int countOtherChanges() {
    return (int)
        (entries.values().stream().filter(entry -> isOrdinary(entry.otherWriteOrigin)).count()
            + effects.stream().filter(effect -> isOrdinary(effect.origin)).count());
  }

  private static boolean isOrdinary(@Nullable Origin origin) {
    return origin == Origin.ORDINARY || origin == Origin.RESUMED_CLEANUP;
  }
}
