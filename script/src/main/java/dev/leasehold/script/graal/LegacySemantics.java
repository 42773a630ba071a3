package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.NodeFactory.BinaryOperation;
import com.oracle.truffle.js.nodes.NodeFactory.UnaryOperation;
import com.oracle.truffle.js.nodes.access.JSConstantNode;
import com.oracle.truffle.js.nodes.binary.JSBinaryNode;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Node;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * How version 0.1.0 stored a value: the state got a copy at the end of the step, and the original
 * was frozen and compared equal to that copy.
 *
 * <p>This supports stored data only. A handler that 0.1.0 suspended is replayed, and finishes, in a
 * legacy realm, so that its variables get the values that they had. The other differences of such a
 * realm are the uses of {@link Realm#isLegacy}.
 */
@SuppressWarnings("ReferenceEquality") // Nodes have identity.
public final class LegacySemantics {
  private static final HiddenKey COPY = new HiddenKey("copy");

  private LegacySemantics() {}

  /** The copies of one step. One object gives one node, so that sharing is detected. */
  static final class Copies {
    private final IdentityHashMap<JSObject, Node> nodes = new IdentityHashMap<>();

    Node registerCopy(Realm realm, JSObject original, Node copy) {
      if (!PlainContainers.isConstant(realm, original)) {
        nodes.put(original, copy);
        JSObjectUtil.putHiddenProperty(original, COPY, copy);
        original.setIntegrityLevel(true, true);
      }
      return nodes.getOrDefault(original, copy);
    }
  }

  static void define(Realm realm) {
    for (String name : List.of("includes", "indexOf", "lastIndexOf")) {
      realm.wrapFunction(
          realm.jsRealm.getArrayPrototype(),
          name,
          (search, arguments) -> searchArray(realm, search, arguments));
    }
  }

  private static Object searchArray(
      Realm realm, Object search, NativeFunction.Arguments arguments) {
    Object result = arguments.passTo(search);
    if ((result.equals(false) || result.equals(-1))
        && arguments.get(0) instanceof JSObject
        && arguments.thisValue() instanceof JSArrayObject array) {
      for (int index = 0;
          index < Math.min(JSArray.arrayGetLength(array), ArrayNode.MAX_LENGTH);
          index++) {
        Object element = realm.getElement(array, index);
        if (areOriginalAndCopy(arguments.get(0), element)) {
          return FunctionCode.INTERPRETED.call(
              search, array, element, arguments.second(), null, null);
        }
      }
    }
    return result;
  }

  public static boolean areOriginalAndCopy(Object left, Object right) {
    return left instanceof JSObject first
        && right instanceof JSObject second
        && (isOriginalOf(first, second) || isOriginalOf(second, first));
  }

  private static boolean isOriginalOf(JSObject original, JSObject candidate) {
    NodeView view = NodeView.findView(candidate);
    return view != null && view.node == JSObjectUtil.getHiddenProperty(original, COPY);
  }

  static final class EqualityNodeFactory extends ScriptNodeFactory {
    EqualityNodeFactory(Realm realm) {
      super(realm);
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
  }

  private static final class Equality extends JSBinaryNode {

    private final boolean isStrict;

    Equality(boolean isStrict, JavaScriptNode left, JavaScriptNode right) {
      super(left, right);
      this.isStrict = isStrict;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      Object first = getLeft().execute(frame);
      Object second = getRight().execute(frame);
      return areOriginalAndCopy(first, second)
          || (isStrict ? JSRuntime.identical(first, second) : JSRuntime.equal(first, second));
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new Equality(
          isStrict,
          cloneUninitialized(getLeft(), materializedTags),
          cloneUninitialized(getRight(), materializedTags));
    }
  }
}
