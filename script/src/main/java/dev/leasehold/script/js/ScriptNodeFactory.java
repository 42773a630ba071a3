package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.JSFrameSlot;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.GetIteratorUnaryNode;
import com.oracle.truffle.js.nodes.access.IteratorGetNextValueNode;
import com.oracle.truffle.js.nodes.access.JSReadFrameSlotNode;
import com.oracle.truffle.js.nodes.access.JSWriteFrameSlotNode;
import com.oracle.truffle.js.nodes.function.BlockScopeNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.objects.ScriptOrModule;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.Set;

/**
 * Builds the syntax tree of scripts. It replaces some of GraalJS's nodes with cheaper ones, and
 * adds a check for a stop request to each {@code catch} and {@code finally} block: GraalJS checks
 * only in loops and when a function returns normally, and {@code function f() { try { f(); }
 * finally { f(); } }} does neither.
 */
final class ScriptNodeFactory extends com.oracle.truffle.js.nodes.NodeFactory {
  private final Realm realm;

  private final Promises promises;
  private final ArrayIteration arrayIteration;

  ScriptNodeFactory(Realm realm, Promises promises) {
    this.realm = realm;
    this.promises = promises;
    this.arrayIteration = new ArrayIteration(realm);
  }

  @Override
  public JavaScriptNode createAsyncFunctionBody(
      JSContext context,
      JavaScriptNode body,
      JSWriteFrameSlotNode contextWriter,
      JSReadFrameSlotNode contextReader,
      JSWriteFrameSlotNode completionWriter,
      SourceSection section,
      TruffleString name,
      ScriptOrModule module) {
    return new AsyncCall.StartNode(
        new AsyncCall.BodyRoot(
            context, promises, body, completionWriter, section, String.valueOf(name)),
        contextWriter);
  }

  @Override
  public JavaScriptNode createAwait(
      JSContext context,
      JSFrameSlot stateSlot,
      JavaScriptNode expression,
      JSReadFrameSlotNode contextReader,
      JSReadFrameSlotNode completionReader) {
    return new AsyncCall.SuspendingNode(
        context, promises, stateSlot.getIndex(), expression, contextReader, completionReader);
  }

  @Override
  public GetIteratorUnaryNode createGetIterator(JavaScriptNode iterable) {
    return arrayIteration.new BeginNode(iterable);
  }

  @Override
  public JavaScriptNode createIteratorGetNextValue(
      JSContext context,
      JavaScriptNode recordReader,
      JavaScriptNode endValue,
      boolean setDone,
      boolean readValue) {
    return arrayIteration
    .new NextValueNode(
        recordReader, IteratorGetNextValueNode.create(context, null, endValue, setDone, readValue));
  }

  @Override
  public JavaScriptNode createTryCatch(
      JSContext context,
      JavaScriptNode tryBlock,
      JavaScriptNode catchBlock,
      JavaScriptNode writeErrorVariable,
      BlockScopeNode blockScope,
      JavaScriptNode destructuring,
      JavaScriptNode condition) {
    return super.createTryCatch(
        context,
        tryBlock,
        createExprBlock(new StopCheck(), catchBlock),
        writeErrorVariable,
        blockScope,
        destructuring,
        condition);
  }

  @Override
  public JavaScriptNode createTryFinally(JavaScriptNode tryBlock, JavaScriptNode finallyBlock) {
    return super.createTryFinally(tryBlock, createExprBlock(new StopCheck(), finallyBlock));
  }

  /** Calls no method, because it may run with the stack nearly full. */
  private final class StopCheck extends JavaScriptNode {
    @Override
    public Object execute(VirtualFrame frame) {
      Error error = realm.execution == null ? null : realm.execution.stopRequest;
      if (error != null) {
        throw error;
      }
      return Undefined.instance;
    }

    @Override
    protected JavaScriptNode copyUninitialized(
        Set<Class<? extends com.oracle.truffle.api.instrumentation.Tag>> materializedTags) {
      return new StopCheck();
    }
  }
}
