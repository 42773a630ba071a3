package dev.leasehold.script.legacy;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import dev.leasehold.script.graal.Closure;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reports the rejection and {@code finally} callbacks of promises to a {@link CleanupTracker}. */
final class CleanupCallbacks {
  private CleanupCallbacks() {}

  /** Wraps the methods of promises. {@code catch} calls {@code then}. */
  static void wrapMethods(Realm realm, CleanupTracker tracker) {
    FunctionCode code =
        new FunctionCode() {
          @Override
          public Object call(
              Object function,
              Object thisValue,
              @Nullable Object first,
              @Nullable Object second,
              @Nullable Object third,
              Object @Nullable [] others) {
            Cleanup cleanup = (Cleanup) Closure.getCell(function, 0);
            Object callback = Closure.getCell(function, 1);
            Object caught = first == null ? null : tracker.selectCaughtValue(cleanup, first);
            tracker.enterCleanup(cleanup);
            Object result;
            try {
              result = realm.getCode(callback).call(callback, thisValue, caught, null, null, null);
            } catch (AbstractTruffleException error) {
              tracker.exitCleanup(cleanup, error);
              throw error;
            }
            tracker.exitCleanup(cleanup, null);
            return result;
          }
        };
    JSFunctionObject template = code.createFunction(realm, "", 1);
    FrameDescriptor descriptor = Closure.createDescriptor(code);
    BiFunction<Object, Boolean, Object> track =
        (callback, isFinally) ->
            isScriptCallback(realm, callback)
                ? Closure.create(
                    template, descriptor, new Object[] {tracker.createCleanup(isFinally), callback})
                : callback;
    Object prototype = realm.jsRealm.getPromisePrototype();
    realm.wrapFunction(
        prototype,
        "then",
        (builtIn, arguments) ->
            Values.callFunction(
                builtIn,
                arguments.thisValue(),
                arguments.get(0),
                track.apply(arguments.get(1), false)));
    realm.wrapFunction(
        prototype,
        "finally",
        (builtIn, arguments) ->
            Values.callFunction(
                builtIn, arguments.thisValue(), track.apply(arguments.get(0), true)));
  }

  /**
   * Excludes the functions with which built-ins such as {@code Promise.all} forward a rejection.
   */
  static boolean isScriptCallback(Realm realm, Object value) {
    return value instanceof JSFunctionObject function
        ? !function.getFunctionData().isBuiltin()
            || function instanceof JSFunctionObject.Bound
            || realm.isShared(function)
        : Values.isFunction(value);
  }
}
