package dev.leasehold.script.js;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.array.ScriptArray;
import com.oracle.truffle.js.runtime.array.dyn.ConstantEmptyArray;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import dev.leasehold.script.state.ArrayNode;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Corrects methods of {@code Array.prototype} for copied values and for arrays with holes. */
public final class ArrayFunctions {
  private ArrayFunctions() {}

  /** Replaces the methods. No script may have run yet. */
  public static void define(Realm realm) {
    for (String name : List.of("includes", "indexOf", "lastIndexOf")) {
      wrapMethod(realm, name, (builtIn, arguments) -> searchArray(realm, builtIn, arguments));
    }
    defineReflectiveWriters(realm);
    for (String name : List.of("pop", "shift")) {
      wrapMethod(
          realm,
          name,
          (builtIn, arguments) ->
              callBuiltIn(builtIn, arguments.thisValue(), arguments.first(), arguments));
    }
    wrapMethod(
        realm,
        "splice",
        (builtIn, arguments) ->
            (arguments.thisValue() instanceof JSArrayObject array
                    && (NodeView.findView(array) != null
                        || (realm.isPlainArray(array) && hasHoles(array))))
                ? ArraySplice.spliceArray(realm, array, arguments.toArray())
                : callBuiltIn(builtIn, arguments.thisValue(), arguments.first(), arguments));
  }

  /**
   * Must follow an operation that may have emptied {@code value}. GraalJS keeps the offsets of the
   * old storage, and would apply them to the next elements once the array gets a hole.
   */
  public static void resetStorageIfEmpty(Object value) {
    if (unwrapProxies(value) instanceof JSArrayObject array
        && array.getArrayType() instanceof ConstantEmptyArray) {
      JSArray.arraySetArrayOffset(array, 0);
      JSArray.arraySetIndexOffset(array, 0);
      JSArray.arraySetHoleCount(array, 0);
    }
  }

  /**
   * Runs {@code deletion}, and throws where it reports success without effect: GraalJS takes every
   * key of ten digits for an array index.
   */
  static boolean deleteProperty(Object target, Object key, BiPredicate<Object, Object> deletion) {
    if (key instanceof Integer || !(unwrapProxies(target) instanceof JSArrayObject array)) {
      return deletion.test(target, key);
    }
    Object propertyKey = JSRuntime.toPropertyKey(key);
    boolean isDeleted = deletion.test(target, propertyKey);
    if (isDeleted
        && JSRuntime.propertyKeyToArrayIndex(propertyKey) >= JSRuntime.MAX_ARRAY_LENGTH
        && array.getShape().hasProperty(propertyKey)) {
      throw Values.createTypeError(
          "Cannot delete the key "
              + propertyKey
              + " of an array, because it exceeds the highest index; use an object or a Map");
    }
    return isDeleted;
  }

  private static Object unwrapProxies(Object value) {
    Object target = value;
    while (target instanceof JSProxyObject proxy) {
      target = proxy.getProxyTarget();
    }
    return target;
  }

  /**
   * Wraps the functions of {@code Object} and {@code Reflect} that do what {@link ArrayNodes} do.
   */
  private static void defineReflectiveWriters(Realm realm) {
    Object object = realm.jsRealm.getObjectConstructor();
    Object reflect =
        Values.getProperty(realm.jsRealm.getGlobalObject(), new PropertyKey("Reflect"));
    wrapFunction(realm, object, "assign", ArrayFunctions::assignSources);
    wrapFunction(realm, object, "defineProperty", ArrayFunctions::callWriter);
    wrapFunction(realm, object, "defineProperties", ArrayFunctions::callWriter);
    wrapFunction(realm, reflect, "defineProperty", ArrayFunctions::callWriter);
    wrapFunction(realm, reflect, "set", ArrayFunctions::callWriter);
    wrapFunction(
        realm,
        reflect,
        "deleteProperty",
        (builtIn, arguments) ->
            deleteProperty(
                arguments.get(0),
                arguments.get(1),
                (target, key) ->
                    (Boolean)
                        FunctionCode.INTERPRETED.call(builtIn, reflect, target, key, null, null)));
  }

  private static Object callWriter(Object builtIn, NativeFunction.Arguments arguments) {
    try {
      return callBuiltIn(builtIn, arguments.thisValue(), arguments.first(), arguments);
    } finally {
      resetStorageIfEmpty(arguments.get(0));
      resetStorageIfEmpty(arguments.get(3)); // The receiver of Reflect.set.
    }
  }

  /** {@code Object.assign}. One source can empty an array, and the next one refill it. */
  private static Object assignSources(Object builtIn, NativeFunction.Arguments arguments) {
    Object target = arguments.get(0);
    if (!(unwrapProxies(target) instanceof JSArrayObject)) {
      return callWriter(builtIn, arguments);
    }
    Object[] values = arguments.toArray();
    for (int index = 1; index < values.length; index++) {
      callWriter(
          builtIn,
          new NativeFunction.Arguments(arguments.thisValue(), target, values[index], null, null));
    }
    return target;
  }

  private static void wrapMethod(
      Realm realm, String name, BiFunction<Object, NativeFunction.Arguments, Object> wrapper) {
    wrapFunction(
        realm,
        realm.jsRealm.getArrayPrototype(),
        name,
        (builtIn, arguments) -> {
          Object result = wrapper.apply(builtIn, arguments);
          resetStorageIfEmpty(arguments.thisValue());
          return result;
        });
  }

  private static void wrapFunction(
      Realm realm,
      Object owner,
      String name,
      BiFunction<Object, NativeFunction.Arguments, Object> wrapper) {
    PropertyKey key = new PropertyKey(name);
    JSFunctionObject builtIn = (JSFunctionObject) Values.getProperty(owner, key);
    Values.setProperty(
        owner,
        key,
        realm.createFunction(
            name,
            builtIn.getFunctionData().getLength(),
            arguments -> wrapper.apply(builtIn, arguments)));
  }

  /** If the value is not found, repeats the search with its counterpart in {@link CopiedValues}. */
  private static Object searchArray(
      Realm realm, Object builtIn, NativeFunction.Arguments arguments) {
    Object value = arguments.get(0);
    Object receiver = arguments.thisValue();
    if (value.equals(Values.UNDEFINED)
        && receiver instanceof JSArrayObject array
        && hasHoles(array)) {
      // GraalJS's fast path takes some holes for elements. A proxy takes the generic path.
      receiver = JSProxy.create(realm.context, realm.jsRealm, array, realm.createObject());
    }
    Object result = callBuiltIn(builtIn, receiver, arguments.first(), arguments);
    if (CopiedValues.mayHaveCounterpart(value)
        && (result.equals(false) || result.equals(-1))
        && receiver instanceof JSArrayObject array) {
      for (int index = 0;
          index < Math.min(JSArray.arrayGetLength(array), ArrayNode.MAX_LENGTH);
          index++) {
        Object element = realm.getElement(array, index);
        if (CopiedValues.areOriginalAndCopy(value, element)) {
          return callBuiltIn(builtIn, array, element, arguments);
        }
      }
    }
    return result;
  }

  private static boolean hasHoles(JSArrayObject array) {
    ScriptArray storage = array.getArrayType();
    long length = JSArray.arrayGetLength(array);
    return length > 0
        && (storage.hasHoles(array)
            || !storage.hasElement(array, 0)
            || !storage.hasElement(array, length - 1));
  }

  private static Object callBuiltIn(
      Object builtIn, Object receiver, @Nullable Object first, NativeFunction.Arguments arguments) {
    return FunctionCode.INTERPRETED.call(
        builtIn, receiver, first, arguments.second(), arguments.third(), arguments.others());
  }
}
