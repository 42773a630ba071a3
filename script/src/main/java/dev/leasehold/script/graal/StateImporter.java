package dev.leasehold.script.graal;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.Numbers;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the script values that one step wrote into the state. Runs no script code. */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class StateImporter implements UnaryOperator<Object> {
  /**
   * A script can refer to one large string or frozen object many times, and each reference is
   * copied.
   */
  private static final long MAX_COPIED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final int ESTIMATED_VALUE_BYTES = 32;

  private final Realm realm;
  private long copiedBytes;

  private final ViewTable views;
  private final LegacySemantics.@Nullable Copies legacyCopies;

  public StateImporter(ViewTable views) {
    this.views = views;
    realm = views.factory.realm;
    legacyCopies = realm.isLegacy ? new LegacySemantics.Copies() : null;
  }

  @Override
  public Object apply(Object value) {
    copiedBytes +=
        ESTIMATED_VALUE_BYTES + (value instanceof TruffleString text ? Strings.length(text) : 0L);
    if (copiedBytes > MAX_COPIED_BYTES) {
      throw new InvalidValueException(
          "makes the changes of one turn larger than "
              + MAX_COPIED_BYTES
              + " bytes, an eighth of the worker's heap");
    }
    if (value instanceof TruffleString text) {
      return Strings.toJavaString(text);
    } else if (value instanceof Number number) {
      return Numbers.boxFiniteNumber(number.doubleValue());
    } else if (value == Null.instance) {
      return Constant.NULL;
    } else if (value == Undefined.instance) {
      return Constant.UNDEFINED;
    } else if (value instanceof JSObject object) {
      NodeView view = NodeView.findView(object);
      return view != null ? view.node : importObject(object);
    } else if (value instanceof Symbol || value instanceof BigInt) {
      throw PlainContainers.createTypeError(value);
    }
    return value;
  }

  /** Returns whether {@code value} is a plain object that was never stored in the state. */
  public static boolean isUnsavedObject(Object value) {
    return value instanceof JSOrdinaryObject object
        && object.isExtensible()
        && NodeView.findView(object) == null;
  }

  /** Converts a container that {@link StateAdopter} has left, or reports why that is impossible. */
  private Node importObject(JSObject object) {
    Node node = PlainContainers.createNode(realm, object);
    if (legacyCopies != null) {
      return legacyCopies.registerCopy(realm, object, node);
    } else if (!PlainContainers.isConstant(realm, object)) {
      views.bindOriginal(object, node);
    }
    return node;
  }
}
