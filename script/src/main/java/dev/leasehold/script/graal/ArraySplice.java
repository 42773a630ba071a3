package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;

/**
 * {@code Array.prototype.splice} for state arrays and for plain arrays with holes. GraalJS's
 * version can lose an element of the latter. In the former it moves a range or single elements,
 * depending on what the context has run before, so replay could produce another delta.
 */
final class ArraySplice {
  private ArraySplice() {}

  /** Returns the array of removed elements. */
  static Object spliceArray(Realm realm, JSArrayObject array, Object[] arguments) {
    // A conversion may run script code that changes the length.
    long relativeStart = arguments.length > 0 ? JSRuntime.toInteger(arguments[0]) : 0;
    long requestedCount =
        switch (arguments.length) {
          case 0 -> 0;
          case 1 -> Long.MAX_VALUE;
          default -> JSRuntime.toInteger(arguments[1]);
        };
    long length = JSArray.arrayGetLength(array);
    long start = Math.clamp(relativeStart < 0 ? length + relativeStart : relativeStart, 0, length);
    long end = start + Math.clamp(requestedCount, 0, length - start);
    int insertedCount = Math.max(0, arguments.length - 2);

    JSArrayObject removed = realm.createArray(new Object[0]);
    for (long index = start; index < end; index++) {
      copyElement(realm, array, index, removed, index - start);
    }
    setLength(removed, end - start);
    moveTail(realm, array, end, start + insertedCount);
    for (int offset = 0; offset < insertedCount; offset++) {
      JSObject.set(array, start + offset, arguments[2 + offset], true, null);
    }
    return removed;
  }

  /**
   * Moves the elements from index {@code source} on to index {@code target}, and adjusts the
   * length.
   */
  private static void moveTail(Realm realm, JSArrayObject array, long source, long target) {
    if (NodeView.findView(array) instanceof ArrayView view) {
      view.moveTail(source, target);
      return;
    }
    long count = JSArray.arrayGetLength(array) - source;
    for (long step = 0; step < count; step++) {
      long offset = target < source ? step : count - 1 - step;
      copyElement(realm, array, source + offset, array, target + offset);
    }
    setLength(array, target + count);
  }

  private static void copyElement(
      Realm realm, JSArrayObject source, long sourceIndex, JSArrayObject target, long targetIndex) {
    Execution.checkStopped(realm);
    if (source.hasProperty(sourceIndex)) {
      JSObject.set(target, targetIndex, JSObject.get(source, sourceIndex), true, null);
    } else {
      JSObject.delete(target, targetIndex, true);
    }
  }

  private static void setLength(JSArrayObject array, long length) {
    JSObject.set(array, Strings.LENGTH, Values.fromLong(length), true, null);
  }
}
