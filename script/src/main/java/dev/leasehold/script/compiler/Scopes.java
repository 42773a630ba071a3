package dev.leasehold.script.compiler;

import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.ir.Block;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.Symbol;
import dev.leasehold.script.compiler.Operand.Local;
import dev.leasehold.script.compiler.runtime.OuterVariable;
import dev.leasehold.script.compiler.runtime.Variables;
import dev.leasehold.script.graal.Closure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The variables that are visible at the current position of a function. Each is a JVM local
 * variable, which holds a cell if a nested function uses it.
 */
final class Scopes {
  private final Emitter emitter;
  private final FunctionNode function;
  private final @Nullable Scopes outer;
  private final List<Variable> captures;

  /** Innermost last. */
  private final List<Variable> variables = new ArrayList<>();

  static final class Variable {
    private final Symbol symbol;
    private final Local local;
    private final boolean isCell;

    /** Whether the code that is generated from now on can run only after the initialization. */
    private boolean isInitialized;

    private Variable(Symbol symbol, Local local, boolean isCell) {
      this.symbol = symbol;
      this.local = local;
      this.isCell = isCell;
    }
  }

  Scopes(Emitter emitter, FunctionNode function, @Nullable Scopes outer, List<Variable> captures) {
    this.emitter = emitter;
    this.function = function;
    this.outer = outer;
    this.captures = captures;
  }

  /** Declares the variables of {@code block} for the code that {@code body} emits. */
  void withScope(Block block, Runnable body) {
    int outerCount = variables.size();
    emitter.withLocals(
        () -> {
          block.getSymbols().forEach(this::declareVariable);
          body.run();
        });
    variables.subList(outerCount, variables.size()).clear();
  }

  private void declareVariable(Symbol symbol) {
    boolean isInitialized = true;
    if (symbol.isThis()) {
      emitter.push(Emitter.THIS_VALUE);
    } else if (symbol.isFunctionSelf()) {
      emitter.push(Emitter.FUNCTION);
    } else if (symbol.isVarRedeclaredHere()) {
      pushValue(symbol.getName(), false); // It starts with the value of the parameter.
    } else {
      isInitialized = !symbol.isBlockScoped();
      emitter.push(isInitialized ? Operand.UNDEFINED : Operand.NULL);
    }
    boolean isCell = symbol.isClosedOver() || (symbol.isThis() && function.hasClosures());
    if (isCell) {
      emitter.invoke(Variables.class, "createCell", Operand.STACK);
    }
    Variable variable = new Variable(symbol, emitter.popToLocal(), isCell);
    variable.isInitialized = isInitialized;
    variables.add(variable);
  }

  /** Gives the next iteration of a loop its own instances of the variables of {@code block}. */
  void renewVariables(Block block, boolean keepsValues) {
    for (Symbol symbol : block.getSymbols()) {
      Variable variable = requireNonNull(findVariable(symbol.getName()));
      if (keepsValues) {
        pushValue(symbol.getName(), false);
      } else {
        emitter.push(Operand.NULL);
      }
      if (variable.isCell) {
        emitter.invoke(Variables.class, "createCell", Operand.STACK);
      }
      emitter.code.astore(variable.local.slot());
    }
  }

  /** Returns null unless {@code name} is a constant in a local variable. */
  @Nullable Operand findConstant(String name) {
    Variable variable = findVariable(name);
    return (variable != null
            && variable.symbol.isConst()
            && variable.isInitialized
            && !variable.isCell)
        ? getStorage(variable)
        : null;
  }

  /** If {@code isOptional}, an undeclared name gives {@code undefined}. */
  void pushValue(String name, boolean isOptional) {
    Variable variable = findVariable(name);
    if (variable == null) {
      UnsupportedSyntaxException.throwIf(
          name.equals("this") || name.equals("arguments"), "this or arguments of top-level code");
      emitter.invoke(
          OuterVariable.class,
          "read",
          emitter.addField(
              Object.class,
              linkage ->
                  OuterVariable.resolve(
                      linkage.getRealm(),
                      linkage.outermostFunction(),
                      name,
                      isOptional,
                      linkage.hasInterpretedFunctions())));
      return;
    }
    emitter.push(getStorage(variable));
    if (variable.isCell) {
      emitter.invoke(Variables.class, "readCell", Operand.STACK);
    }
    if (!variable.isInitialized) {
      emitter.invoke(
          Variables.class,
          "requireInitialized",
          Operand.STACK,
          emitter.addConstant(String.class, name));
    }
  }

  /** If {@code isDeclaration}, the assignment initializes the variable. */
  void assignValue(String name, Operand value, boolean isDeclaration) {
    Variable variable = findVariable(name);
    if (variable == null) {
      throw new UnsupportedSyntaxException("an assignment to a module-level variable");
    }
    if (!isDeclaration && !variable.isInitialized) {
      pushValue(name, false);
      emitter.code.pop();
    }
    if (!isDeclaration && (variable.symbol.isConst() || variable.symbol.isFunctionSelf())) {
      emitter.invoke(
          Variables.class, "createAssignmentError", emitter.addConstant(String.class, name));
      emitter.code.athrow();
    } else if (variable.isCell) {
      emitter.invoke(Variables.class, "writeCell", getStorage(variable), value);
    } else {
      emitter.push(value);
      emitter.code.astore(((Local) getStorage(variable)).slot());
    }
    // A switch can jump over a declaration.
    variable.isInitialized |= isDeclaration && !variable.symbol.isDeclaredInSwitchBlock();
  }

  /** Returns the variable's cell or, if it has none, its value. */
  Operand getStorage(Variable variable) {
    if (variables.contains(variable)) {
      return variable.local;
    }
    UnsupportedSyntaxException.throwIf(
        !variable.isCell, "a captured variable that the parser does not report");
    if (!captures.contains(variable)) {
      captures.add(variable);
    }
    return _ ->
        emitter.invoke(
            Closure.class, "getCell", Emitter.FUNCTION, Operand.ofInt(captures.indexOf(variable)));
  }

  private @Nullable Variable findVariable(String name) {
    for (Variable variable : variables.reversed()) {
      if (variable.symbol.getName().equals(name)) {
        return variable;
      }
    }
    // The parser declares no symbol for this name, although parameter defaults can refer to it.
    UnsupportedSyntaxException.throwIf(
        function.isNamedFunctionExpression() && function.getName().equals(name),
        "a function name that the body redeclares");
    return outer == null ? null : outer.findVariable(name);
  }
}
