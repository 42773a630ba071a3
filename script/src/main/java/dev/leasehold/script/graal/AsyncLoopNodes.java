package dev.leasehold.script.graal;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.control.SuspendNode;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@code for await} loop close its iterator during unwinding, and reports a closing that
 * awaits to a {@link CleanupTracker}. The nodes implement {@link SuspendNode}, so that GraalJS adds
 * no frame slots for them, which would change each {@link LocalsChecksum}.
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

  /** By frame, the loops of this step whose bodies have thrown, and that still close iterators. */
  private @Nullable IdentityHashMap<Object, Cleanup> closings;

  AsyncLoopNodes(CleanupTracker tracker) {
    this.tracker = tracker;
  }

  void endStep() {
    deferredException = null;
    closings = null;
  }

  /**
   * Awaits the result of {@code next}. JavaScript closes no iterator after an error here, so
   * unwinding begins in the body instead.
   */
  final class NextResult extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode next;

    NextResult(JavaScriptNode next) {
      this.next = next;
    }

    @Override
    public Object execute(VirtualFrame frame) {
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

  final class LoopBody extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode body;

    LoopBody(JavaScriptNode body) {
      this.body = body;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      AbstractTruffleException deferred = deferredException;
      if (deferred != null) {
        deferredException = null;
        throw deferred;
      }
      try {
        return body.execute(frame);
      } catch (AbstractTruffleException exception) {
        Object error = ScriptErrors.getThrownValue(exception);
        if (error != null && tracker.getTrace() != null) {
          if (closings == null) {
            closings = new IdentityHashMap<>(2);
          }
          closings.put(frame.materialize(), tracker.beginIteratorClosing(error));
        }
        throw exception;
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new LoopBody(cloneUninitialized(body, materializedTags));
    }
  }

  /** A {@link LoopBody} and the closing of the iterator, after which the body's error continues. */
  final class ClosingScope extends JavaScriptNode implements SuspendNode {
    @Child private JavaScriptNode scope;

    ClosingScope(JavaScriptNode scope) {
      this.scope = scope;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      try {
        return scope.execute(frame);
      } catch (AbstractTruffleException exception) {
        Cleanup closing = closings == null ? null : closings.remove(frame.materialize());
        if (closing != null) {
          closing.result = Values.UNDEFINED;
        }
        throw exception;
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new ClosingScope(cloneUninitialized(scope, materializedTags));
    }
  }
}
