package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.function.BlockScopeNode;
import com.oracle.truffle.js.nodes.function.FunctionBodyNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.Set;

/**
 * Builds the syntax tree of scripts. It makes each function run its compiled code if it has any,
 * and adds a check for a stop request to each {@code catch} and {@code finally} block: GraalJS
 * checks only in loops and when a function returns normally, and {@code function f() { try { f(); }
 * finally { f(); } }} does neither.
 */
final class ScriptNodeFactory extends com.oracle.truffle.js.nodes.NodeFactory {
  private final Realm realm;

  ScriptNodeFactory(Realm realm) {
    this.realm = realm;
  }

  @Override
  public FunctionBodyNode createFunctionBody(JavaScriptNode body) {
    return super.createFunctionBody(new CompiledCodeEntry(body));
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

  /** Serves calls from built-ins and from interpreted functions. */
  private final class CompiledCodeEntry extends JavaScriptNode {
    @Child private JavaScriptNode body;

    CompiledCodeEntry(JavaScriptNode body) {
      this.body = body;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      FunctionCode code = realm.getCode(JSFrameUtil.getFunctionObjectNoCast(frame));
      if (!code.equals(FunctionCode.INTERPRETED)) {
        return code.callWithFrame(frame);
      }
      realm.hasInterpreted = true;
      return body.execute(frame);
    }

    @Override
    protected JavaScriptNode copyUninitialized(
        Set<Class<? extends com.oracle.truffle.api.instrumentation.Tag>> materializedTags) {
      return new CompiledCodeEntry(cloneUninitialized(body, materializedTags));
    }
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
