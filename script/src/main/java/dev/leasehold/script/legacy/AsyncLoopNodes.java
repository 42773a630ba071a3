package dev.leasehold.script.legacy;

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
import dev.leasehold.script.graal.ScriptErrors;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reports the closing of a {@code for await} loop's iterator to a {@link CleanupTracker}, as a
 * {@code finally} around the loop. The nodes implement {@link SuspendNode}, so that GraalJS adds no
 * frame slots for them.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class AsyncLoopNodes {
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

  /** Identifies a running loop in {@link RerunHandler#loopClosings}. */
  private record LoopKey(Object frame, Object nodeId) {}

  AsyncLoopNodes(CleanupTracker tracker) {
    this.tracker = tracker;
  }

  /** Wraps the node that awaits the result of the iterator's {@code next}. */
  public JavaScriptNode wrapNextResult(JavaScriptNode next) {
    return new NextResult(next);
  }

  /** {@code addClosing} builds the node that runs its argument and then closes the iterator. */
  public JavaScriptNode wrapLoopBody(
      JavaScriptNode body, UnaryOperator<JavaScriptNode> addClosing) {
    Object nodeId = new Object();
    return new ClosingScope(addClosing.apply(new LoopBody(body, nodeId)), nodeId);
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
  private final class NextResult extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode next;
    private final Object nodeId = new Object();

    NextResult(JavaScriptNode next) {
      this.next = next;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      RerunHandler handler = tracker.getHandler();
      if (handler == null) {
        return next.execute(frame);
      }
      LoopKey key = new LoopKey(frame.materialize(), nodeId);
      Cleanup closing = handler.loopClosings.remove(key);
      if (closing == null) {
        closing = closingForNextResult != null ? closingForNextResult : tracker.createCleanup(true);
        closingForNextResult = null;
      }
      try {
        Object result = awaitResult(frame);
        closingForBody = closing;
        return result;
      } catch (YieldException suspension) {
        handler.loopClosings.put(key, closing);
        throw suspension;
      } catch (AbstractTruffleException exception) {
        // No code runs, but an unwinding that was to end at the closing must end here.
        enterClosing(closing);
        exitClosing(closing);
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

  private void enterClosing(Cleanup closing) {
    if ((!tracker.isRerun() || tracker.closesIterators()) && !tracker.skipsCleanup(closing)) {
      tracker.enterCleanup(closing);
    }
  }

  private void exitClosing(Cleanup closing) {
    if (closing.entryStep != 0) {
      tracker.exitCleanup(closing, null);
    }
  }

  private final class LoopBody extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode body;

    /** Shared with the enclosing {@link ClosingScope}. */
    private final Object nodeId;

    LoopBody(JavaScriptNode body, Object nodeId) {
      this.body = body;
      this.nodeId = nodeId;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      RerunHandler handler = tracker.getHandler();
      if (handler == null) {
        return body.execute(frame);
      }
      LoopKey key = new LoopKey(frame.materialize(), nodeId);
      boolean isStart = !handler.loopClosings.containsKey(key);
      Cleanup closing = handler.loopClosings.computeIfAbsent(key, _ -> reopenClosing());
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
        enterClosing(closing);
        throw completion;
      }
    }

    private Cleanup reopenClosing() {
      Cleanup closing = closingForBody;
      if (closing == null) {
        // A getter of the result has run another loop.
        return tracker.createCleanup(true);
      }
      closingForBody = null;
      return closing;
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new LoopBody(cloneUninitialized(body, materializedTags), nodeId);
    }
  }

  /** A {@link LoopBody} and the closing of the iterator, after which the body's error continues. */
  private final class ClosingScope extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode scope;
    private final Object nodeId;

    ClosingScope(JavaScriptNode scope, Object nodeId) {
      this.scope = scope;
      this.nodeId = nodeId;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      RerunHandler handler = tracker.getHandler();
      if (handler == null) {
        return scope.execute(frame);
      }
      LoopKey key = new LoopKey(frame.materialize(), nodeId);
      try {
        Object result = scope.execute(frame);
        closingForNextResult = handler.loopClosings.remove(key);
        return result;
      } catch (YieldException suspension) {
        throw suspension;
      } catch (ControlFlowException | AbstractTruffleException completion) {
        exitClosing(requireNonNull(handler.loopClosings.remove(key)));
        throw completion;
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new ClosingScope(cloneUninitialized(scope, materializedTags), nodeId);
    }
  }
}
