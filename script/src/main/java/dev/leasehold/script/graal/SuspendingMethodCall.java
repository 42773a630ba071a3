package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.nodes.NodeUtil;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.JSTargetableNode;
import com.oracle.truffle.js.nodes.access.OptionalChainNode;
import com.oracle.truffle.js.nodes.access.PropertyNode;
import com.oracle.truffle.js.nodes.access.ReadElementNode;
import com.oracle.truffle.js.nodes.control.ResumableNode;
import com.oracle.truffle.js.nodes.control.SuspendNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A method call in the interpreter that contains {@code await} or {@code yield}. GraalJS would
 * evaluate the arguments before it reads the method, and so also where that read throws or ends an
 * optional chain.
 */
final class SuspendingMethodCall extends JavaScriptNode implements ResumableNode.WithObjectState {
  @Child private JSTargetableNode method;

  /** A call of a function that returns its arguments as an array. */
  @Child private JavaScriptNode arguments;

  /** What was evaluated before a suspension. */
  private static final class Operands {
    @Nullable Object target;
    @Nullable Object function;
  }

  SuspendingMethodCall(JSTargetableNode method, JavaScriptNode arguments) {
    this.method = method;
    this.arguments = arguments;
  }

  static boolean isNeededFor(JavaScriptNode function, JavaScriptNode[] arguments) {
    JavaScriptNode access =
        function instanceof OptionalChainNode.ShortCircuitTargetableNode optional
            ? optional.getExpressionNode()
            : function;
    return (access instanceof PropertyNode
            || access instanceof ReadElementNode
            || access instanceof OptionalChainNode.OptionalTargetableNode)
        && Stream.concat(Stream.of(function), Stream.of(arguments))
            .anyMatch(
                operand -> NodeUtil.findFirstNodeInstance(operand, SuspendNode.class) != null);
  }

  @Override
  public Object execute(VirtualFrame frame) {
    return callMethod(frame, new Operands());
  }

  @Override
  public Object resume(VirtualFrame frame, int stateSlot) {
    Operands operands =
        getStateAndReset(frame, stateSlot) instanceof Operands saved ? saved : new Operands();
    try {
      return callMethod(frame, operands);
    } catch (YieldException suspension) {
      setState(frame, stateSlot, operands);
      throw suspension;
    }
  }

  private Object callMethod(VirtualFrame frame, Operands operands) {
    if (operands.target == null) {
      operands.target = method.evaluateTarget(frame);
    }
    if (operands.function == null) {
      operands.function = method.executeWithTarget(frame, operands.target);
    }
    Object[] values = (Object[]) ((JSArrayObject) arguments.execute(frame)).getArray();
    return JSRuntime.call(
        operands.function,
        JSTargetableNode.evaluateReceiver(method.getTarget(), frame, operands.target),
        values,
        this);
  }
}
