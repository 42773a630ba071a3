package dev.leasehold.script.graal;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reports the rejection and {@code finally} callbacks of promises to a {@link CleanupTracker}. */
final class CleanupCallbacks {
  private CleanupCallbacks() {}

  /** Wraps the methods of promises. {@code catch} calls {@code then}. */
  static void define(Realm realm) {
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
            Object caught = first == null ? null : realm.cleanups.selectCaughtValue(cleanup, first);
            realm.cleanups.enterCleanup(cleanup, cleanup.sourcePromise);
            Object result;
            try {
              result = realm.getCode(callback).call(callback, thisValue, caught, null, null, null);
            } catch (AbstractTruffleException error) {
              realm.cleanups.exitCleanup(cleanup, error);
              throw error;
            }
            realm.cleanups.exitCleanup(cleanup, result);
            return result;
          }
        };
    JSFunctionObject template = code.createFunction(realm, "", 1);
    FrameDescriptor descriptor = Closure.createDescriptor(code);
    // The second argument is null for a rejection callback.
    BiFunction<Object, @Nullable Object, Object> track =
        (callback, sourcePromise) -> {
          if (!isScriptCallback(realm, callback)) {
            return callback;
          }
          Cleanup cleanup = realm.cleanups.createCleanup(sourcePromise != null);
          cleanup.sourcePromise = sourcePromise;
          return Closure.create(template, descriptor, new Object[] {cleanup, callback});
        };
    Object prototype = realm.jsRealm.getPromisePrototype();
    realm.wrapFunction(
        prototype,
        "then",
        (builtIn, arguments) -> {
          Object onRejected = arguments.get(1);
          Object promise =
              FunctionCode.INTERPRETED.call(
                  builtIn,
                  arguments.thisValue(),
                  arguments.get(0),
                  track.apply(onRejected, null),
                  null,
                  null);
          if (isScriptCallback(realm, onRejected) || Promises.collectsRejection(onRejected)) {
            realm.cleanups.addRecoveringPromise(promise);
          }
          return promise;
        });
    realm.wrapFunction(
        prototype,
        "finally",
        (builtIn, arguments) ->
            FunctionCode.INTERPRETED.call(
                builtIn,
                arguments.thisValue(),
                track.apply(arguments.get(0), arguments.thisValue()),
                null,
                null,
                null));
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
