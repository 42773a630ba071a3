package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ChainRoot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds and remembers the {@link ChainRoot}s of the messages that reach congested receivers, and
 * reports them. There can be one for each active object, so a reader thread does that, one step at
 * a time.
 */
final class StoppedRoots {
  /** Further roots are stopped only by the limit on all stored messages. */
  private static final int MAX_ROOTS = 1 << 19;

  private static final int ROOTS_PER_STEP = 4096;

  /** This many arrivals start a step before the next report. */
  private static final int ARRIVALS_PER_STEP = 2048;

  /** Further arrivals are ignored; their roots are found by their next messages. */
  private static final int MAX_ARRIVAL_COUNT = 16 * ARRIVALS_PER_STEP;

  private final LeaderTerm term;
  private final Function<List<ChainRoot>, Runnable> prepareReport;
  private List<Arrival> arrivals = new ArrayList<>();

  private boolean isRunning;
  private boolean isReportDue;

  // The running step, if any, owns the remaining fields.

  /**
   * For each stopped root, the receiver of its chains that has been congested longest. Keeping
   * every receiver would take memory for each pair of a wide fan-out.
   */
  private final Map<ChainRoot, Receiver> receivers = new HashMap<>();

  /** The same roots, in the order in which they are reported next. */
  private final ArrayDeque<ChainRoot> reportOrder = new ArrayDeque<>();

  private int unreportedCount;

  /** An object or outbox, until it has drained. */
  static final class Receiver {
    /** Rises with the time at which the receiver's queue became long. */
    final long number;

    volatile boolean hasDrained;

    /** Consecutive reports at which the object had a long queue and an owner. */
    int reportCount;

    Receiver(long number) {
      this.number = number;
    }
  }

  private record Arrival(Receiver receiver, Supplier<List<ChainRoot>> rootFinder) {}

  /** {@code prepareReport} runs on a reader thread, and its result on the sequencer. */
  StoppedRoots(LeaderTerm term, Function<List<ChainRoot>, Runnable> prepareReport) {
    this.term = term;
    this.prepareReport = prepareReport;
  }

  /**
   * Stops the roots of some messages until {@code receiver} has drained. {@code rootFinder} runs on
   * a reader thread.
   */
  void addArrival(Receiver receiver, Supplier<List<ChainRoot>> rootFinder) {
    if (arrivals.size() < MAX_ARRIVAL_COUNT) {
      arrivals.add(new Arrival(receiver, rootFinder));
      startStepIfDue();
    }
  }

  /** Reports each stopped root, unless the previous report is still in progress. */
  void requestReport() {
    isReportDue = true;
    startStepIfDue();
  }

  private void startStepIfDue() {
    if (isRunning) {
      return;
    }
    boolean startsReport =
        isReportDue && unreportedCount == 0 && !(arrivals.isEmpty() && receivers.isEmpty());
    isReportDue = false;
    if (startsReport || unreportedCount > 0 || arrivals.size() >= ARRIVALS_PER_STEP) {
      List<Arrival> taken = arrivals;
      arrivals = new ArrayList<>();
      isRunning = true;
      term.runInBackground(
          () -> runStep(taken, startsReport),
          report -> {
            isRunning = false;
            report.run();
            startStepIfDue();
          });
    }
  }

  private Runnable runStep(List<Arrival> taken, boolean startsReport) {
    for (Arrival arrival : taken) {
      arrival.rootFinder().get().forEach(root -> addRoot(root, arrival.receiver()));
    }
    unreportedCount = startsReport ? reportOrder.size() : unreportedCount;
    List<ChainRoot> roots = new ArrayList<>();
    for (int count = 0; count < ROOTS_PER_STEP && unreportedCount > 0; count++, unreportedCount--) {
      ChainRoot root = reportOrder.removeFirst();
      if (receivers.computeIfPresent(root, (_, receiver) -> receiver.hasDrained ? null : receiver)
          != null) {
        reportOrder.addLast(root);
        roots.add(root);
      }
    }
    return prepareReport.apply(roots);
  }

  private void addRoot(ChainRoot root, Receiver receiver) {
    // A service's response continues its caller's chain, and all callers share that root.
    if (receivers.size() < MAX_ROOTS
        && !root.objectId().startsWith(RuntimeTypes.SERVICE.name() + "/")) {
      Receiver other = receivers.putIfAbsent(root, receiver);
      if (other == null) {
        reportOrder.addLast(root);
      } else if (receiver.number < other.number) {
        receivers.put(root, receiver);
      }
    }
  }
}
