package dev.leasehold.script.graal;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import org.jspecify.annotations.Nullable;

/** A JavaScript function that is written in Java. */
public final class NativeFunction extends FunctionCode {
  /** Returns a script value. */
  @FunctionalInterface
  public interface Body {
    Object call(Arguments arguments);
  }

  /** The arguments of one call, as {@link FunctionCode#call} receives them. */
  public record Arguments(
      Object thisValue,
      @Nullable Object first,
      @Nullable Object second,
      @Nullable Object third,
      Object @Nullable [] others) {
    public Object get(int index) {
      Object value =
          switch (index) {
            case 0 -> first;
            case 1 -> second;
            case 2 -> third;
            default ->
                (others != null && index - DIRECT_ARGUMENT_COUNT < others.length)
                    ? others[index - DIRECT_ARGUMENT_COUNT]
                    : null;
          };
      return value == null ? Undefined.instance : value;
    }

    /** Calls {@code function} with these arguments and the same {@code this}. */
    Object passTo(Object function) {
      return INTERPRETED.call(function, thisValue, first, second, third, others);
    }

    public Object[] toArray() {
      return collectArguments(0, first, second, third, others);
    }
  }

  private static final TruffleString ASSUMED_RESULT_MARKER = Strings.constant("isAssumedResult");

  private final Body body;

  NativeFunction(Body body) {
    this.body = body;
  }

  @Override
  public Object call(
      Object function,
      Object thisValue,
      @Nullable Object first,
      @Nullable Object second,
      @Nullable Object third,
      Object @Nullable [] others) {
    try {
      return body.call(new Arguments(thisValue, first, second, third, others));
    } catch (AbstractTruffleException error) {
      // The real value may be valid, so the call's result is unknown too.
      for (Object argument : collectArguments(0, first, second, third, others)) {
        if (isAssumedResult(argument) && ScriptErrors.getThrownValue(error) != null) {
          return argument;
        }
      }
      throw error;
    }
  }

  /** See {@code createAssumedResult} in runtime.js. */
  public static boolean isAssumedResult(Object value) {
    return value instanceof JSProxyObject proxy
        && proxy.getProxyHandler() instanceof JSOrdinaryObject handler
        && JSObject.hasOwnProperty(handler, ASSUMED_RESULT_MARKER);
  }
}
