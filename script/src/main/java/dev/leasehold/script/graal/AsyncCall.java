package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import org.jspecify.annotations.Nullable;

/**
 * One call of a compiled async function. It is its own promise reaction and its own job, where
 * GraalJS creates three function objects for the call and three more for each {@code await}. Jobs
 * run in the order that the language specifies.
 *
 * <p>To resume, it calls the function's code with itself in place of {@code this}.
 */
public final class AsyncCall {
  private static final Object[] NO_LOCALS = {};

  private final Promises promises;
  private final FunctionCode code;
  private final Object function;

  /** Null until the call first suspends or ends. */
  private @Nullable JSPromiseObject promise;

  private int awaitIndex;
  private Object[] locals = NO_LOCALS;
  private Object outcome = Undefined.instance;
  private boolean isFulfilled;

  AsyncCall(Promises promises, FunctionCode code, Object function) {
    this.promises = promises;
    this.code = code;
    this.function = function;
  }

  /**
   * Waits for {@code value}. Like {@link #complete} and {@link #fail}, returns the call's promise.
   */
  public Object suspend(Object value, int index, Object[] savedLocals) {
    // No call may follow awaitValue: after a stack overflow there, the function would both run its
    // catch block and be resumed.
    JSPromiseObject result = getPromise();
    promises.awaitValue(value, this);
    awaitIndex = index;
    locals = savedLocals;
    return result;
  }

  public Object complete(Object result) {
    if (promise == null && !(result instanceof JSObject)) {
      return promises.createFulfilledPromise(result);
    }
    promises.resolve(getPromise(), result);
    return getPromise();
  }

  public Object fail(Object reason) {
    promises.reject(getPromise(), reason);
    return getPromise();
  }

  public int getAwaitIndex() {
    return awaitIndex;
  }

  public Object[] getLocals() {
    return locals;
  }

  /** Returns the value of the {@code await} expression, or throws its error. */
  public Object takeOutcome() {
    if (!isFulfilled) {
      throw Values.createThrow(outcome);
    }
    return outcome;
  }

  void setOutcome(boolean wasFulfilled, Object value) {
    isFulfilled = wasFulfilled;
    outcome = value;
  }

  void resume() {
    code.call(function, this, null, null, null, null);
  }

  JSPromiseObject getPromise() {
    if (promise == null) {
      promise = promises.createPromise();
    }
    return promise;
  }
}
