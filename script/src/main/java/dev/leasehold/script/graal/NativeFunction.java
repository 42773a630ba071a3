package dev.leasehold.script.graal;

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
    return body.call(new Arguments(thisValue, first, second, third, others));
  }
}
