package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.nodes.UnexpectedResultException;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.JSTypesGen;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.access.JSTargetableNode;
import com.oracle.truffle.js.nodes.access.JSWriteFrameSlotNode;
import com.oracle.truffle.js.nodes.access.OptionalChainNode;
import com.oracle.truffle.js.nodes.access.PropertySetNode;
import com.oracle.truffle.js.nodes.access.SuperPropertyReferenceNode;
import com.oracle.truffle.js.nodes.access.WriteElementNode;
import com.oracle.truffle.js.nodes.access.WritePropertyNode;
import com.oracle.truffle.js.nodes.control.DeletePropertyNode;
import com.oracle.truffle.js.nodes.control.ResumableNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import com.oracle.truffle.js.runtime.JSException;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import org.jspecify.annotations.Nullable;

/**
 * The nodes with which the interpreter, and compiled code outside its fast paths, access
 * properties. They apply {@link PropertyWrites}. All code is in strict mode.
 */
public final class PropertyNodes {
  private PropertyNodes() {}

  /** {@code target.name = value}. */
  static final class NamedWrite extends WritePropertyNode {
    NamedWrite(Realm realm, JavaScriptNode target, TruffleString name, JavaScriptNode value) {
      super(target, value, name, false, realm.context, true, false);
      cache = new NamedSetter(realm, name, target instanceof SuperPropertyReferenceNode);
    }
  }

  /** The part of {@link NamedWrite} that follows the evaluation of its operands. */
  public static final class NamedSetter extends PropertySetNode {
    private final Realm realm;
    private final boolean isPrototypeKey;

    /**
     * Saves the cost of an exception at a site that has overridden an inherited property before.
     */
    private boolean hasOverridden;

    public NamedSetter(Realm realm, TruffleString name, boolean isSuperProperty) {
      super(
          name,
          realm.context,
          false,
          true,
          false,
          JSAttributes.getDefault(),
          false,
          isSuperProperty);
      this.realm = realm;
      isPrototypeKey = name.equals(JSObject.PROTO);
    }

    @Override
    protected void setValue(Object target, Object value, Object receiver) {
      if (isPrototypeKey
          && receiver instanceof JSObject object
          && PropertyWrites.inheritsPrototypeAccessor(realm, target)) {
        if ((value instanceof JSObject || value.equals(Null.instance))
            && !object.setPrototypeOf((JSDynamicObject) value)) {
          throw Values.createTypeError(
              "Cannot set __proto__: the object is not extensible, or would inherit from itself");
        }
        return;
      }
      if (!hasOverridden
          || !PropertyWrites.overrideInherited(realm, target, key, value, receiver)) {
        try {
          super.setValue(target, value, receiver);
        } catch (JSException error) {
          if (!PropertyWrites.overrideInherited(realm, target, key, value, receiver)) {
            throw error;
          }
          hasOverridden = true;
        }
      }
      PropertyWrites.finishWrite(receiver, value);
    }

    @Override
    protected void setValueInt(Object target, int value, Object receiver) {
      setValue(target, value, receiver);
    }

    @Override
    protected void setValueDouble(Object target, double value, Object receiver) {
      setValue(target, value, receiver);
    }

    @Override
    protected void setValueBoolean(Object target, boolean value, Object receiver) {
      setValue(target, value, receiver);
    }
  }

  /** {@code target[key] = value}, also with an operator such as {@code -=}. */
  public static final class ElementWrite extends WriteElementNode {
    private final Realm realm;

    /** Creates a node for {@link #writeElement} only. */
    public ElementWrite(Realm realm) {
      this(realm, null, null, null);
    }

    ElementWrite(
        Realm realm,
        @Nullable JavaScriptNode target,
        @Nullable JavaScriptNode key,
        @Nullable JavaScriptNode value) {
      super(target, key, value, realm.context, true, false);
      this.realm = realm;
    }

    public void writeElement(Object target, Object key, Object value, Object receiver) {
      Object name = Values.toReusableKey(target, key);
      try {
        if (name instanceof Integer index) {
          executeWithTargetAndIndexAndValue(target, index.intValue(), value, receiver);
        } else {
          executeWithTargetAndIndexAndValue(target, name, value, receiver);
        }
      } catch (JSException error) {
        if (!PropertyWrites.overrideInherited(realm, target, name, value, receiver)) {
          throw error;
        }
      }
      PropertyWrites.finishWrite(receiver, value);
    }

    @Override
    protected Object executeWithTargetAndIndex(
        VirtualFrame frame, Object target, Object key, Object receiver) {
      Object value = getValue().execute(frame);
      writeElement(target, key, value, receiver);
      return value;
    }

    @Override
    protected Object executeWithTargetAndIndex(
        VirtualFrame frame, Object target, int index, Object receiver) {
      return executeWithTargetAndIndex(frame, target, (Object) index, receiver);
    }

    @Override
    public int executeInt(VirtualFrame frame) throws UnexpectedResultException {
      return JSTypesGen.expectInteger(execute(frame));
    }

    @Override
    public double executeDouble(VirtualFrame frame) throws UnexpectedResultException {
      Object value = execute(frame);
      return value instanceof Integer integer ? integer : JSTypesGen.expectDouble(value);
    }
  }

  /**
   * The key of {@code target[key] += value}, which it also passes to the read. GraalJS does that
   * only after an {@code await} in the value, so the read would get {@code undefined} as its key.
   */
  static final class CompoundKey extends JavaScriptNode {
    @Child private JavaScriptNode keyNode;
    @Child private JSWriteFrameSlotNode keyWriter;

    CompoundKey(JavaScriptNode keyNode, JSWriteFrameSlotNode keyWriter) {
      this.keyNode = keyNode;
      this.keyWriter = keyWriter;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      Object key = keyNode.execute(frame);
      Object name = key instanceof JSObject ? JSRuntime.toPropertyKey(key) : key;
      keyWriter.executeWrite(frame, name);
      return name;
    }
  }

  /** {@code delete target[key]}. */
  public static final class Deletion extends JSTargetableNode
      implements ResumableNode.WithObjectState {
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
      Object target = evaluateOptionalTarget(frame);
      return target == null ? true : executeWithTarget(frame, target);
    }

    @Override
    public Object executeWithTarget(VirtualFrame frame, Object target) {
      return ArrayFunctions.deleteProperty(
          target, keyNode.execute(frame), deletion::executeEvaluated);
    }

    /** Returns null if an optional chain ends early. */
    private @Nullable Object evaluateOptionalTarget(VirtualFrame frame) {
      try {
        return targetNode.execute(frame);
      } catch (OptionalChainNode.ShortCircuitException _) {
        return null;
      }
    }

    /** Keeps the target across an {@code await} in the key. */
    @Override
    public Object resume(VirtualFrame frame, int stateSlot) {
      Object target =
          getStateAndReset(frame, stateSlot) instanceof Object[] saved
              ? saved[0]
              : evaluateOptionalTarget(frame);
      try {
        return target == null ? true : executeWithTarget(frame, target);
      } catch (YieldException suspension) {
        setState(frame, stateSlot, new Object[] {target});
        throw suspension;
      }
    }
  }

  /** {@code target.__proto__}. */
  static final class PrototypeRead extends JSTargetableNode {
    private final Realm realm;
    @Child private JavaScriptNode targetNode;

    PrototypeRead(Realm realm, JavaScriptNode targetNode) {
      this.realm = realm;
      this.targetNode = targetNode;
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
      JSObject object = (JSObject) JSRuntime.toObject(evaluateReceiver(targetNode, frame, target));
      return PropertyWrites.inheritsPrototypeAccessor(realm, object)
          ? object.getPrototypeOf()
          : JSObject.get(object, JSObject.PROTO);
    }
  }
}
