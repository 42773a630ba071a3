package dev.leasehold.script.engine;

import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.replay.FirstRun.Change;
import dev.leasehold.script.state.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records the state changes and effects of a step's cleanups, for a {@link CleanupFilter}. */
class CleanupRecorder {
  /** Bounds the size of the log entry. */
  private static final int MAX_CHANGE_COUNT = 100_000;

  final Step step;
  final WriteRecorder state;

  /** For the index of each recorded effect, the index that an operation which it begins has. */
  final Map<Integer, Integer> operationIndexes = new LinkedHashMap<>();

  /** By {@link #nameBalanceChange}. */
  final Map<String, Long> balanceChanges = new LinkedHashMap<>();

  private boolean isRecording;
  private boolean recordsAllCode;

  CleanupRecorder(Step step, Transaction transaction) {
    this.step = step;
    state = new WriteRecorder(step.continuation.views, transaction);
  }

  final void setRecording(boolean shouldRecord) {
    if (shouldRecord != isRecording && !recordsAllCode) {
      isRecording = shouldRecord;
      step.hostAccess.recorder = shouldRecord ? this : null;
      if (shouldRecord) {
        state.beginInterval();
        recordsAllCode = step.continuation.views.isScanLimitExceeded();
      } else {
        state.endInterval();
      }
    }
  }

  /** Records until {@link #stopRecording}, also outside cleanups. */
  final void recordAllCode() {
    setRecording(true);
    recordsAllCode = true;
  }

  final void stopRecording() {
    recordsAllCode = false;
    setRecording(false);
  }

  final void recordEffect(int effectIndex) {
    operationIndexes.put(effectIndex, step.continuation.operations.size());
  }

  /** Returns the part of {@code difference} that takes effect. */
  long recordBalanceChange(String currency, long difference) {
    balanceChanges.merge(nameBalanceChange(currency, difference), difference, Long::sum);
    return difference;
  }

  /** Returns an empty list, which allows no change, if there are too many. */
  final List<Change> listChanges() {
    stopRecording();
    if (step.isProbe()) {
      // An effect that follows a call's success is due, whichever code has it.
      IntStream.range(0, step.hostAccess.getNextEffectIndex()).forEach(this::recordEffect);
    }
    Map<Location, @Nullable Object> finalValues = state.listFinalValues();
    long writeCount =
        state.writes.values().stream().mapToLong(write -> 1 + write.elements.size()).sum();
    if (writeCount + finalValues.size() + operationIndexes.size() > MAX_CHANGE_COUNT) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    Map<Location, WriteRecorder.Write> writes = new LinkedHashMap<>(state.writes);
    state.elementWrites.values().forEach(writes::putAll);
    writes.forEach(
        (location, write) -> {
          int target = hashLocation(location.node().getId(), location.key());
          changes.add(new Change(target, hashValue(write.value), write.increment));
          write.elements.forEach(element -> changes.add(new Change(target, hashValue(element), 0)));
        });
    // A cleanup need not repeat what the failed code has done, such as deleting a key.
    finalValues.forEach(
        (location, value) -> {
          if (location.key() == null || !(value instanceof Number) || step.isProbe()) {
            changes.add(new Change(hashFinalLocation(location), hashValue(value), 0));
          }
        });
    balanceChanges.forEach((name, sum) -> changes.add(new Change(name.hashCode(), 0, sum)));
    for (int effectIndex : operationIndexes.keySet()) {
      EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
      changes.add(new Change(effect.target().hashCode(), effect.arguments().hashCode(), 0));
    }
    return changes;
  }

  static String nameBalanceChange(String currency, long difference) {
    return (difference < 0 ? "burn " : "mint ") + currency;
  }

  static int hashLocation(long nodeId, @Nullable String key) {
    return Long.hashCode((nodeId + 1) * 0x9E3779B97F4A7C15L) + String.valueOf(key).hashCode();
  }

  static int hashFinalLocation(Location location) {
    return ~hashLocation(location.node().getId(), location.key());
  }

  final int hashValue(@Nullable Object value) {
    return step.release.hashValues(List.of(value == null ? Values.UNDEFINED : value));
  }
}
