package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.js.runtime.JSRuntime;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import org.jspecify.annotations.Nullable;

/** The inline cache of one call expression. */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class CallSite {
  private final Realm realm;

  /** The source of the expression that gives the function. */
  private final String text;

  private @Nullable Object cachedFunction;
  private FunctionCode cachedCode = FunctionCode.INTERPRETED;

  public CallSite(Realm realm, String text) {
    this.realm = realm;
    this.text = text;
  }

  /** Generated code calls the result itself, so that the JVM profiles each site separately. */
  public FunctionCode resolve(Object function) {
    return function == cachedFunction ? cachedCode : resolveUncached(function);
  }

  private FunctionCode resolveUncached(Object function) {
    if (!JSRuntime.isCallable(function)) {
      throw Values.createTypeError(text + " is not a function");
    }
    FunctionCode code = realm.getCode(function);
    // Any other function belongs to one handler, and would keep its variables in memory.
    if (realm.isShared(function)) {
      cachedFunction = function;
      cachedCode = code;
    }
    return code;
  }
}
