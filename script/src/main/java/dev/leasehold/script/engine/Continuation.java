package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.ViewTable;
import dev.leasehold.script.legacy.RerunHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Handler} that exists only in a JavaScript context. Replay rebuilds it. */
final class Continuation {
  private static final int MAX_REJECTIONS_LENGTH = 2048;

  final GraalRelease release;
  final ViewTable views;

  /** By operation index; null once completed. */
  final List<@Nullable Operation> operations = new ArrayList<>(1);

  int outstandingCount;

  /**
   * What the script's function returned, usually a promise. Null once that has become the reply.
   */
  @Nullable Object returnedValue;

  /** Rejected promises that the handler may still await. */
  List<Object> unhandledRejections = List.of();

  /** Where this handler's searches with module-level regular expressions continue. */
  List<Object> patternIndexes = List.of();

  /** The inventory sequence of each item that ended a full page of a legacy handler, or null. */
  @Nullable Map<String, Long> pageEnds;

  @Nullable SplittableRandom random;

  /** Null unless {@link Handler#hasRerun}. */
  final @Nullable RerunHandler rerunHandler;

  /** Something that the handler began with a function of {@code ctx}, and can await. */
  static final class Operation {
    enum Kind {
      CALL("call"),
      SERVICE_CALL("callService"),
      CREATION("create"),
      DESTRUCTION("destroy"),
      SLEEP("sleep"),
      EXCHANGE("exchange"),
      ATOMIC("atomic"),
      FIND("find");

      private final String functionName;

      Kind(String functionName) {
        this.functionName = functionName;
      }
    }

    final Kind kind;
    final Object promise;

    /** The object or service that is called or created, or null. */
    @Nullable String target;

    @Nullable String method;

    /** The plan of an exchange, or the function of an atomic block; otherwise null. */
    @Nullable Object function;

    Object latestTerms = Values.UNDEFINED;
    Object commitResult = Values.UNDEFINED;

    /** What the latest plan or commit threw. */
    @Nullable Object thrownValue;

    /** Whether the latest plan destroys the handler's own object. */
    boolean destroysInitiator;

    Operation(Kind kind, Object promise) {
      this.kind = kind;
      this.promise = promise;
    }

    boolean isSleep() {
      return kind == Kind.SLEEP;
    }

    String describe() {
      return Stream.of(target, method)
          .filter(Objects::nonNull)
          .collect(Collectors.joining(", ", kind.functionName + "(", ")"));
    }
  }

  Continuation(GraalRelease release) {
    this.release = release;
    this.views = new ViewTable(release.viewFactory);
    rerunHandler = release.realm.cleanups == null ? null : new RerunHandler();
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
        if (operation.function != null) {
          Collections.addAll(
              roots, operation.function, operation.latestTerms, operation.commitResult);
        }
      }
    }
    return roots;
  }

  Operation addOperation(Operation.Kind kind) {
    Operation operation = new Operation(kind, release.promises.createPromise());
    operations.add(operation);
    outstandingCount++;
    return operation;
  }

  Operation addCall(Operation.Kind kind, String target, @Nullable String method) {
    Operation operation = addOperation(kind);
    operation.target = target;
    operation.method = method;
    return operation;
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
