package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.function.BlockScopeNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.Set;

/**
 * Adds a check for a stop request to each {@code catch} and {@code finally} block. GraalJS checks
 * only in loops and when a function returns normally, and {@code function f() { try { f(); }
 * finally { f(); } }} does neither.
 */
final class InterruptibleNodeFactory extends com.oracle.truffle.js.nodes.NodeFactory {
  private final Realm realm;

  InterruptibleNodeFactory(Realm realm) {
    this.realm = realm;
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
