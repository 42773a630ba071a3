package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.script.LedgerView;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.replay.Observation;
import dev.leasehold.script.view.ViewRecording;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One step's access to its {@link ScriptHost}. It records observations, or repeats them in replay,
 * and holds effects back until the step has succeeded.
 */
final class HostAccess {
  static final int MAX_EFFECT_COUNT = 100_000;
  static final int MAX_EFFECT_BYTES = 32 << 20;
  private static final int MAX_LOG_LINE_COUNT = 100;
  private static final int MAX_LOG_LINE_LENGTH = 8192;

  /** Null in replay. */
  private final @Nullable ScriptHost host;

  private List<Observation> observations;
  private int replayedCount;
  private List<Consumer<ScriptHost>> effects = List.of();
  private @Nullable Map<String, Long> balanceChanges;
  private @Nullable List<String> queueNames;
  private long effectCount;
  private long effectBytes;
  private int sleepCount;
  private @Nullable Map<String, Integer> timerChanges;
  private int fingerprint;
  private int logLineCount;
  private boolean hasChecksumMismatch;

  /** Not null in the step of a watched view. */
  @Nullable ViewRecording viewRecording;

  HostAccess(ScriptHost host) {
    this.host = host;
    this.observations = List.of();
  }

  HostAccess(List<Observation> recordedObservations) {
    this.host = null;
    this.observations = recordedObservations;
  }

  boolean isReplay() {
    return host == null;
  }

  List<Observation> getObservations() {
    return observations;
  }

  int getFingerprint() {
    return fingerprint;
  }

  long observeNumber(ToLongFunction<ScriptHost> getter) {
    Observation observation =
        host == null
            ? replayObservation()
            : recordObservation(new Observation.Numeric(getter.applyAsLong(host)));
    long value = ((Observation.Numeric) observation).value();
    if (viewRecording != null) {
      ScriptHost source = requireNonNull(host);
      viewRecording.addHostRead(() -> getter.applyAsLong(source) == value);
    }
    return value;
  }

  /** As {@link #observeNumber}, for a value that differs from step to step, such as the time. */
  long observeSample(ToLongFunction<ScriptHost> getter) {
    if (viewRecording != null) {
      viewRecording.markSampleRead();
    }
    return observeNumber(getter);
  }

  List<String> observeIds(Function<LedgerView, List<String>> getter) {
    return observeStrings(target -> getter.apply(target.getLedger()));
  }

  List<String> observeStrings(Function<ScriptHost, List<String>> getter) {
    Observation observation;
    try {
      observation =
          host == null
              ? replayObservation()
              : recordObservation(new Observation.Ids(getter.apply(host)));
    } catch (IllegalArgumentException error) {
      observation =
          recordObservation(new Observation.InvalidArgument(String.valueOf(error.getMessage())));
    }
    if (observation instanceof Observation.InvalidArgument invalid) {
      throw Values.createTypeError(invalid.message());
    }
    List<String> values = ((Observation.Ids) observation).values();
    if (viewRecording != null) {
      ScriptHost source = requireNonNull(host);
      viewRecording.addHostRead(() -> getter.apply(source).equals(values));
    }
    return values;
  }

  /** Ends the step's observations. Version 0.2.0 logged no checksum. */
  void observeChecksum(Observation.Checksum checksum) {
    if (host != null) {
      recordObservation(checksum);
    } else if (observations.getLast() instanceof Observation.Checksum logged) {
      hasChecksumMismatch =
          logged.layout() == checksum.layout() && logged.value() != checksum.value();
    }
  }

  /** Adds {@code observation} after the step has run. A checksum stays the last one. */
  void appendObservation(Observation observation) {
    int index = observations.size() - 1;
    boolean hasChecksum = index >= 0 && observations.get(index) instanceof Observation.Checksum;
    recordObservation(observation);
    if (hasChecksum) {
      Collections.swap(observations, index, index + 1);
    }
  }

  /** Returns false in the replay of a step that was logged without a checksum. */
  boolean needsChecksum() {
    return host != null
        || (!observations.isEmpty() && observations.getLast() instanceof Observation.Checksum);
  }

  boolean hasChecksumMismatch() {
    return hasChecksumMismatch;
  }

  long getEffectCount() {
    return effectCount;
  }

  private Observation replayObservation() {
    return observations.get(replayedCount++);
  }

  Observation recordObservation(Observation observation) {
    if (observations.isEmpty()) {
      observations = new ArrayList<>(4);
    }
    observations.add(observation);
    return observation;
  }

  /** Returns the sum of this step's mints and burns. */
  long getBalanceChange(String currency) {
    return balanceChanges == null ? 0 : balanceChanges.getOrDefault(currency, 0L);
  }

  void changeBalance(String currency, long difference) {
    addEffect(
        1,
        0,
        currency.hashCode() + Long.hashCode(difference),
        target -> target.changeBalance(currency, difference));
    if (balanceChanges == null) {
      balanceChanges = new HashMap<>();
    }
    balanceChanges.merge(currency, difference, Long::sum);
  }

  /**
   * Adds {@code count} effects of {@code byteCount} bytes each. {@code hash} must depend only on
   * what the script did.
   */
  void addEffect(int count, int byteCount, int hash, Consumer<ScriptHost> effect) {
    if (effectCount + count > MAX_EFFECT_COUNT) {
      throw Values.createRangeError(
          "A turn can have at most "
              + MAX_EFFECT_COUNT
              + " calls, messages, events and other effects");
    } else if (effectBytes + (long) count * byteCount > MAX_EFFECT_BYTES) {
      throw Values.createRangeError(
          "The arguments and event data of a turn can have at most "
              + MAX_EFFECT_BYTES
              + " bytes, counted once per receiver");
    }
    effectCount += count;
    effectBytes += (long) count * byteCount;
    fingerprint = 31 * fingerprint + hash + count;
    if (effects.isEmpty()) {
      effects = new ArrayList<>(4);
    }
    effects.add(effect);
  }

  Map<String, Long> getBalanceChanges() {
    return requireNonNullElse(balanceChanges, Map.of());
  }

  /** Counts a sleep, or the timeout of a service request. */
  void countSleep() {
    sleepCount++;
  }

  /**
   * Records that the latest effect sets a timer whose name, method and arguments have {@code
   * byteCount} bytes, or cancels it if that is 0.
   */
  void recordTimerChange(String name, int byteCount) {
    if (timerChanges == null) {
      timerChanges = new HashMap<>(2);
    }
    timerChanges.put(name, byteCount);
  }

  void addQueueName(String name) {
    if (queueNames == null) {
      queueNames = new ArrayList<>(2);
    }
    queueNames.add(name);
  }

  /**
   * Returns why the object may not keep the state, timers, balances and queues that the step adds,
   * or null.
   */
  @Nullable String checkGrowth(long stateGrowthBytes) {
    String violation = queueNames == null ? null : requireNonNull(host).admitQueueNames(queueNames);
    if (violation != null) {
      return violation;
    }
    return stateGrowthBytes > 0 || sleepCount > 0 || timerChanges != null || balanceChanges != null
        ? requireNonNull(host)
            .checkGrowth(stateGrowthBytes, sleepCount, requireNonNullElse(timerChanges, Map.of()))
        : null;
  }

  long getEffectBytes() {
    return effectBytes;
  }

  void applyEffects() {
    for (int index = 0; index < effects.size(); index++) {
      effects.get(index).accept(requireNonNull(host));
    }
  }

  /** Applies the mints and burns, instead of {@link #applyEffects}. */
  void applyBalanceChanges() {
    if (balanceChanges != null) {
      balanceChanges.forEach(requireNonNull(host).getLedger()::adjustBalance);
    }
  }

  void suppressOutput() {
    logLineCount = MAX_LOG_LINE_COUNT + 1;
  }

  void log(String level, String message) {
    if (host == null || logLineCount > MAX_LOG_LINE_COUNT) {
      return;
    }
    if (logLineCount++ == MAX_LOG_LINE_COUNT) {
      host.log(
          "warn",
          "Further output of this turn is dropped; the limit is " + MAX_LOG_LINE_COUNT + " lines");
    } else {
      host.log(level, truncateMessage(message));
    }
  }

  static String truncateMessage(String message) {
    return message.length() > MAX_LOG_LINE_LENGTH
        ? message.substring(0, MAX_LOG_LINE_LENGTH) + "..."
        : message;
  }
}
