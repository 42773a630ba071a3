package dev.leasehold.script.compiler.runtime;

import com.oracle.truffle.js.runtime.GraalJSException;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSErrorObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;

/**
 * The superclass of generated classes. A generated class depends on no realm; each instance holds
 * the constants and inline caches of one function in one realm. Line numbers in generated code are
 * relative to the function's first line.
 */
public abstract class CompiledCode extends FunctionCode {
  public final Operators operators;
  private final Realm realm;
  private final ScriptErrors.Frame definition;

  protected CompiledCode(Operators operators, ScriptErrors.Frame definition) {
    this.operators = operators;
    this.realm = operators.realm;
    this.definition = definition;
  }

  /** Runs at each call, resumption, loop iteration, {@code catch} and {@code finally}. */
  public final void checkStopped(int lineOffset) {
    if (Execution.isStopped(realm)) {
      throw Execution.createStoppedError(realm, definition, lineOffset);
    }
    realm.pollSafepoint();
  }

  public final void enterCall() {
    realm.enterCall();
  }

  public final void leaveCall() {
    realm.leaveCall();
  }

  public final Object beginAsyncCall(Object function) {
    return operators.promises.beginAsyncCall(this, function);
  }

  /** Adds this function to the stack trace of {@code exception}, and returns it. */
  public final Object addStackFrame(Object exception, int lineOffset) {
    if (exception instanceof GraalJSException scriptException) {
      ScriptErrors.addCompiledFrame(scriptException, definition, lineOffset);
    }
    return exception;
  }

  /**
   * Evaluates {@code new}. {@code text} is the source of the expression that gave {@code
   * constructor}.
   */
  public final Object construct(
      Object constructor, Object[] arguments, String text, int lineOffset) {
    if (!JSRuntime.isConstructor(constructor)) {
      throw Values.createTypeError(text + " is not a constructor");
    }
    // For a proxy, JSRuntime.construct would pass the target as new.target.
    Object result =
        constructor instanceof JSFunctionObject
            ? JSRuntime.construct(constructor, arguments)
            : operators.proxyConstruction.executeCall(
                JSArguments.create(JSFunction.CONSTRUCT, constructor, arguments));
    if (result instanceof JSErrorObject error) {
      addStackFrame(error.getException(), lineOffset);
    }
    return result;
  }
}
