package dev.leasehold.script.graal;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.ObjectNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Conversions and argument checks for script values. A failed check throws a JavaScript error. */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class Values {
  public static final Object UNDEFINED = Undefined.instance;
  public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;
  private static final int MAX_QUOTED_LENGTH = 100;

  private Values() {}

  /** Returns a script string, or JavaScript's {@code null}. */
  public static Object fromString(@Nullable String text) {
    return text == null ? Null.instance : Strings.fromJavaString(text);
  }

  public static Object fromLong(long number) {
    return JSRuntime.longToIntOrDouble(number);
  }

  /** Returns an {@code Integer} if that is exact. */
  public static Object fromDouble(double number) {
    return Numbers.boxNumber(number);
  }

  public static boolean isAbsent(Object value) {
    return value == Undefined.instance || value == Null.instance;
  }

  public static boolean isArray(Object value) {
    return value instanceof JSArrayObject;
  }

  public static boolean isPlainObject(Object value) {
    NodeView view = NodeView.findView(value);
    return value instanceof JSOrdinaryObject || (view != null && view.node instanceof ObjectNode);
  }

  public static boolean isFunction(Object value) {
    return JSRuntime.isCallable(value);
  }

  /** Returns {@code undefined} if {@code object} is not an object. */
  public static Object getProperty(Object object, PropertyKey key) {
    return object instanceof JSObject jsObject
        ? JSObject.get(jsObject, key.value)
        : Undefined.instance;
  }

  public static void setProperty(Object object, PropertyKey key, Object value) {
    JSObject.set((JSObject) object, key.value, value);
  }

  /** Returns the own enumerable properties in order; none if {@code object} is not an object. */
  public static Map<String, Object> getProperties(Object object) {
    Map<String, Object> properties = new LinkedHashMap<>();
    if (object instanceof JSObject jsObject) {
      for (TruffleString key : JSObject.enumerableOwnNames(jsObject)) {
        properties.put(Strings.toJavaString(key), JSObject.get(jsObject, key));
      }
    }
    return properties;
  }

  public static Object callFunction(Object function, Object thisValue, Object... arguments) {
    return JSRuntime.call(function, thisValue, arguments);
  }

  public static RuntimeException createTypeError(String message) {
    return Errors.createTypeError(message);
  }

  public static RuntimeException createRangeError(String message) {
    return Errors.createRangeError(message);
  }

  /** Returns the Java exception that throws {@code value} in the script. */
  public static RuntimeException createThrow(Object value) {
    return JSRuntime.getException(value);
  }

  /** Returns null if {@code value} is not a string. */
  public static @Nullable String asString(Object value) {
    return value instanceof TruffleString text ? Strings.toJavaString(text) : null;
  }

  public static String requireString(String name, Object value) {
    String text = asString(value);
    if (text == null) {
      throw createTypeError(name + " must be a string, but is " + describe(value));
    }
    return text;
  }

  public static @Nullable String requireOptionalString(String name, Object value) {
    return isAbsent(value) ? null : requireString(name, value);
  }

  /** Requires a string that is not empty and survives encoding as UTF-8. */
  public static String requireName(String name, Object value, int maxLength) {
    String text = requireString(name, value);
    boolean isValid = !text.isEmpty() && text.length() <= maxLength;
    for (int index = 0; isValid && index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      isValid = codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE;
      index += Character.charCount(codePoint);
    }
    if (!isValid) {
      throw createTypeError(
          name
              + " must have 1 to "
              + maxLength
              + " well-formed characters, but is "
              + describe(value));
    }
    return text;
  }

  /** Returns whether {@code value} is an integer from 0 to {@code max}. */
  public static boolean isInteger(Object value, long max) {
    return value instanceof Number number
        && number.doubleValue() == (double) number.longValue()
        && number.longValue() >= 0
        && number.longValue() <= max;
  }

  public static long requireInteger(String name, Object value, long max) {
    if (!isInteger(value, max)) {
      throw createRangeError(
          name + " must be an integer from 0 to " + max + ", but is " + describe(value));
    }
    return ((Number) value).longValue();
  }

  /** Reads a page size; an absent value and {@code Infinity} mean no limit. */
  public static int requireLimit(Object value) {
    if (isAbsent(value) || value.equals(Double.POSITIVE_INFINITY)) {
      return Integer.MAX_VALUE;
    }
    return (int) Math.min(Integer.MAX_VALUE, requireInteger("limit", value, MAX_SAFE_INTEGER));
  }

  public static Object requireOptions(Object value) {
    if (!isAbsent(value) && !(value instanceof JSObject)) {
      throw createTypeError("options must be an object, but is " + describe(value));
    }
    return value;
  }

  public static Object[] requireArray(String name, Object value, int maxLength) {
    if (!(value instanceof JSArrayObject array)) {
      throw createTypeError(name + " must be an array, but is " + describe(value));
    }
    if (JSArray.arrayGetLength(array) > maxLength) {
      throw createRangeError(
          name + " has " + JSArray.arrayGetLength(array) + " elements; the limit is " + maxLength);
    }
    Object[] elements = new Object[(int) JSArray.arrayGetLength(array)];
    for (int index = 0; index < elements.length; index++) {
      elements[index] = JSObject.get(array, index);
    }
    return elements;
  }

  /** Describes a value for an error message, without running script code. */
  public static String describe(Object value) {
    String text = asString(value);
    if (text != null) {
      return "\""
          + (text.length() > MAX_QUOTED_LENGTH
              ? text.substring(0, MAX_QUOTED_LENGTH) + "..."
              : text)
          + "\"";
    } else if (isFunction(value)) {
      return "a function";
    } else if (value instanceof BigInt) {
      return "a BigInt";
    } else if (value instanceof JSObject object) {
      return JSRuntime.getDataProperty(object, JSObject.CONSTRUCTOR)
              instanceof JSFunctionObject constructor
          ? "an instance of " + JSFunction.getName(constructor)
          : "an " + object.getClassName();
    }
    return JSRuntime.safeToString(value).toString();
  }

  /**
   * Converts the key of {@code receiver[key]} if that has side effects, which must not be repeated.
   */
  public static Object toReusableKey(Object receiver, Object key) {
    return (key instanceof JSObject && !isAbsent(receiver)) ? JSRuntime.toPropertyKey(key) : key;
  }

  static Object unwrapProxies(Object value) {
    Object target = value;
    while (target instanceof JSProxyObject proxy) {
      target = proxy.getProxyTarget();
    }
    return target;
  }
}
