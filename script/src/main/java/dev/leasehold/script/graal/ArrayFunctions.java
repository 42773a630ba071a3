package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.array.ScriptArray;
import com.oracle.truffle.js.runtime.array.dyn.ConstantEmptyArray;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/** Corrects methods of {@code Array.prototype} for arrays with holes. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  /** Replaces the methods. No script may have run yet. */
  static void define(Realm realm) {
    for (String name : List.of("includes", "indexOf", "lastIndexOf")) {
      wrapMethod(realm, name, (builtIn, arguments) -> searchArray(realm, builtIn, arguments));
    }

    for (String name : List.of("pop", "shift")) {
      wrapMethod(realm, name, (builtIn, arguments) -> arguments.passTo(builtIn));
    }
    wrapMethod(
        realm,
        "splice",
        (builtIn, arguments) ->
            (arguments.thisValue() instanceof JSArrayObject array
                    && (NodeView.findView(array) != null
                        || (realm.isPlainArray(array) && hasHoles(array))))
                ? ArraySplice.spliceArray(realm, array, arguments.toArray())
                : arguments.passTo(builtIn));
  }

  /**
   * Must follow an operation that may have emptied {@code value}. GraalJS keeps the offsets of the
   * old storage, and would apply them to the next elements once the array gets a hole.
   */
  static void resetStorageIfEmpty(Object value) {
    if (Values.unwrapProxies(value) instanceof JSArrayObject array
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
    if (key instanceof Integer || !(Values.unwrapProxies(target) instanceof JSArrayObject array)) {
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

  private static void wrapMethod(
      Realm realm, String name, BiFunction<Object, NativeFunction.Arguments, Object> wrapper) {
    realm.wrapFunction(
        realm.jsRealm.getArrayPrototype(),
        name,
        (builtIn, arguments) -> {
          Object result = wrapper.apply(builtIn, arguments);
          resetStorageIfEmpty(arguments.thisValue());
          return result;
        });
  }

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
    return FunctionCode.INTERPRETED.callWithArray(builtIn, receiver, arguments.toArray(), 0);
  }

  private static boolean hasHoles(JSArrayObject array) {
    ScriptArray storage = array.getArrayType();
    long length = JSArray.arrayGetLength(array);
    return length > 0
        && (storage.hasHoles(array)
            || !storage.hasElement(array, 0)
            || !storage.hasElement(array, length - 1));
  }
}
