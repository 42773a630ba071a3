package dev.leasehold.script.js;

import com.oracle.truffle.js.runtime.array.ScriptArray;
import com.oracle.truffle.js.runtime.array.dyn.ConstantEmptyArray;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import dev.leasehold.script.state.ArrayNode;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Corrects methods of {@code Array.prototype} for copied values and for arrays with holes. */
public final class ArrayFunctions {
  private ArrayFunctions() {}

  /** Replaces the methods. No script may have run yet. */
  public static void define(Realm realm) {
    for (String name : List.of("includes", "indexOf", "lastIndexOf")) {
      wrapMethod(realm, name, (builtIn, arguments) -> searchArray(realm, builtIn, arguments));
    }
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
    if (value instanceof JSArrayObject array
        && array.getArrayType() instanceof ConstantEmptyArray) {
      JSArray.arraySetArrayOffset(array, 0);
      JSArray.arraySetIndexOffset(array, 0);
      JSArray.arraySetHoleCount(array, 0);
    }
  }

  private static void wrapMethod(
      Realm realm, String name, BiFunction<Object, NativeFunction.Arguments, Object> wrapper) {
    JSDynamicObject prototype = realm.jsRealm.getArrayPrototype();
    PropertyKey key = new PropertyKey(name);
    JSFunctionObject builtIn = (JSFunctionObject) Values.getProperty(prototype, key);
    Values.setProperty(
        prototype,
        key,
        realm.createFunction(
            name,
            builtIn.getFunctionData().getLength(),
            arguments -> {
              Object result = wrapper.apply(builtIn, arguments);
              resetStorageIfEmpty(arguments.thisValue());
              return result;
            }));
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
