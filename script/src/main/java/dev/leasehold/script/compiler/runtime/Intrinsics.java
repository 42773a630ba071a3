package dev.leasehold.script.compiler.runtime;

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
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Java versions of the common cases of much-used built-in functions, which the JVM can inline into
 * compiled code. Every other case goes to the built-in itself.
 */
public final class Intrinsics {
  private final Realm realm;
  private final List<@Nullable Object> originalArrayProtocol;

  /** Returns null, and has had no effect, if the built-in must handle the call. */
  @FunctionalInterface
  private interface FastPath {
    @Nullable Object apply(Object thisValue, Object first, @Nullable Object second);
  }

  /** Registers the intrinsics. No script may have run yet. */
  public Intrinsics(Realm realm) {
    this.realm = realm;
    originalArrayProtocol = listArrayProtocol();
    registerUnaryMath("floor", Math::floor);
    registerUnaryMath("ceil", Math::ceil);
    registerUnaryMath("trunc", ExactMath::truncate);
    registerUnaryMath("abs", Math::abs);
    registerUnaryMath("sqrt", Math::sqrt);
    registerBinaryMath("min", Math::min);
    registerBinaryMath("max", Math::max);
    registerFastPath(
        realm.jsRealm.getGlobalObject(),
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
    registerFastPath(realm.jsRealm.getStringPrototype(), "slice", Intrinsics::sliceString);
    for (ArrayTraversal traversal : ArrayTraversal.values()) {
      registerTraversal(traversal);
    }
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

  private void registerFastPath(Object owner, String name, FastPath fastPath) {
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

  private void registerUnaryMath(String name, DoubleUnaryOperator function) {
    registerFastPath(
        getMathObject(),
        name,
        (_, value, _) ->
            value instanceof Number number
                ? Values.fromDouble(function.applyAsDouble(number.doubleValue()))
                : null);
  }

  private void registerBinaryMath(String name, DoubleBinaryOperator function) {
    registerFastPath(
        getMathObject(),
        name,
        (_, left, right) ->
            (left instanceof Number a && right instanceof Number b)
                ? Values.fromDouble(function.applyAsDouble(a.doubleValue(), b.doubleValue()))
                : null);
  }

  private Object getMathObject() {
    return Values.getProperty(realm.jsRealm.getGlobalObject(), new PropertyKey("Math"));
  }

  private void registerSearch(String name, BiFunction<String, String, Object> search) {
    registerFastPath(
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

  private void registerTraversal(ArrayTraversal traversal) {
    registerFastPath(
        realm.jsRealm.getArrayPrototype(),
        traversal.methodName,
        (array, callback, thisArgument) ->
            (thisArgument == null
                    && realm.isPlainArray(array)
                    && callback instanceof JSFunctionObject
                    && JSArray.arrayGetLength((JSArrayObject) array) <= ArrayTraversal.MAX_LENGTH)
                ? traversal.traverseArray(realm, (JSArrayObject) array, callback)
                : null);
  }
}
