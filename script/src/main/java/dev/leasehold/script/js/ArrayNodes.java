package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.nodes.UnexpectedResultException;
import com.oracle.truffle.js.nodes.JSTypesGen;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.CompoundWriteElementNode;
import com.oracle.truffle.js.nodes.access.JSTargetableNode;
import com.oracle.truffle.js.nodes.access.JSWriteFrameSlotNode;
import com.oracle.truffle.js.nodes.access.PropertySetNode;
import com.oracle.truffle.js.nodes.access.SuperPropertyReferenceNode;
import com.oracle.truffle.js.nodes.access.WriteElementNode;
import com.oracle.truffle.js.nodes.access.WritePropertyNode;
import com.oracle.truffle.js.nodes.control.DeletePropertyNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSAttributes;

/**
 * Interpreter nodes that can change an array's length or delete its properties. Each applies a
 * correction of {@link ArrayFunctions} after GraalJS's own operation.
 */
public final class ArrayNodes {
  private ArrayNodes() {}

  /** {@code target.length = value}, in strict mode. */
  static final class LengthWrite extends WritePropertyNode {
    LengthWrite(JavaScriptNode target, JavaScriptNode value, JSContext context) {
      super(target, value, Strings.LENGTH, false, context, true, false);
      cache = new LengthSetter(context, target instanceof SuperPropertyReferenceNode);
    }
  }

  private static final class LengthSetter extends PropertySetNode {
    LengthSetter(JSContext context, boolean isSuperProperty) {
      super(
          Strings.LENGTH,
          context,
          false,
          true,
          false,
          JSAttributes.getDefault(),
          false,
          isSuperProperty);
    }

    @Override
    protected void setValue(Object target, Object value, Object receiver) {
      super.setValue(target, value, receiver);
      ArrayFunctions.resetStorageIfEmpty(receiver);
    }

    @Override
    protected void setValueInt(Object target, int value, Object receiver) {
      setValue(target, value, receiver);
    }

    @Override
    protected void setValueDouble(Object target, double value, Object receiver) {
      setValue(target, value, receiver);
    }
  }

  /** {@code target[key] = value}, in strict mode. The key may be {@code "length"}. */
  static final class ElementWrite extends WriteElementNode {
    ElementWrite(
        JavaScriptNode target, JavaScriptNode key, JavaScriptNode value, JSContext context) {
      super(target, key, value, context, true, false);
    }

    @Override
    protected Object executeWithTargetAndIndex(
        VirtualFrame frame, Object target, Object key, Object receiver) {
      Object value = super.executeWithTargetAndIndex(frame, target, key, receiver);
      ArrayFunctions.resetStorageIfEmpty(receiver);
      return value;
    }

    @Override
    public int executeInt(VirtualFrame frame) throws UnexpectedResultException {
      return JSTypesGen.expectInteger(execute(frame));
    }

    @Override
    public double executeDouble(VirtualFrame frame) throws UnexpectedResultException {
      return expectDouble(execute(frame));
    }
  }

  /** Like {@link ElementWrite}, for an operator such as {@code -=}. */
  static final class CompoundElementWrite extends CompoundWriteElementNode {
    CompoundElementWrite(
        JavaScriptNode target,
        JavaScriptNode key,
        JavaScriptNode value,
        JSWriteFrameSlotNode keyWriter,
        JSContext context) {
      super(target, key, value, keyWriter, context, true, false);
    }

    @Override
    protected Object executeWithTargetAndIndex(
        VirtualFrame frame, Object target, Object key, Object receiver) {
      Object value = super.executeWithTargetAndIndex(frame, target, key, receiver);
      ArrayFunctions.resetStorageIfEmpty(receiver);
      return value;
    }

    @Override
    public int executeInt(VirtualFrame frame) throws UnexpectedResultException {
      return JSTypesGen.expectInteger(execute(frame));
    }

    @Override
    public double executeDouble(VirtualFrame frame) throws UnexpectedResultException {
      return expectDouble(execute(frame));
    }
  }

  /** {@code delete target[key]}, in strict mode. */
  public static final class Deletion extends JSTargetableNode {
    @Child private JavaScriptNode targetNode;
    @Child private JavaScriptNode keyNode;
    @Child private DeletePropertyNode deletion = DeletePropertyNode.create(true);

    public Deletion(JavaScriptNode targetNode, JavaScriptNode keyNode) {
      this.targetNode = targetNode;
      this.keyNode = keyNode;
    }

    @Override
    public JavaScriptNode getTarget() {
      return targetNode;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return executeWithTarget(frame, targetNode.execute(frame));
    }

    @Override
    public Object executeWithTarget(VirtualFrame frame, Object target) {
      return ArrayFunctions.deleteProperty(
          target, keyNode.execute(frame), deletion::executeEvaluated);
    }
  }

  private static double expectDouble(Object value) throws UnexpectedResultException {
    return value instanceof Integer integer ? integer : JSTypesGen.expectDouble(value);
  }
}
