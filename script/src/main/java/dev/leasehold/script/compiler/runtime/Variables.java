package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.graal.Values;
import org.jspecify.annotations.Nullable;

/**
 * Parameters and captured variables of compiled code. Null is the value of a variable that is not
 * initialized yet.
 */
public final class Variables {
  private Variables() {}

  /** A variable that a nested function uses. */
  private static final class Cell {
    @Nullable Object value;
  }

  public static Object createCell(@Nullable Object value) {
    Cell cell = new Cell();
    cell.value = value;
    return cell;
  }

  public static @Nullable Object readCell(Object cell) {
    return ((Cell) cell).value;
  }

  public static void writeCell(Object cell, Object value) {
    ((Cell) cell).value = value;
  }

  public static Object requireInitialized(@Nullable Object value, String name) {
    if (value == null) {
      throw Errors.createReferenceError(name.concat(" is not defined"));
    }
    return value;
  }

  public static RuntimeException createAssignmentError(String name) {
    return Values.createTypeError("Assignment to constant \"" + name + "\"");
  }

  public static Object replaceNull(@Nullable Object value) {
    return value == null ? Undefined.instance : value;
  }

  public static Object getOtherArgument(Object @Nullable [] others, int index) {
    return (others != null && index < others.length) ? others[index] : Undefined.instance;
  }
}
