package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.nodes.Node;
import com.oracle.truffle.api.nodes.NodeUtil;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.JSFrameSlot;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.NodeFactory;
import com.oracle.truffle.js.nodes.access.JSConstantNode;
import com.oracle.truffle.js.nodes.access.JSReadFrameSlotNode;
import com.oracle.truffle.js.nodes.access.JSTargetableNode;
import com.oracle.truffle.js.nodes.access.JSWriteFrameSlotNode;
import com.oracle.truffle.js.nodes.access.ObjectLiteralNode.ObjectLiteralMemberNode;
import com.oracle.truffle.js.nodes.access.OptionalChainNode;
import com.oracle.truffle.js.nodes.access.WriteElementNode;
import com.oracle.truffle.js.nodes.access.WritePropertyNode;
import com.oracle.truffle.js.nodes.control.EmptyNode;
import com.oracle.truffle.js.nodes.control.SuspendNode;
import com.oracle.truffle.js.nodes.function.AbstractFunctionArgumentsNode;
import com.oracle.truffle.js.nodes.function.BlockScopeNode;
import com.oracle.truffle.js.nodes.function.FunctionBodyNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.ScriptOrModule;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.legacy.CleanupNodes;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the syntax tree of scripts. It makes each function run its compiled code if it has any,
 * counts nested calls, and adds a check for a stop request to each {@code catch} and {@code
 * finally} block: GraalJS checks only in loops and when a function returns normally, and {@code
 * function f() { try { f(); } finally { f(); } }} does neither.
 */
class ScriptNodeFactory extends NodeFactory {
  private final Realm realm;
  private final Object argumentCollector;
  private final SuspendedSpreads spreads;

  ScriptNodeFactory(Realm realm) {
    this.realm = realm;
    argumentCollector =
        realm.createFunction(
            "collectArguments", 0, arguments -> realm.createArray(arguments.toArray()));
    spreads = new SuspendedSpreads(realm, argumentCollector);
  }

  @Override
  public FunctionBodyNode createFunctionBody(JavaScriptNode body) {
    return super.createFunctionBody(new CompiledCodeEntry(new CountedCall(body)));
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
    CleanupNodes nodes = realm.cleanups == null ? null : realm.cleanups.nodes;
    return super.createTryCatch(
        context,
        nodes == null ? tryBlock : nodes.wrapTryBlock(tryBlock, catchBlock, false),
        createExprBlock(
            new StopCheck(),
            nodes == null ? catchBlock : nodes.wrapCleanupBlock(catchBlock, false)),
        writeErrorVariable,
        blockScope,
        destructuring,
        condition);
  }

  @Override
  public JavaScriptNode createTryFinally(JavaScriptNode tryBlock, JavaScriptNode finallyBlock) {
    // Loops and patterns have finally blocks of their own, which are not in the source.
    if (realm.cleanups == null || !finallyBlock.hasSourceSection()) {
      return super.createTryFinally(tryBlock, createExprBlock(new StopCheck(), finallyBlock));
    }
    CleanupNodes nodes = realm.cleanups.nodes;
    return super.createTryFinally(
        nodes.wrapTryBlock(tryBlock, finallyBlock, true),
        createExprBlock(new StopCheck(), nodes.wrapCleanupBlock(finallyBlock, true)));
  }

  @Override
  public JavaScriptNode createAsyncIteratorCloseWrapper(
      JSContext context,
      JSFrameSlot stateSlot,
      JavaScriptNode loop,
      JavaScriptNode iterator,
      JSReadFrameSlotNode asyncContext,
      JSReadFrameSlotNode asyncResult) {
    UnaryOperator<JavaScriptNode> addClosing =
        body ->
            super.createAsyncIteratorCloseWrapper(
                context, stateSlot, body, iterator, asyncContext, asyncResult);
    return realm.cleanups == null
        ? addClosing.apply(loop)
        : realm.cleanups.loopNodes.wrapLoopBody(loop, addClosing);
  }

  @Override
  public JavaScriptNode createAsyncIteratorNext(
      JSContext context,
      JSFrameSlot stateSlot,
      JavaScriptNode iterator,
      JSReadFrameSlotNode asyncContext,
      JSReadFrameSlotNode asyncResult) {
    JavaScriptNode next =
        super.createAsyncIteratorNext(context, stateSlot, iterator, asyncContext, asyncResult);
    return realm.cleanups == null ? next : realm.cleanups.loopNodes.wrapNextResult(next);
  }

  @Override
  public JavaScriptNode createGeneratorBody(
      JSContext context,
      JavaScriptNode body,
      JSWriteFrameSlotNode writeYieldValue,
      JSReadFrameSlotNode readYieldResult,
      SourceSection section,
      TruffleString name,
      ScriptOrModule module) {
    return super.createGeneratorBody(
        context, new CountedCall(body), writeYieldValue, readYieldResult, section, name, module);
  }

  @Override
  public JSTargetableNode createReadProperty(
      JSContext context, JavaScriptNode target, TruffleString name) {
    return createReadProperty(context, target, name, false);
  }

  @Override
  public JSTargetableNode createReadProperty(
      JSContext context, JavaScriptNode target, TruffleString name, boolean isMethod) {
    return name.equals(JSObject.PROTO)
        ? new PropertyNodes.PrototypeRead(realm, target)
        : super.createReadProperty(context, target, name, isMethod);
  }

  @Override
  public JSTargetableNode createReadGlobalProperty(JSContext context, TruffleString name) {
    return UrlVariable.appliesTo(realm, name)
        ? new UrlVariable(realm)
        : super.createReadGlobalProperty(context, name);
  }

  @Override
  public WritePropertyNode createWriteProperty(
      JavaScriptNode target,
      TruffleString name,
      JavaScriptNode value,
      JSContext context,
      boolean isStrict) {
    return new PropertyNodes.NamedWrite(realm, target, name, value);
  }

  @Override
  public WriteElementNode createWriteElementNode(
      JavaScriptNode target,
      JavaScriptNode key,
      JavaScriptNode value,
      JSContext context,
      boolean isStrict) {
    return new PropertyNodes.ElementWrite(realm, target, key, value);
  }

  @Override
  public WriteElementNode createCompoundWriteElementNode(
      JavaScriptNode target,
      JavaScriptNode key,
      JavaScriptNode value,
      @Nullable JSWriteFrameSlotNode keyWriter,
      JSContext context,
      boolean isStrict) {
    return new PropertyNodes.ElementWrite(
        realm,
        target,
        keyWriter == null ? key : new PropertyNodes.CompoundKey(key, keyWriter),
        value);
  }

  @Override
  public JSTargetableNode createDeleteProperty(
      JavaScriptNode target, JavaScriptNode key, boolean isStrict) {
    return new PropertyNodes.Deletion(target, key);
  }

  @Override
  public JavaScriptNode createFunctionCall(
      JSContext context, JavaScriptNode callee, JavaScriptNode[] writtenArguments) {
    JavaScriptNode[] arguments = spreads.copyArguments(writtenArguments);
    JavaScriptNode function = restoreReceiver(callee);
    return SuspendingMethodCall.isNeededFor(function, arguments)
        ? new SuspendingMethodCall(
            (JSTargetableNode) function,
            super.createFunctionCall(context, createConstant(argumentCollector), arguments))
        : super.createFunctionCall(context, function, arguments);
  }

  @Override
  public JavaScriptNode createFunctionCallWithNewTarget(
      JSContext context, JavaScriptNode callee, JavaScriptNode[] arguments) {
    return super.createFunctionCallWithNewTarget(context, callee, spreads.copyArguments(arguments));
  }

  @Override
  public AbstractFunctionArgumentsNode createFunctionArguments(
      JSContext context, JavaScriptNode[] arguments) {
    return super.createFunctionArguments(context, spreads.copyArguments(arguments));
  }

  @Override
  public JavaScriptNode createArrayLiteralWithSpread(JSContext context, JavaScriptNode[] elements) {
    return super.createArrayLiteralWithSpread(context, spreads.copyElements(elements));
  }

  @Override
  @SuppressWarnings("NonApiType") // GraalJS declares the parameter.
  public JavaScriptNode createObjectLiteral(
      JSContext context, ArrayList<ObjectLiteralMemberNode> members) {
    return super.createObjectLiteral(context, new ArrayList<>(spreads.copyMembers(members)));
  }

  @Override
  public JavaScriptNode createOptionalChain(JavaScriptNode chain) {
    return chain instanceof PropertyNodes.Deletion
        ? chain
        : super.createOptionalChain(boxSuspendingAccess(chain));
  }

  @Override
  public JavaScriptNode createOptionalChainShortCircuit(JavaScriptNode value) {
    return super.createOptionalChainShortCircuit(boxSuspendingAccess(value));
  }

  /** GraalJS would ask integer arithmetic for a double, which gives wrong results. */
  @Override
  public JavaScriptNode createArrayLiteral(JSContext context, JavaScriptNode[] elements) {
    return super.createArrayLiteral(
        context,
        Stream.of(elements)
            .map(
                element ->
                    element instanceof JSConstantNode || element instanceof EmptyNode
                        ? element
                        : new BoxedValue(element))
            .toArray(JavaScriptNode[]::new));
  }

  /**
   * GraalJS saves the operands of a suspending access only if its parent accepts any node in its
   * place. The nodes of an optional chain do not, so the operands would be evaluated twice.
   */
  private static JavaScriptNode boxSuspendingAccess(JavaScriptNode node) {
    return node instanceof JSTargetableNode
            && NodeUtil.findFirstNodeInstance(node, SuspendNode.class) != null
        ? new BoxedValue(node)
        : node;
  }

  /** Reverses {@link #boxSuspendingAccess}, because a call needs the target of its access. */
  private JavaScriptNode restoreReceiver(JavaScriptNode callee) {
    for (Node child : callee.getChildren()) {
      if (child instanceof BoxedValue boxed) {
        if (callee instanceof OptionalChainNode) {
          return super.createOptionalChain(boxed.value);
        } else if (callee instanceof OptionalChainNode.ShortCircuitNode) {
          return super.createOptionalChainShortCircuit(boxed.value);
        }
      }
    }
    return callee instanceof BoxedValue boxed ? boxed.value : callee;
  }

  /** Hides a node's class and its methods for primitive results. */
  private static final class BoxedValue extends JavaScriptNode {
    @Child private JavaScriptNode value;

    BoxedValue(JavaScriptNode value) {
      this.value = value;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return value.execute(frame);
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new BoxedValue(cloneUninitialized(value, materializedTags));
    }
  }

  /** The body of a function or generator, which counts toward {@link Realm#MAX_CALL_DEPTH}. */
  private final class CountedCall extends JavaScriptNode {
    @Child private JavaScriptNode body;

    CountedCall(JavaScriptNode body) {
      this.body = body;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      realm.enterCall();
      try {
        return body.execute(frame);
      } finally {
        realm.leaveCall();
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new CountedCall(cloneUninitialized(body, materializedTags));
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
