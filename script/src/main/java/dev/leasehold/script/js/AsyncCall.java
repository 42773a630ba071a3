package dev.leasehold.script.js;

import com.oracle.truffle.api.CallTarget;
import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.JSReadFrameSlotNode;
import com.oracle.truffle.js.nodes.access.JSWriteFrameSlotNode;
import com.oracle.truffle.js.nodes.control.AwaitNode;
import com.oracle.truffle.js.nodes.control.TryCatchNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import com.oracle.truffle.js.nodes.promise.AsyncRootNode;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.objects.Completion;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One call of an async function. It is its own promise reaction and its own job, where GraalJS
 * creates three function objects for the call and three more for each {@code await}. Jobs run in
 * the order that the language specifies.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class AsyncCall {
  private final CallTarget bodyTarget;
  private final MaterializedFrame frame;
  private final JSPromiseObject promise;

  /** The outcome of the awaited promise, while this call is in the job queue. */
  @Nullable Completion completion;

  private AsyncCall(CallTarget bodyTarget, MaterializedFrame frame, JSPromiseObject promise) {
    this.bodyTarget = bodyTarget;
    this.frame = frame;
    this.promise = promise;
  }

  void resume() {
    bodyTarget.call(
        (com.oracle.truffle.api.nodes.Node) null,
        JSArguments.createResumeArguments(frame, this, completion));
  }

  /** Creates the call and runs it to its first {@code await}. */
  static final class StartNode extends JavaScriptNode {
    private final BodyRoot bodyRoot;
    @Child private JSWriteFrameSlotNode contextWriter;

    StartNode(BodyRoot bodyRoot, JSWriteFrameSlotNode contextWriter) {
      this.bodyRoot = bodyRoot;
      this.contextWriter = contextWriter;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      AsyncCall call =
          new AsyncCall(
              bodyRoot.getCallTarget(), frame.materialize(), bodyRoot.promises.createPromise());
      // This is GraalJS's layout, because its nodes for "for await" resume the body too.
      contextWriter.executeWrite(
          frame, AsyncRootNode.createAsyncContext(call.bodyTarget, call, call.frame));
      call.bodyTarget.call(
          this, JSArguments.createResumeArguments(call.frame, call, Completion.Type.Normal, null));
      return call.promise;
    }

    @Override
    protected JavaScriptNode copyUninitialized(
        Set<Class<? extends com.oracle.truffle.api.instrumentation.Tag>> tags) {
      return new StartNode(bodyRoot, cloneUninitialized(contextWriter, tags));
    }
  }

  /**
   * Runs the function's body from where it was suspended, and settles the call's promise at its
   * end.
   */
  static final class BodyRoot extends JavaScriptRootNode {
    private final Promises promises;
    private final String name;
    @Child private JavaScriptNode body;
    @Child private JSWriteFrameSlotNode completionWriter;
    @Child private TryCatchNode.GetErrorObjectNode errorReader;

    BodyRoot(
        JSContext context,
        Promises promises,
        JavaScriptNode body,
        JSWriteFrameSlotNode completionWriter,
        SourceSection section,
        String name) {
      super(context.getLanguage(), section);
      this.promises = promises;
      this.name = name;
      this.body = body;
      this.completionWriter = completionWriter;
      this.errorReader = TryCatchNode.GetErrorObjectNode.create(context);
    }

    @Override
    public Object execute(VirtualFrame frame) {
      AsyncCall call =
          (AsyncCall) JSArguments.getResumeGeneratorOrPromiseCapability(frame.getArguments());
      MaterializedFrame bodyFrame = JSArguments.getResumeExecutionContext(frame.getArguments());
      completionWriter.executeWrite(
          bodyFrame, JSArguments.getResumeCompletion(frame.getArguments()));
      try {
        promises.resolve(call.promise, body.execute(bodyFrame));
      } catch (YieldException _) {
        // Suspended at an await.
      } catch (AbstractTruffleException error) {
        promises.reject(call.promise, errorReader.execute(error));
      }
      return Undefined.instance;
    }

    @Override
    public boolean isResumption() {
      return true;
    }

    @Override
    public String getName() {
      return name;
    }
  }

  /** An {@code await}. In an async generator it behaves as its superclass does. */
  static final class SuspendingNode extends AwaitNode {
    private final Promises promises;

    SuspendingNode(
        JSContext context,
        Promises promises,
        int stateSlot,
        JavaScriptNode expression,
        JSReadFrameSlotNode contextReader,
        JSReadFrameSlotNode completionReader) {
      super(context, stateSlot, expression, contextReader, completionReader, null);
      this.promises = promises;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      if (getStateAsInt(frame, stateSlot) != 0) {
        setStateAsInt(frame, stateSlot, 0);
        return resumeAwait(frame);
      }
      Object value = expression.execute(frame);
      if (((Object[]) readAsyncContextNode.execute(frame))
              [AsyncRootNode.GENERATOR_OBJECT_OR_PROMISE_CAPABILITY_INDEX]
          instanceof AsyncCall call) {
        promises.awaitValue(value, call);
        setStateAsInt(frame, stateSlot, 1);
        throw YieldException.AWAIT_NULL;
      }
      setStateAsInt(frame, stateSlot, 1);
      return suspendAwait(frame, value);
    }
  }
}
