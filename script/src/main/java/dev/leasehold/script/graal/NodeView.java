package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.DynamicObjectLibrary;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSDictionary;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSNonProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The script object that stands for a state node in one handler. For an array, a dictionary and an
 * {@link AdoptedObject}, the script sees another object, {@link #scriptObject}, which delegates to
 * this one.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
class NodeView extends JSNonProxyObject {
  final Node node;
  final ViewTable views;
  JSObject scriptObject = this;
  private boolean isLocal;

  NodeView(Shape shape, JSDynamicObject prototype, Node node, ViewTable views) {
    super(shape, prototype);
    this.node = node;
    this.views = views;
  }

  /** Returns the view behind a script value, or null if the value is not state. */
  static @Nullable NodeView findView(Object value) {
    NodeView view = findViewOfAnyHandler(value);
    if (view != null) {
      view.views.requireRunning();
    }
    return view;
  }

  static @Nullable NodeView findViewOfAnyHandler(Object value) {
    Object candidate = value;
    if (value instanceof JSArrayObject array) {
      candidate = array.getArray();
    } else if (value instanceof JSProxyObject proxy) {
      candidate = proxy.getProxyTarget();
    } else if (isHashTableObject(value)) {
      candidate = JSObjectUtil.getHiddenProperty((JSObject) value, AdoptedObject.TABLE_KEY);
    }
    return candidate instanceof NodeView view && view.scriptObject == value ? view : null;
  }

  static boolean isHashTableObject(Object value) {
    return value instanceof JSObject object && JSDictionary.isJSDictionaryObject(object);
  }

  /** Returns whether this is a {@code SortedMap} that was never stored, and so adopts no value. */
  final boolean isLocal() {
    return isLocal && !node.isSaved();
  }

  final void setLocal(boolean local) {
    isLocal = local;
  }

  /** Requires that the node is an object. */
  final void putEntry(String key, Object value) {
    views.applyPendingWrite();
    ((ObjectNode) node).put(views.getTransaction(node), key, views.adoptValue(value));
  }

  /**
   * Discards the properties of the script's object, except hidden ones such as its {@code WeakMap}
   * entries.
   */
  final void resetShape(Shape emptyShape) {
    Shape shape = scriptObject.getShape();
    Map<Object, Object> hiddenValues = Map.of();
    if (!views.factory.realm.plainObjects.layoutsByShape.containsKey(shape)) {
      hiddenValues = new LinkedHashMap<>();
      for (Property property : shape.getPropertyListInternal(true)) {
        if (property.isHidden() && property.getKey() != JSObject.HIDDEN_PROTO) {
          hiddenValues.put(
              property.getKey(), JSDynamicObject.getOrNull(scriptObject, property.getKey()));
        }
      }
    }
    DynamicObjectLibrary.getUncached().resetShape(scriptObject, emptyShape);
    hiddenValues.forEach((key, value) -> JSObjectUtil.putHiddenProperty(scriptObject, key, value));
  }

  static InvalidValueException createIntegrityError() {
    return new InvalidValueException(
        "was frozen, sealed or given another prototype, which cannot be saved");
  }

  static RuntimeException createAttributeError() {
    return Values.createTypeError(
        "A property in state must be a writable, enumerable and configurable value");
  }

  static RuntimeException createUnsupportedError() {
    return Values.createTypeError("State cannot be frozen, sealed or given another prototype");
  }

  /** Catches up with what other handlers, or an undo, have done to the node. */
  void refresh() {}

  /**
   * Moves changes that GraalJS made without a callback into the node, or throws {@link
   * InvalidValueException}.
   */
  void flush() {}

  /** Hides, until {@link #refresh}, what GraalJS can read without a callback. */
  void revoke() {}
}
