package dev.leasehold.script.compiler;

import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.Realm;

/**
 * What an instance of a generated class is bound to.
 *
 * @param outermostFunction the function object, created by top-level code, that is or contains the
 *     compiled function
 * @param hasInterpretedFunctions whether the scripts have a function that could assign an outer
 *     variable
 */
record Linkage(
    Operators operators,
    Source source,
    JSFunctionObject outermostFunction,
    boolean hasInterpretedFunctions) {
  Realm getRealm() {
    return operators.realm;
  }
}
