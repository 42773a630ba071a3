package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.NodeFactory;
import com.oracle.truffle.js.nodes.NodeFactory.BinaryOperation;
import com.oracle.truffle.js.nodes.NodeFactory.UnaryOperation;
import com.oracle.truffle.js.nodes.access.JSConstantNode;
import com.oracle.truffle.js.nodes.access.JSTargetableNode;
import com.oracle.truffle.js.nodes.access.JSWriteFrameSlotNode;
import com.oracle.truffle.js.nodes.access.WriteElementNode;
import com.oracle.truffle.js.nodes.access.WritePropertyNode;
import com.oracle.truffle.js.nodes.binary.JSEqualNode;
import com.oracle.truffle.js.nodes.binary.JSIdenticalNode;
import com.oracle.truffle.js.nodes.function.BlockScopeNode;
import com.oracle.truffle.js.nodes.function.FunctionBodyNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.Set;

/**
 * Builds the syntax tree of scripts. It makes each function run its compiled code if it has any,
 * and adds a check for a stop request to each {@code catch} and {@code finally} block: GraalJS
 * checks only in loops and when a function returns normally, and {@code function f() { try { f(); }
 * finally { f(); } }} does neither.
 */
final class ScriptNodeFactory extends NodeFactory {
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

  @Override
  public JavaScriptNode createBinary(
      JSContext context, BinaryOperation operation, JavaScriptNode left, JavaScriptNode right) {
    if (left instanceof JSConstantNode || right instanceof JSConstantNode) {
      return super.createBinary(context, operation, left, right);
    }
    return switch (operation) {
      case IDENTICAL, EQUAL -> new Equality(operation == BinaryOperation.IDENTICAL, left, right);
      case NOT_IDENTICAL, NOT_EQUAL ->
          createUnary(
              UnaryOperation.NOT,
              new Equality(operation == BinaryOperation.NOT_IDENTICAL, left, right));
      default -> super.createBinary(context, operation, left, right);
    };
  }

  @Override
  public WritePropertyNode createWriteProperty(
      JavaScriptNode target,
      TruffleString name,
      JavaScriptNode value,
      JSContext context,
      boolean isStrict) {
    return name.equals(Strings.LENGTH)
        ? new ArrayNodes.LengthWrite(target, value, context)
        : super.createWriteProperty(target, name, value, context, isStrict);
  }

  @Override
  public WriteElementNode createWriteElementNode(
      JavaScriptNode target,
      JavaScriptNode key,
      JavaScriptNode value,
      JSContext context,
      boolean isStrict) {
    return new ArrayNodes.ElementWrite(target, key, value, context);
  }

  @Override
  public WriteElementNode createCompoundWriteElementNode(
      JavaScriptNode target,
      JavaScriptNode key,
      JavaScriptNode value,
      JSWriteFrameSlotNode keyWriter,
      JSContext context,
      boolean isStrict) {
    return new ArrayNodes.CompoundElementWrite(target, key, value, keyWriter, context);
  }

  @Override
  public JSTargetableNode createDeleteProperty(
      JavaScriptNode target, JavaScriptNode key, boolean isStrict) {
    return new ArrayNodes.Deletion(target, key);
  }

  /** {@code ===} or {@code ==}, with the rule of {@link CopiedValues}. */
  private static final class Equality extends JavaScriptNode {
    @Child private JavaScriptNode left;
    @Child private JavaScriptNode right;
    @Child private JavaScriptNode comparison;

    Equality(boolean isStrict, JavaScriptNode left, JavaScriptNode right) {
      this.left = left;
      this.right = right;
      comparison =
          isStrict ? JSIdenticalNode.createStrictEqualityComparison() : JSEqualNode.create();
    }

    @Override
    public Object execute(VirtualFrame frame) {
      Object first = left.execute(frame);
      Object second = right.execute(frame);
      return CopiedValues.areOriginalAndCopy(first, second)
          || (comparison instanceof JSIdenticalNode strict
              ? strict.executeBoolean(first, second)
              : ((JSEqualNode) comparison).executeBoolean(first, second));
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new Equality(
          comparison instanceof JSIdenticalNode,
          cloneUninitialized(left, materializedTags),
          cloneUninitialized(right, materializedTags));
    }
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
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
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
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new StopCheck();
    }
  }
}
