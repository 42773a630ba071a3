package dev.leasehold.script.js;

import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSShape;
import dev.leasehold.script.state.Node;
import org.jspecify.annotations.Nullable;

/**
 * Plain objects and arrays that an earlier step of the running handler copied into the state. Each
 * is frozen, so that a write throws instead of being lost, and still equals its copy, so that
 * {@code list.filter((other) => other !== entry)} works after an {@code await}.
 */
@SuppressWarnings("ReferenceEquality") // Nodes have identity.
public final class CopiedValues {
  private static final HiddenKey COPY = new HiddenKey("copy");

  private CopiedValues() {}

  static void freezeOriginal(JSObject original, Node copy) {
    JSObjectUtil.putHiddenProperty(original, COPY, copy);
    original.setIntegrityLevel(true, true);
  }

  /** Returns whether one of the values is the state's copy of the other. */
  public static boolean areOriginalAndCopy(Object left, Object right) {
    return left instanceof JSObject first
        && right instanceof JSObject second
        && (isOriginalOf(first, second) || isOriginalOf(second, first));
  }

  /**
   * Returns false if {@link #areOriginalAndCopy} is false for {@code value} and any other value.
   */
  static boolean mayHaveCounterpart(Object value) {
    return value instanceof JSObject object
        && (findCopy(object) != null || NodeView.findView(object) != null);
  }

  private static boolean isOriginalOf(JSObject original, JSObject candidate) {
    Object copy = findCopy(original);
    NodeView view = copy == null ? null : NodeView.findView(candidate);
    return view != null && view.node == copy;
  }

  private static @Nullable Object findCopy(JSObject object) {
    return JSShape.isExtensible(object.getShape())
        ? null
        : JSObjectUtil.getHiddenProperty(object, COPY);
  }
}
