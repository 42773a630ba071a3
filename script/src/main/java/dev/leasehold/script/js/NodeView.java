package dev.leasehold.script.js;

import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSNonProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.state.Node;
import org.jspecify.annotations.Nullable;

/**
 * The script object that stands for a state node in one handler. For an array and a dictionary, the
 * script sees another object, {@link #scriptObject}, which delegates to this one.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
class NodeView extends JSNonProxyObject {
  final Node node;
  final ViewTable views;
  JSObject scriptObject = this;

  NodeView(Shape shape, JSDynamicObject prototype, Node node, ViewTable views) {
    super(shape, prototype);
    this.node = node;
    this.views = views;
  }

  /** Returns the view behind a script value, or null if the value is not state. */
  static @Nullable NodeView findView(Object value) {
    Object candidate = value;
    if (value instanceof JSArrayObject array) {
      candidate = array.getArray();
    } else if (value instanceof JSProxyObject proxy) {
      candidate = proxy.getProxyTarget();
    }
    return candidate instanceof NodeView view && view.scriptObject == value ? view : null;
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
}
