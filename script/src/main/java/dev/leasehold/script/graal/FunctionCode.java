package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionData;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The code of a function, with a calling convention that needs neither a Truffle frame nor, for up
 * to three arguments, an array.
 */
public abstract class FunctionCode {
  public static final int DIRECT_ARGUMENT_COUNT = 3;

  /** Calls any function through GraalJS. */
  public static final FunctionCode INTERPRETED =
      new FunctionCode() {
        @Override
        public Object call(
            Object function,
            Object thisValue,
            @Nullable Object first,
            @Nullable Object second,
            @Nullable Object third,
            Object @Nullable [] others) {
          if (function instanceof JSFunctionObject object) {
            Object[] values =
                collectArguments(JSArguments.RUNTIME_ARGUMENT_COUNT, first, second, third, others);
            values[0] = thisValue;
            values[1] = function;
            return object
                .getFunctionData()
                .getCallTarget()
                .call((com.oracle.truffle.api.nodes.Node) null, values);
          }
          return JSRuntime.call(
              function, thisValue, collectArguments(0, first, second, third, others));
        }
      };

  /**
   * Calls {@code function}, whose code this is. An argument that was not passed is null, and so is
   * {@code others} if it would be empty.
   */
  public abstract Object call(
      Object function,
      Object thisValue,
      @Nullable Object first,
      @Nullable Object second,
      @Nullable Object third,
      Object @Nullable [] others);

  /** Passes the elements of {@code values} from index {@code start} on. */
  public final Object callWithArray(Object function, Object thisValue, Object[] values, int start) {
    int count = values.length - start;
    return call(
        function,
        thisValue,
        count > 0 ? values[start] : null,
        count > 1 ? values[start + 1] : null,
        count > 2 ? values[start + 2] : null,
        count > DIRECT_ARGUMENT_COUNT
            ? Arrays.copyOfRange(values, start + DIRECT_ARGUMENT_COUNT, values.length)
            : null);
  }

  /** Returns an array that has the arguments from index {@code start} on. */
  public static Object[] collectArguments(
      int start,
      @Nullable Object first,
      @Nullable Object second,
      @Nullable Object third,
      Object @Nullable [] others) {
    int directCount = first == null ? 0 : second == null ? 1 : third == null ? 2 : 3;
    Object[] values = new Object[start + directCount + (others == null ? 0 : others.length)];
    if (first != null) {
      values[start] = first;
    }
    if (second != null) {
      values[start + 1] = second;
    }
    if (third != null) {
      values[start + 2] = third;
    }
    if (others != null) {
      System.arraycopy(others, 0, values, start + DIRECT_ARGUMENT_COUNT, others.length);
    }
    return values;
  }

  /** Serves a call that GraalJS made. */
  public final Object callWithFrame(VirtualFrame frame) {
    Object[] values = frame.getArguments();
    return callWithArray(
        JSArguments.getFunctionObject(values),
        JSArguments.getThisObject(values),
        values,
        JSArguments.RUNTIME_ARGUMENT_COUNT);
  }

  public final JSFunctionObject createFunction(Realm realm, String name, int length) {
    JavaScriptRootNode root =
        new JavaScriptRootNode(realm.context.getLanguage()) {
          @Override
          public Object execute(VirtualFrame frame) {
            return callWithFrame(frame);
          }
        };
    return JSFunction.create(
        realm.jsRealm,
        JSFunctionData.createCallOnly(
            realm.context, root.getCallTarget(), length, Strings.constant(name)));
  }
}
