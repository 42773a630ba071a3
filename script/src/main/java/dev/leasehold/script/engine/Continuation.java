package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.Cleanup;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.ViewTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Handler} that exists only in a JavaScript context. Replay rebuilds it. */
final class Continuation {
  private static final int MAX_REJECTIONS_LENGTH = 2048;

  final GraalRelease release;
  final ViewTable views;
  final Cleanup.Counts cleanups = new Cleanup.Counts();

  /** By operation index; null once completed. */
  final List<@Nullable Operation> operations = new ArrayList<>(1);

  int outstandingCount;

  /** Whether an operation other than a sleep has succeeded. No failed step can undo that. */
  boolean hasSuccessfulCall;

  /**
   * What the script's function returned, usually a promise. Null once that has become the reply.
   */
  @Nullable Object returnedValue;

  /** The latest copy of an error, which has no stack trace, and the failure of its original. */
  Map.@Nullable Entry<Object, Failure> copiedError;

  /** Rejected promises that the handler may still await. */
  List<Object> unhandledRejections = List.of();

  /** Where this handler's searches with module-level regular expressions continue. */
  List<Object> patternIndexes = List.of();

  /** The inventory sequence of each item that ended a full page of a legacy handler, or null. */
  @Nullable Map<String, Long> pageEnds;

  @Nullable SplittableRandom random;

  /** Null until a step of the handler has been undone in part. */
  @Nullable Compensations compensations;

  /**
   * {@code CleanupTracker.getSequence} after the handler's latest rerun of format 3, or -1. That
   * format does not log what was undone, so the cleanups that were open keep the rules of 0.3.0.
   */
  long format3RerunSequence = -1;

  /**
   * The message of an error whose changes were saved on the assumption that it is handled, or null.
   */
  @Nullable String assumedHandledError;

  /** Whether the handler has awaited outside cleanups since {@link #assumedHandledError}. */
  boolean hasRecovered;

  /** The {@link Compensations#undoneError} after which the handler has awaited outside cleanups. */
  @Nullable String recoveredUndoneError;

  final SavedAmounts savedAmounts = new SavedAmounts();

  /** A call, creation, destruction or exchange that the handler began. */
  static final class Operation {
    final Object promise;

    /** The plan function; null unless this is an exchange. */
    final @Nullable Object plan;

    Object latestTerms = Values.UNDEFINED;
    Object commitResult = Values.UNDEFINED;

    /** What the latest plan or commit threw. */
    @Nullable Object thrownValue;

    boolean isSleep;

    /** Whether a {@code catch} or {@code finally} began it. */
    boolean isInCleanup;

    /** Whether it is an exchange whose commit is saved. */
    boolean isCommitted;

    /** Whether the latest plan destroys the handler's own object. */
    boolean destroysInitiator;

    /** Whether the cleanups of a failed step began it, or the code that follows them. */
    boolean continuesCleanup;

    /** Not null if the step that this operation resumes needs a {@link CleanupFilter}. */
    CleanupFilter.@Nullable Allowance allowance;

    Operation(Object promise, @Nullable Object plan) {
      this.promise = promise;
      this.plan = plan;
    }

    /** Returns whether it can change another object although its handler ends now. */
    boolean mayTakeEffect() {
      return !isSleep && (plan == null || isCommitted);
    }
  }

  Continuation(GraalRelease release) {
    this.release = release;
    this.views = new ViewTable(release.viewFactory);
  }

  @Nullable Operation findOperation(int index) {
    return index >= 0 && index < operations.size() ? operations.get(index) : null;
  }

  /** Lists the messages of the first rejections that are still unhandled. Runs no script code. */
  String describeRejections() {
    if (unhandledRejections.isEmpty()) {
      return "";
    }
    StringJoiner messages = new StringJoiner("\n");
    int index = 0;
    for (;
        index < unhandledRejections.size() && messages.length() <= MAX_REJECTIONS_LENGTH;
        index++) {
      Object promise = unhandledRejections.get(index);
      if (!Promises.isHandled(promise)) {
        messages.add(ScriptErrors.peekMessage(Promises.findRejectionReason(promise)));
      }
    }
    unhandledRejections.subList(0, index).removeIf(Promises::isHandled);
    String text = messages.toString();
    return text.length() > MAX_REJECTIONS_LENGTH
        ? text.substring(0, MAX_REJECTIONS_LENGTH) + "..."
        : text;
  }

  /** Lists the script values from which all others of the handler can be reached. */
  List<Object> listRoots() {
    List<Object> roots = new ArrayList<>();
    int remainingCount = outstandingCount;
    for (int index = operations.size() - 1; remainingCount > 0; index--) {
      Operation operation = operations.get(index);
      if (operation != null) {
        remainingCount--;
        roots.add(operation.promise);
        if (operation.plan != null) {
          Collections.addAll(roots, operation.plan, operation.latestTerms, operation.commitResult);
        }
      }
    }
    return roots;
  }

  Stream<Integer> streamOutstandingIndexes() {
    return IntStream.range(0, operations.size())
        .filter(index -> operations.get(index) != null)
        .boxed();
  }

  /**
   * Returns the first of the outstanding {@code indexes}. Sleeps are last, as they may be timeouts.
   */
  int selectNextOperation(Stream<Integer> indexes) {
    return indexes
        .min(Comparator.comparing(index -> requireNonNull(findOperation(index)).isSleep))
        .orElseThrow();
  }

  Operation completeOperation(int index) {
    outstandingCount--;
    return requireNonNull(operations.set(index, null));
  }

  /**
   * Forgets the operations from {@code firstIndex} on, which an undone step began. Their promises
   * never settle.
   */
  void discardOperations(int firstIndex) {
    while (operations.size() > firstIndex) {
      outstandingCount -= operations.removeLast() == null ? 0 : 1;
    }
  }
}
