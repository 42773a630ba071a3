package dev.leasehold.script.runtime;

import com.oracle.truffle.api.ExactMath;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.js.ArrayBuilder;
import dev.leasehold.script.js.FunctionCode;
import dev.leasehold.script.js.PropertyKey;
import dev.leasehold.script.js.Realm;
import dev.leasehold.script.js.Values;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Java versions of the common cases of much-used built-in functions, which the JVM can inline into
 * compiled code. Every other case goes to the built-in itself.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class Intrinsics {
  /** A longer array may be sparse, and the built-ins skip its holes. */
  private static final int MAX_TRAVERSAL_LENGTH = 1 << 17;

  private final Realm realm;
  private final List<@Nullable Object> originalArrayProtocol;

  /** Returns null, and has had no effect, if the built-in must handle the call. */
  @FunctionalInterface
  private interface FastPath {
    @Nullable Object apply(Object thisValue, Object first, @Nullable Object second);
  }

  private enum Traversal {
    MAP,
    FILTER,
    FOR_EACH,
    FIND,
    FIND_INDEX,
    SOME,
    EVERY
  }

  /** Registers the intrinsics. No script may have run yet. */
  public Intrinsics(Realm realm) {
    this.realm = realm;
    originalArrayProtocol = listArrayProtocol();
    JSDynamicObject global = realm.jsRealm.getGlobalObject();
    Object math = Values.getProperty(global, new PropertyKey("Math"));
    register(
        math,
        "floor",
        (_, value, _) ->
            value instanceof Number number
                ? Values.fromDouble(Math.floor(number.doubleValue()))
                : null);
    register(
        math,
        "ceil",
        (_, value, _) ->
            value instanceof Number number
                ? Values.fromDouble(Math.ceil(number.doubleValue()))
                : null);
    register(
        math,
        "trunc",
        (_, value, _) ->
            value instanceof Number number
                ? Values.fromDouble(ExactMath.truncate(number.doubleValue()))
                : null);
    register(
        math,
        "abs",
        (_, value, _) ->
            value instanceof Number number
                ? Values.fromDouble(Math.abs(number.doubleValue()))
                : null);
    register(
        math,
        "sqrt",
        (_, value, _) ->
            value instanceof Number number
                ? Values.fromDouble(Math.sqrt(number.doubleValue()))
                : null);
    register(
        math,
        "min",
        (_, left, right) ->
            (left instanceof Number a && right instanceof Number b)
                ? Values.fromDouble(Math.min(a.doubleValue(), b.doubleValue()))
                : null);
    register(
        math,
        "max",
        (_, left, right) ->
            (left instanceof Number a && right instanceof Number b)
                ? Values.fromDouble(Math.max(a.doubleValue(), b.doubleValue()))
                : null);
    register(
        global,
        "String",
        (_, value, _) ->
            value instanceof Integer
                ? Values.fromString(value.toString())
                : value instanceof TruffleString ? value : null);
    registerSearch("startsWith", String::startsWith);
    registerSearch("endsWith", String::endsWith);
    registerSearch("includes", String::contains);
    registerSearch("indexOf", String::indexOf);
    registerSearch("lastIndexOf", String::lastIndexOf);
    register(realm.jsRealm.getStringPrototype(), "slice", Intrinsics::sliceString);
    registerTraversal("map", Traversal.MAP);
    registerTraversal("filter", Traversal.FILTER);
    registerTraversal("forEach", Traversal.FOR_EACH);
    registerTraversal("find", Traversal.FIND);
    registerTraversal("findIndex", Traversal.FIND_INDEX);
    registerTraversal("some", Traversal.SOME);
    registerTraversal("every", Traversal.EVERY);
  }

  /**
   * Returns whether top-level code has left unchanged how arrays are iterated and derived, as
   * compiled code assumes.
   */
  public boolean hasStandardArrays() {
    return originalArrayProtocol.equals(listArrayProtocol())
        && !realm.jsRealm.getArrayIteratorPrototype().hasProperty(Strings.RETURN);
  }

  private List<@Nullable Object> listArrayProtocol() {
    JSRealm builtIns = realm.jsRealm;
    return Arrays.asList(
        JSDynamicObject.getOrNull(builtIns.getArrayPrototype(), Symbol.SYMBOL_ITERATOR),
        JSDynamicObject.getOrNull(builtIns.getArrayIteratorPrototype(), Strings.NEXT),
        JSDynamicObject.getOrNull(builtIns.getArrayPrototype(), JSObject.CONSTRUCTOR),
        JSDynamicObject.getOrNull(builtIns.getArrayConstructor(), Symbol.SYMBOL_SPECIES));
  }

  private void register(Object owner, String name, FastPath fastPath) {
    realm.setCode(
        Values.getProperty(owner, new PropertyKey(name)),
        new FunctionCode() {
          @Override
          public Object call(
              Object function,
              Object thisValue,
              @Nullable Object first,
              @Nullable Object second,
              @Nullable Object third,
              Object @Nullable [] others) {
            Object result =
                (first != null && third == null) ? fastPath.apply(thisValue, first, second) : null;
            return result != null
                ? result
                : INTERPRETED.call(function, thisValue, first, second, third, others);
          }
        });
  }

  private void registerSearch(String name, BiFunction<String, String, Object> search) {
    register(
        realm.jsRealm.getStringPrototype(),
        name,
        (text, part, position) ->
            (position == null && isShortString(text) && isShortString(part))
                ? search.apply(toJavaString(text), toJavaString(part))
                : null);
  }

  private static @Nullable Object sliceString(Object value, Object first, @Nullable Object second) {
    if (!isShortString(value) || !(first instanceof Integer start)) {
      return null;
    }
    String text = toJavaString(value);
    return (Objects.requireNonNullElse(second, text.length()) instanceof Integer end
            && start >= 0
            && start <= end
            && end <= text.length())
        ? Values.fromString(text.substring(start, end))
        : null;
  }

  /** A longer string is not converted, because that may copy it. */
  private static boolean isShortString(Object value) {
    return value instanceof TruffleString text
        && Strings.length(text) <= Operators.MAX_SHORT_STRING_LENGTH;
  }

  private static String toJavaString(Object value) {
    return Strings.toJavaString((TruffleString) value);
  }

  private void registerTraversal(String name, Traversal traversal) {
    register(
        realm.jsRealm.getArrayPrototype(),
        name,
        (array, callback, thisArgument) ->
            (thisArgument == null
                    && realm.isPlainArray(array)
                    && callback instanceof JSFunctionObject
                    && JSArray.arrayGetLength((JSArrayObject) array) <= MAX_TRAVERSAL_LENGTH)
                ? traverseArray(traversal, (JSArrayObject) array, callback)
                : null);
  }

  private Object traverseArray(Traversal traversal, JSArrayObject array, Object callback) {
    FunctionCode code = realm.getCode(callback);
    int length = (int) JSArray.arrayGetLength(array);
    ArrayBuilder results = new ArrayBuilder();
    BitSet holes = null;
    for (int index = 0; index < length; index++) {
      Object element = realm.getElement(array, index);
      if (element == Undefined.instance
          && traversal != Traversal.FIND
          && traversal != Traversal.FIND_INDEX
          && !array.hasProperty(index)) {
        if (traversal == Traversal.MAP) {
          holes = holes == null ? new BitSet() : holes;
          holes.set(index);
          results.add(element);
        }
        continue;
      }
      Object result = code.call(callback, Undefined.instance, element, index, array, null);
      if (traversal == Traversal.MAP) {
        results.add(result);
      } else if (Operators.toBoolean(result) != (traversal == Traversal.EVERY)) {
        switch (traversal) {
          case FILTER -> results.add(element);
          case FIND -> {
            return element;
          }
          case FIND_INDEX -> {
            return index;
          }
          case SOME, EVERY -> {
            return traversal == Traversal.SOME;
          }
          case MAP, FOR_EACH -> {}
        }
      }
    }
    return switch (traversal) {
      case MAP, FILTER -> deleteElements((JSObject) results.build(realm), holes);
      case FOR_EACH, FIND -> Undefined.instance;
      case FIND_INDEX -> -1;
      case SOME, EVERY -> traversal == Traversal.EVERY;
    };
  }

  private static Object deleteElements(JSObject array, @Nullable BitSet indexes) {
    if (indexes != null) {
      indexes.stream().forEach(index -> JSObject.delete(array, index));
    }
    return array;
  }
}
