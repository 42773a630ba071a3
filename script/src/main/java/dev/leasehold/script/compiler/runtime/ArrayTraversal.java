package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.graal.ArrayBuilder;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.Realm;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@code Array.prototype} that pass each element to a callback, for plain arrays.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
enum ArrayTraversal {
  MAP("map"),
  FILTER("filter"),
  FOR_EACH("forEach"),
  FIND("find"),
  FIND_INDEX("findIndex"),
  SOME("some"),
  EVERY("every");

  /** A longer array may be sparse, and the built-ins skip its holes. */
  static final int MAX_LENGTH = 1 << 17;

  final String methodName;

  ArrayTraversal(String methodName) {
    this.methodName = methodName;
  }

  Object traverseArray(Realm realm, JSArrayObject array, Object callback) {
    FunctionCode code = realm.getCode(callback);
    int length = (int) JSArray.arrayGetLength(array);
    ArrayBuilder results = new ArrayBuilder();
    BitSet holes = null;
    for (int index = 0; index < length; index++) {
      Object element = realm.getElement(array, index);
      if (element == Undefined.instance
          && this != FIND
          && this != FIND_INDEX
          && !array.hasProperty(index)) {
        if (this == MAP) {
          holes = holes == null ? new BitSet() : holes;
          holes.set(index);
          results.add(element);
        }
        continue;
      }
      Object result = code.call(callback, Undefined.instance, element, index, array, null);
      if (this == MAP) {
        results.add(result);
      } else if (Operators.toBoolean(result) != (this == EVERY)) {
        switch (this) {
          case FILTER -> results.add(element);
          case FIND -> {
            return element;
          }
          case FIND_INDEX -> {
            return index;
          }
          case SOME, EVERY -> {
            return this == SOME;
          }
          case MAP, FOR_EACH -> {}
        }
      }
    }
    return switch (this) {
      case MAP, FILTER -> deleteElements((JSObject) results.build(realm), holes);
      case FOR_EACH, FIND -> Undefined.instance;
      case FIND_INDEX -> -1;
      case SOME, EVERY -> this == EVERY;
    };
  }

  private static Object deleteElements(JSObject array, @Nullable BitSet indexes) {
    if (indexes != null) {
      indexes.stream().forEach(index -> JSObject.delete(array, index));
    }
    return array;
  }
}
