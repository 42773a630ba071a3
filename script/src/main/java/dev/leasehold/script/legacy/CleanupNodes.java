package dev.leasehold.script.legacy;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.nodes.ControlFlowException;
import com.oracle.truffle.api.nodes.NodeUtil;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.control.AbstractAwaitNode;
import com.oracle.truffle.js.nodes.control.ResumableNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports the interpreter's {@code try} statements to a {@link CleanupTracker}. GraalJS calls
 * {@code resume} instead of {@code execute} on a node that can suspend, also the first time.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class CleanupNodes {

  private final CleanupTracker tracker;

  /** Passed from a {@link ProtectedBlock} to the {@link CleanupBlock} that runs next. */
  private @Nullable Cleanup nextCleanup;

  CleanupNodes(CleanupTracker tracker) {
    this.tracker = tracker;
  }

  /** Wraps the block after {@code try}, which {@code cleanupBlock} follows. */
  public JavaScriptNode wrapTryBlock(
      JavaScriptNode block, JavaScriptNode cleanupBlock, boolean isFinally) {
    return new ProtectedBlock(
        block,
        isFinally,
        !NodeUtil.findAllNodeInstances(cleanupBlock, AbstractAwaitNode.class).isEmpty());
  }

  public JavaScriptNode wrapCleanupBlock(JavaScriptNode block, boolean isFinally) {
    return new CleanupBlock(block, isFinally);
  }

  void discardNextCleanup() {
    nextCleanup = null;
  }

  private @Nullable Cleanup takeNextCleanup() {
    Cleanup cleanup = nextCleanup;
    nextCleanup = null;
    return cleanup;
  }

  /** The block after {@code try}. */
  private final class ProtectedBlock extends JavaScriptNode
      implements ResumableNode.WithObjectState {
    @Child private JavaScriptNode body;
    private final boolean hasFinally;
    private final boolean hasAwaitingCleanup;

    ProtectedBlock(JavaScriptNode body, boolean hasFinally, boolean hasAwaitingCleanup) {
      this.body = body;
      this.hasFinally = hasFinally;
      this.hasAwaitingCleanup = hasAwaitingCleanup;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return executeBody(
          frame, hasAwaitingCleanup ? tracker.createCleanup(hasFinally) : null, true);
    }

    @Override
    public Object resume(VirtualFrame frame, int stateSlot) {
      Object state = getStateAndReset(frame, stateSlot);
      Cleanup cleanup = state instanceof Cleanup saved ? saved : tracker.createCleanup(hasFinally);
      try {
        return executeBody(frame, cleanup, cleanup != state);
      } catch (YieldException suspension) {
        setState(frame, stateSlot, cleanup);
        throw suspension;
      }
    }

    private Object executeBody(VirtualFrame frame, @Nullable Cleanup cleanup, boolean isStart) {
      boolean entersCleanup = hasFinally;
      try {
        if (isStart && !hasFinally) {
          tracker.throwPendingError();
        }
        if (isStart && hasAwaitingCleanup) {
          tracker.beginNumberedTry();
        }
        return body.execute(frame);
      } catch (YieldException suspension) {
        entersCleanup = false;
        throw suspension;
      } catch (AbstractTruffleException | StackOverflowError error) {
        entersCleanup = true;
        Object thrown = hasFinally ? null : ScriptErrors.getThrownValue(error);
        if (thrown == null || cleanup == null) {
          throw error;
        }
        Object caught = tracker.selectCaughtValue(cleanup, thrown);
        if (caught != thrown) {
          throw Values.createThrow(caught);
        }
        throw error;
      } finally {
        if (entersCleanup) {
          nextCleanup = cleanup;
        }
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new ProtectedBlock(
          cloneUninitialized(body, materializedTags), hasFinally, hasAwaitingCleanup);
    }
  }

  /** The block after {@code catch} or {@code finally}. */
  private final class CleanupBlock extends JavaScriptNode implements ResumableNode.WithObjectState {
    @Child private JavaScriptNode body;
    private final boolean isFinally;

    CleanupBlock(JavaScriptNode body, boolean isFinally) {
      this.body = body;
      this.isFinally = isFinally;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return executeBody(frame, enterCleanup(takeNextCleanup()));
    }

    private @Nullable Cleanup enterCleanup(@Nullable Cleanup cleanup) {
      if (cleanup != null) {
        tracker.enterCleanup(cleanup);
      }
      return cleanup;
    }

    @Override
    public Object resume(VirtualFrame frame, int stateSlot) {
      Cleanup cleanup = takeNextCleanup();
      if (getStateAndReset(frame, stateSlot) instanceof Cleanup saved) {
        cleanup = saved;
      } else {
        if (cleanup == null && isFinally) {
          cleanup = tracker.createCleanup(true);
        }
        cleanup = enterCleanup(cleanup);
      }
      try {
        return executeBody(frame, cleanup);
      } catch (YieldException suspension) {
        if (cleanup != null) {
          setState(frame, stateSlot, cleanup);
        }
        throw suspension;
      }
    }

    private Object executeBody(VirtualFrame frame, @Nullable Cleanup cleanup) {
      if (cleanup == null) {
        return body.execute(frame);
      }
      Object result;
      try {
        result = body.execute(frame);
      } catch (YieldException suspension) {
        throw suspension;
      } catch (ControlFlowException | AbstractTruffleException completion) {
        tracker.exitCleanup(cleanup, completion);
        throw completion;
      }
      tracker.exitCleanup(cleanup, null);
      return result;
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new CleanupBlock(cloneUninitialized(body, materializedTags), isFinally);
    }
  }
}
