package dev.leasehold.script.graal;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.nodes.ControlFlowException;
import com.oracle.truffle.api.nodes.NodeUtil;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.control.AbstractAwaitNode;
import com.oracle.truffle.js.nodes.control.BreakNode;
import com.oracle.truffle.js.nodes.control.ContinueNode;
import com.oracle.truffle.js.nodes.control.DiscardResultNode;
import com.oracle.truffle.js.nodes.control.IfNode;
import com.oracle.truffle.js.nodes.control.ResumableNode;
import com.oracle.truffle.js.nodes.control.ReturnNode;
import com.oracle.truffle.js.nodes.control.SequenceNode;
import com.oracle.truffle.js.nodes.control.ThrowNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import com.oracle.truffle.js.nodes.function.BlockScopeNode;
import com.oracle.truffle.js.nodes.function.JSFunctionCallNode;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports the interpreter's {@code try} statements to a {@link CleanupTracker}. GraalJS calls
 * {@code resume} instead of {@code execute} on a node that can suspend, also the first time.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class CleanupNodes {
  private static final Pattern REFUSAL = Pattern.compile("(return\\s+)?refuse\\s*\\(");

  private final CleanupTracker tracker;

  /** Passed from a {@link ProtectedBlock} to the {@link CleanupBlock} that runs next. */
  private @Nullable Cleanup nextCleanup;

  /** The exception that {@link #nextCleanup} is entered with, or null. */
  private @Nullable Throwable nextException;

  CleanupNodes(CleanupTracker tracker) {
    this.tracker = tracker;
  }

  static boolean containsAwait(JavaScriptNode block) {
    return !NodeUtil.findAllNodeInstances(block, AbstractAwaitNode.class).isEmpty();
  }

  /** See {@link Cleanup#alwaysThrows}. */
  static boolean alwaysThrows(JavaScriptNode block) {
    return endsWithThrow(block)
        && NodeUtil.findAllNodeInstances(block, ReturnNode.class).stream()
            .allMatch(CleanupNodes::isRefusal)
        && Stream.of(BreakNode.class, ContinueNode.class)
            .allMatch(type -> NodeUtil.findAllNodeInstances(block, type).isEmpty());
  }

  private static boolean endsWithThrow(JavaScriptNode node) {
    return switch (node) {
      case SequenceNode block ->
          endsWithThrow(block.getStatements()[block.getStatements().length - 1]);
      case BlockScopeNode scope -> endsWithThrow(scope.getBlock());
      case DiscardResultNode statement -> endsWithThrow(statement.getOperand());
      case IfNode branch ->
          branch.getThenPart() != null
              && branch.getElsePart() != null
              && endsWithThrow(branch.getThenPart())
              && endsWithThrow(branch.getElsePart());
      case JSFunctionCallNode _, ReturnNode _ -> isRefusal(node);
      default -> node instanceof ThrowNode;
    };
  }

  private static boolean isRefusal(JavaScriptNode node) {
    return node.hasSourceSection()
        && REFUSAL.matcher(node.getSourceSection().getCharacters()).lookingAt();
  }

  void discardNextCleanup() {
    nextException = null;
    nextCleanup = null;
  }

  private @Nullable Cleanup takeNextCleanup() {
    Cleanup cleanup = nextCleanup;
    nextCleanup = null;
    return cleanup;
  }

  /** The block after {@code try}. */
  final class ProtectedBlock extends JavaScriptNode implements ResumableNode.WithObjectState {
    @Child private JavaScriptNode body;
    private final boolean hasFinally;

    private final boolean hasAwaitingCleanup;
    private final boolean cleanupAlwaysThrows;

    /** Whether the statement has both a {@code catch} and a {@code finally}. */
    private final boolean containsCatch;

    ProtectedBlock(
        JavaScriptNode body,
        boolean hasFinally,
        boolean hasAwaitingCleanup,
        boolean cleanupAlwaysThrows,
        boolean containsCatch) {
      this.containsCatch = containsCatch;
      this.cleanupAlwaysThrows = cleanupAlwaysThrows;
      this.hasAwaitingCleanup = hasAwaitingCleanup;
      this.body = body;
      this.hasFinally = hasFinally;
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
      boolean isSuspended = false;
      boolean entersCleanup = hasFinally;
      Throwable exception = null;
      try {
        if (isStart && !hasFinally) {
          tracker.enterTry(cleanup, hasAwaitingCleanup, cleanupAlwaysThrows);
        } else if (isStart && hasAwaitingCleanup && cleanup != null) {
          tracker.tries.beginTry(cleanup, containsCatch);
        }
        return body.execute(frame);
      } catch (YieldException suspension) {
        entersCleanup = false;
        isSuspended = true;
        throw suspension;
      } catch (AbstractTruffleException | StackOverflowError error) {
        entersCleanup = true;
        exception = error;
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
        if (!isSuspended && !hasFinally) {
          tracker.exitTry(cleanup);
        }
        if (entersCleanup) {
          nextCleanup = cleanup;
          nextException = exception;
        }
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new ProtectedBlock(
          cloneUninitialized(body, materializedTags),
          hasFinally,
          hasAwaitingCleanup,
          cleanupAlwaysThrows,
          containsCatch);
    }
  }

  /** The block after {@code catch} or {@code finally}. */
  final class CleanupBlock extends JavaScriptNode implements ResumableNode.WithObjectState {
    @Child private JavaScriptNode body;
    private final boolean isFinally;
    private final boolean isUnconditional;

    CleanupBlock(JavaScriptNode body, boolean isFinally) {
      isUnconditional =
          isFinally
              && body.hasSourceSection()
              && Cleanup.isUnconditionalSource(body.getSourceSection().getCharacters());
      this.body = body;
      this.isFinally = isFinally;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return executeBody(frame, enterCleanup(takeNextCleanup()));
    }

    private @Nullable Cleanup enterCleanup(@Nullable Cleanup cleanup) {
      if (cleanup == null) {
        return tracker.enterSynchronousCleanup(isFinally, CleanupTracker.findError(nextException));
      }
      cleanup.isUnconditional = isUnconditional;
      tracker.enterCleanup(cleanup, nextException);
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
          tracker.setRunningCleanup(cleanup.enclosing);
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
