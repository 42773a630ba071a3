package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.nodes.ControlFlowException;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.control.SuspendNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports the closing of a {@code for await} loop's iterator to a {@link CleanupTracker}, as a
 * {@code finally} around the loop. The nodes implement {@link SuspendNode}, so that GraalJS adds no
 * frame slots for them, which would change each {@link LocalsChecksum}.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class AsyncLoopNodes {
  /** An {@code await} that throws {@code error} instead of giving {@code value}. */
  record ReplacedOutcome(Object value, Object error) {}

  private final CleanupTracker tracker;

  /** That of the running job, or null. */
  @Nullable ReplacedOutcome replacedOutcome;

  /** Passed from a {@link NextResult} to the {@link LoopBody} that runs next. */
  private @Nullable AbstractTruffleException deferredException;

  /** Passed from a {@link NextResult} to the {@link LoopBody}, unless the loop ends there. */
  private @Nullable Cleanup closingForBody;

  /** Passed from a {@link ClosingScope} to the {@link NextResult} that runs next. */
  private @Nullable Cleanup closingForNextResult;

  /** Identifies a running loop in {@link Cleanup.Counts#getLoopClosings}. */
  private record LoopKey(Object frame, Object nodeId) {}

  AsyncLoopNodes(CleanupTracker tracker) {
    this.tracker = tracker;
  }

  void endStep() {
    deferredException = null;
    closingForBody = null;
    closingForNextResult = null;
  }

  /**
   * Awaits the result of {@code next}. JavaScript closes no iterator after an error here, so
   * unwinding begins in the body instead.
   */
  final class NextResult extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode next;
    private final Object nodeId = new Object();

    NextResult(JavaScriptNode next) {
      this.next = next;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      Cleanup.Counts counts = tracker.getCounts();
      if (counts == null) {
        return next.execute(frame);
      }
      LoopKey key = new LoopKey(frame.materialize(), nodeId);
      Cleanup closing = counts.getLoopClosings().remove(key);
      if (closing == null) {
        closing = closingForNextResult != null ? closingForNextResult : tracker.createCleanup(true);
        closingForNextResult = null;
      }
      try {
        Object result = awaitResult(frame);
        counts.openFinallyCount--;
        closingForBody = closing;
        return result;
      } catch (YieldException suspension) {
        counts.getLoopClosings().put(key, closing);
        throw suspension;
      } catch (AbstractTruffleException exception) {
        // No code runs, but an unwinding that was to end at the closing must end here.
        enterClosing(closing, exception);
        exitClosing(closing, counts, exception);
        throw exception;
      }
    }

    private Object awaitResult(VirtualFrame frame) {
      try {
        return next.execute(frame);
      } catch (AbstractTruffleException exception) {
        ReplacedOutcome outcome = replacedOutcome;
        if (outcome != null
            && outcome.error == ScriptErrors.getThrownValue(exception)
            && outcome.value instanceof JSObject result
            && !JSRuntime.toBoolean(JSObject.get(result, Strings.DONE))) {
          deferredException = exception;
          return result;
        }
        throw exception;
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new NextResult(cloneUninitialized(next, materializedTags));
    }
  }

  private void enterClosing(Cleanup closing, Throwable completion) {
    if (tracker.tracksIteratorClosing() && !tracker.skipsCleanup(closing)) {
      tracker.enterCleanup(closing, completion);
    }
  }

  private void exitClosing(Cleanup closing, Cleanup.Counts counts, Throwable completion) {
    if (closing.entryStep == 0) {
      counts.openFinallyCount--;
    } else {
      // An error that has led to the closing only passes through it.
      tracker.exitCleanup(closing, closing.hasError ? null : completion);
    }
  }

  final class LoopBody extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode body;

    /** Shared with the enclosing {@link ClosingScope}. */
    private final Object nodeId;

    LoopBody(JavaScriptNode body, Object nodeId) {
      this.body = body;
      this.nodeId = nodeId;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      Cleanup.Counts counts = tracker.getCounts();
      if (counts == null) {
        return body.execute(frame);
      }
      LoopKey key = new LoopKey(frame.materialize(), nodeId);
      boolean isStart = !counts.getLoopClosings().containsKey(key);
      Cleanup closing = counts.getLoopClosings().computeIfAbsent(key, _ -> reopenClosing(counts));
      AbstractTruffleException deferred = deferredException;
      deferredException = null;
      try {
        if (deferred != null) {
          throw deferred;
        } else if (isStart) {
          tracker.beginLoopBody(closing);
        }
        return body.execute(frame);
      } catch (YieldException suspension) {
        throw suspension;
      } catch (ControlFlowException | AbstractTruffleException completion) {
        enterClosing(closing, completion);
        throw completion;
      }
    }

    private Cleanup reopenClosing(Cleanup.Counts counts) {
      Cleanup closing = closingForBody;
      if (closing == null) {
        // A getter of the result has run another loop.
        return tracker.createCleanup(true);
      }
      closingForBody = null;
      counts.openFinallyCount++;
      return closing;
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new LoopBody(cloneUninitialized(body, materializedTags), nodeId);
    }
  }

  /** A {@link LoopBody} and the closing of the iterator, after which the body's error continues. */
  final class ClosingScope extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode scope;
    private final Object nodeId;

    ClosingScope(JavaScriptNode scope, Object nodeId) {
      this.scope = scope;
      this.nodeId = nodeId;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      Cleanup.Counts counts = tracker.getCounts();
      if (counts == null) {
        return scope.execute(frame);
      }
      LoopKey key = new LoopKey(frame.materialize(), nodeId);
      try {
        Object result = scope.execute(frame);
        closingForNextResult = counts.getLoopClosings().remove(key);
        return result;
      } catch (YieldException suspension) {
        Cleanup closing = requireNonNull(counts.getLoopClosings().get(key));
        if (closing.entryStep != 0) {
          tracker.setRunningCleanup(closing.enclosing);
        }
        throw suspension;
      } catch (ControlFlowException | AbstractTruffleException completion) {
        exitClosing(requireNonNull(counts.getLoopClosings().remove(key)), counts, completion);
        throw completion;
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new ClosingScope(cloneUninitialized(scope, materializedTags), nodeId);
    }
  }
}
