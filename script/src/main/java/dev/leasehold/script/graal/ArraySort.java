package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.UnaryOperator;

/**
 * {@code sort} and {@code toSorted} with a comparator. GraalJS uses the JDK's sort, and leaves the
 * array unsorted when that finds the comparator inconsistent, as one is that never returns 0. Like
 * V8, this merge sort only asks whether a later element must precede an earlier one, so such a
 * comparator gives the same order as in Node.js.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class ArraySort {
  private static final int MIN_MERGED_LENGTH = 64;

  private final Realm realm;
  private final Object comparator;
  private final FunctionCode code;
  private final Object[] elements;

  private ArraySort(Realm realm, Object comparator, Object[] elements) {
    this.realm = realm;
    this.comparator = comparator;
    this.elements = elements;
    code = realm.getCode(comparator);
  }

  static void define(Realm realm) {
    Object arrays = realm.jsRealm.getArrayPrototype();
    Object typedArrays = realm.jsRealm.getTypedArrayPrototype();
    Object copyArray = Values.getProperty(arrays, new PropertyKey("toSpliced"));
    Object copyTypedArray = Values.getProperty(typedArrays, new PropertyKey("slice"));
    wrapMethod(realm, arrays, "sort", JSRuntime::toObject);
    wrapMethod(realm, arrays, "toSorted", array -> realm.callFunction(copyArray, array));
    wrapMethod(realm, typedArrays, "sort", JSRuntime::toObject);
    wrapMethod(realm, typedArrays, "toSorted", array -> realm.callFunction(copyTypedArray, array));
  }

  private static void wrapMethod(
      Realm realm, Object prototype, String name, UnaryOperator<Object> selectTarget) {
    realm.wrapFunction(
        prototype,
        name,
        (builtIn, arguments) ->
            Values.isFunction(arguments.get(0))
                ? sortInPlace(
                    realm, (JSObject) selectTarget.apply(arguments.thisValue()), arguments.get(0))
                : arguments.passTo(builtIn));
  }

  /** Puts {@code undefined} after the sorted elements, and holes last. */
  private static Object sortInPlace(Realm realm, JSObject target, Object comparator) {
    long length = JSRuntime.toLength(JSObject.get(target, Strings.LENGTH));
    ArrayBuilder defined = new ArrayBuilder();
    long presentCount = 0;
    for (long index = 0; index < length; index++) {
      Execution.checkStopped(realm);
      if (target.hasProperty(index)) {
        presentCount++;
        Object element = JSObject.get(target, index);
        if (element != Values.UNDEFINED) {
          defined.add(element);
        }
      }
    }
    Object[] elements = defined.toArray();
    new ArraySort(realm, comparator, elements).sortRange(0, elements.length);
    for (long index = 0; index < length && length > 1; index++) {
      Execution.checkStopped(realm);
      if (index < presentCount) {
        JSObject.set(
            target,
            index,
            index < elements.length ? elements[(int) index] : Values.UNDEFINED,
            true,
            null);
      } else {
        JSObject.delete(target, index, true);
      }
    }
    return target;
  }

  private boolean mustPrecede(Object later, Object earlier) {
    Execution.checkStopped(realm);
    Object order = code.call(comparator, Values.UNDEFINED, later, earlier, null, null);
    return (order instanceof Number number ? number : JSRuntime.toNumber(order)).doubleValue() < 0;
  }

  private void sortRange(int start, int end) {
    if (end - start < MIN_MERGED_LENGTH) {
      for (int index = sortLeadingRun(start, end); index < end; index++) {
        insertElement(start, index);
      }
      return;
    }
    int middle = (start + end) >>> 1;
    sortRange(start, middle);
    sortRange(middle, end);
    if (mustPrecede(elements[middle], elements[middle - 1])) {
      Object[] left = Arrays.copyOfRange(elements, start, middle);
      for (int output = start, leftIndex = 0, rightIndex = middle;
          leftIndex < left.length;
          output++) {
        boolean takesRight = rightIndex < end && mustPrecede(elements[rightIndex], left[leftIndex]);
        elements[output] = takesRight ? elements[rightIndex++] : left[leftIndex++];
      }
    }
  }

  /** Returns the end of the longest monotonic prefix, which it reverses if that descends. */
  private int sortLeadingRun(int start, int end) {
    if (end - start < 2) {
      return end;
    }
    boolean isDescending = mustPrecede(elements[start + 1], elements[start]);
    int runEnd = start + 2;
    while (runEnd < end && mustPrecede(elements[runEnd], elements[runEnd - 1]) == isDescending) {
      runEnd++;
    }
    if (isDescending) {
      Collections.reverse(Arrays.asList(elements).subList(start, runEnd));
    }
    return runEnd;
  }

  /** Moves the element at {@code index} into the sorted range from {@code start} to it. */
  private void insertElement(int start, int index) {
    Object element = elements[index];
    int low = start;
    for (int high = index; low < high; ) {
      int middle = (low + high) >>> 1;
      if (mustPrecede(element, elements[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    System.arraycopy(elements, low, elements, low + 1, index - low);
    elements[low] = element;
  }
}
