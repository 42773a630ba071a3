package dev.leasehold.benchmark.load;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures a recovery as clients see it: from the signal until the failed objects answer, and every
 * command that fell due before then, or that waited for a new connection, has ended. Thread-safe.
 */
public final class RecoveryMeter {
  /** {@code seconds} is the largest of {@code partSeconds}, which all count from the signal. */
  public record Recovery(double seconds, String subject, Map<String, Double> partSeconds) {
    public String formatText() {
      return partSeconds.entrySet().stream()
          .sorted(Map.Entry.comparingByValue())
          .map(part -> String.format(Locale.ROOT, "%s %.2f", part.getKey(), part.getValue()))
          .collect(
              Collectors.joining(
                  ", ", String.format(Locale.ROOT, "%.2f s for %s (", seconds, subject), ")"));
    }
  }

  /**
   * When the probed objects acknowledged their writes, in seconds from the signal.
   *
   * @param senderDelaySeconds the longest time for which the benchmark itself delayed a probe
   */
  public record Probes(
      double halfSeconds, double ninetySeconds, double lastSeconds, double senderDelaySeconds) {
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "probes: half %.2f, 90%% %.2f, sender's delay %.3f",
          halfSeconds,
          ninetySeconds,
          senderDelaySeconds);
    }
  }

  /** Learns of the times that the generators' meters need. It must not block. */
  public interface Listener {
    void onSignal(long timeNanos);

    void onAvailable(long elapsedNanos);
  }

  private record Signal(long timeNanos, String subject) {}

  private final Map<String, Long> elapsedNanosByPart = new ConcurrentHashMap<>();
  private volatile @Nullable Signal signal;
  private volatile @Nullable Probes probes;
  private volatile @Nullable Listener listener;

  /** The time from the signal to {@link #markAvailable}. */
  private volatile long unavailableNanos = Long.MAX_VALUE;

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Starts the measurement. {@code subject} says what failed, such as "15000 objects". */
  public void markSignal(String subject, long timeNanos) {
    signal = new Signal(timeNanos, subject);
    if (listener != null) {
      listener.onSignal(timeNanos);
    }
  }

  /** Like {@link #markPart}. Commands that fall due later no longer count as stalled. */
  public void markAvailable(String part, long timeNanos) {
    unavailableNanos = timeNanos - requireNonNull(signal).timeNanos();
    markPart(part, timeNanos);
    if (listener != null) {
      listener.onAvailable(unavailableNanos);
    }
  }

  /** Applies {@link Listener#onAvailable} to a generator's meter. */
  public void setUnavailableNanos(long elapsedNanos) {
    unavailableNanos = elapsedNanos;
  }

  Map<String, Long> getElapsedNanosByPart() {
    return Map.copyOf(elapsedNanosByPart);
  }

  void addElapsedNanos(Map<String, Long> nanosByPart) {
    nanosByPart.forEach((part, nanos) -> elapsedNanosByPart.merge(part, nanos, Math::max));
  }

  /** Records that {@code part} of the recovery lasted at least until {@code timeNanos}. */
  public void markPart(String part, long timeNanos) {
    elapsedNanosByPart.merge(part, timeNanos - requireNonNull(signal).timeNanos(), Math::max);
  }

  /** {@code replyTimesNanos} has the time of every probe's acknowledgement, in any order. */
  public void recordProbes(long[] replyTimesNanos, long senderDelayNanos) {
    long signalNanos = requireNonNull(signal).timeNanos();
    double[] seconds =
        Arrays.stream(replyTimesNanos)
            .mapToDouble(timeNanos -> (timeNanos - signalNanos) / 1e9)
            .sorted()
            .toArray();
    probes =
        new Probes(
            seconds[seconds.length / 2],
            seconds[(int) (0.9 * seconds.length)],
            seconds[seconds.length - 1],
            senderDelayNanos / 1e9);
  }

  /** Returns the time of the signal in seconds since 1970. */
  public double computeSignalSeconds() {
    return System.currentTimeMillis() / 1e3
        - (System.nanoTime() - requireNonNull(signal).timeNanos()) / 1e9;
  }

  public @Nullable Probes getProbes() {
    return probes;
  }

  void recordCommandEnd(long dueNanos, long endNanos, boolean hasReconnected) {
    Signal start = signal;
    if (start != null && (hasReconnected || dueNanos - start.timeNanos() < unavailableNanos)) {
      markPart(hasReconnected ? "reconnected" : "stalled", endNanos);
    }
  }

  /** Returns null if the phase had no signal, or if the failed objects never became available. */
  public @Nullable Recovery summarize() {
    Signal start = signal;
    if (start == null || unavailableNanos == Long.MAX_VALUE) {
      return null;
    }
    Map<String, Double> partSeconds = new TreeMap<>();
    elapsedNanosByPart.forEach((part, nanos) -> partSeconds.put(part, nanos / 1e9));
    return new Recovery(Collections.max(partSeconds.values()), start.subject(), partSeconds);
  }
}
