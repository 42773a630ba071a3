package dev.leasehold.script.check;

import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.AccessNode;
import com.oracle.js.parser.ir.BaseNode;
import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.IndexNode;
import com.oracle.js.parser.ir.JoinPredecessorExpression;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.Node;
import com.oracle.js.parser.ir.ObjectNode;
import com.oracle.js.parser.ir.ParameterNode;
import com.oracle.js.parser.ir.PropertyNode;
import com.oracle.js.parser.ir.TemplateLiteralNode;
import com.oracle.js.parser.ir.TernaryNode;
import com.oracle.js.parser.ir.UnaryNode;
import dev.leasehold.script.check.FlowAnalysis.Flow;
import dev.leasehold.script.check.Value.Closure;
import dev.leasehold.script.check.Value.Known;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the writes, waits and failures of expressions to a {@link FlowAnalysis}. */
final class ExpressionAnalysis {
  /** The functions of {@code ctx} that have an effect. */
  private static final Set<String> EFFECTS =
      Set.of(
          "call",
          "callService",
          "cancelTimer",
          "create",
          "destroy",
          "emit",
          "publish",
          "revokeSubscriptions",
          "send",
          "setTimer",
          "signal",
          "startTicks",
          "stopTicks");

  private static final Set<String> OPERATIONS =
      Set.of("atomic", "call", "callService", "create", "destroy", "exchange", "sleep");

  /** The methods that change an array, a {@code SortedMap} or a {@code ByteArray}. */
  private static final Set<String> MUTATORS =
      Set.of(
          "clear",
          "copyWithin",
          "delete",
          "fill",
          "pop",
          "push",
          "reverse",
          "set",
          "shift",
          "sort",
          "splice",
          "unshift",
          "write");

  private static final Set<String> ENTRY_READERS =
      Set.of("at", "find", "findLast", "get", "pop", "shift");
  private static final Set<String> COPIERS =
      Set.of(
          "concat",
          "entries",
          "filter",
          "range",
          "slice",
          "splice",
          "toReversed",
          "toSorted",
          "values");

  private final FlowAnalysis flows;
  private final Consumer<Value> definitionListener;

  ExpressionAnalysis(FlowAnalysis flows, Consumer<Value> definitionListener) {
    this.flows = flows;
    this.definitionListener = definitionListener;
  }

  Value evaluate(@Nullable Expression expression) {
    return switch (expression) {
      case IdentNode name -> flows.variables.getValue(name.getName());
      case ParameterNode parameter ->
          !parameter.isRestParameter() && parameter.getIndex() < flows.arguments.size()
              ? flows.arguments.get(parameter.getIndex())
              : Known.UNKNOWN;
      case FunctionNode function -> new Closure(function, flows.variables);
      case JoinPredecessorExpression wrapper -> evaluate(wrapper.getExpression());
      case BaseNode access -> evaluateBase(access).getMember(findName(access));
      case CallNode call -> evaluateCall(call);
      case UnaryNode operation -> evaluateUnary(operation);
      case BinaryNode operation -> evaluateBinary(operation);
      case TernaryNode choice -> {
        evaluate(choice.getTest());
        Flow before = flows.flow;
        Value first = evaluate(choice.getTrueExpression());
        Flow afterFirst = flows.flow;
        flows.flow = before;
        Value second = evaluate(choice.getFalseExpression());
        flows.flow = FlowAnalysis.joinFlows(afterFirst, flows.flow);
        yield Value.joinValues(first, second);
      }
      case ObjectNode literal -> evaluateObject(literal);
      case LiteralNode.ArrayLiteralNode literal ->
          evaluateAll(literal.getElementExpressions()).stream().anyMatch(Value::holdsState)
              ? Known.STATE_COPY
              : Known.UNKNOWN;
      case TemplateLiteralNode.UntaggedTemplateLiteralNode template -> {
        evaluateAll(template.getExpressions());
        yield Known.UNKNOWN;
      }
      case null, default -> Known.UNKNOWN;
    };
  }

  private Value awaitValue(Expression operand) {
    Value value = evaluate(operand);
    if (value == Known.UNKNOWN && !(operand instanceof LiteralNode)) {
      flows.recordWait();
    }
    return settlePromise(value);
  }

  /** Continues where {@code value} has settled, if it is a known promise. Returns its result. */
  Value settlePromise(Value value) {
    if (!(value instanceof Value.Promise promise)) {
      return value;
    }
    if (promise.hasWait()) {
      flows.recordWait();
      flows.flow = flows.flow == null ? null : promise.end();
    } else {
      flows.flow = promise.end() == null ? null : FlowAnalysis.joinFlows(flows.flow, promise.end());
    }
    return promise.result();
  }

  private List<Value> evaluateAll(List<Expression> expressions) {
    return expressions.stream().map(this::evaluate).toList();
  }

  private Value evaluateBase(BaseNode access) {
    Value base = evaluate(access.getBase());
    if (access instanceof IndexNode element) {
      evaluate(element.getIndex());
    }
    return base;
  }

  private static @Nullable String findName(BaseNode access) {
    return access instanceof AccessNode property ? property.getProperty() : null;
  }

  private Value evaluateObject(ObjectNode literal) {
    Map<String, Value> values = new LinkedHashMap<>();
    boolean copiesState = false;
    for (PropertyNode property : literal.getElements()) {
      if (property.isRest() || property.isComputed()) {
        Value key = evaluate(property.getKey());
        if (property.isRest() && key instanceof Value.Properties spread) {
          values.putAll(spread.values());
        }
        copiesState |= property.isRest() && key.holdsState();
        evaluate(property.getValue());
      } else {
        values.put(property.getKeyName(), evaluate(property.getValue()));
      }
    }
    return copiesState ? Known.STATE_COPY : new Value.Properties(values);
  }

  private Value evaluateUnary(UnaryNode operation) {
    Expression operand = operation.getExpression();
    if (operation.isAssignment() || operation.isTokenType(TokenType.DELETE)) {
      assignTarget(operand, Known.UNKNOWN);
      return Known.UNKNOWN;
    } else if (operation.isTokenType(TokenType.AWAIT)) {
      return awaitValue(operand);
    }
    Value value = evaluate(operand);
    return isSpread(operation) ? value : Known.UNKNOWN;
  }

  private static boolean isSpread(UnaryNode operation) {
    return operation.isTokenType(TokenType.SPREAD_ARRAY)
        || operation.isTokenType(TokenType.SPREAD_OBJECT)
        || operation.isTokenType(TokenType.NAMEDEVALUATION);
  }

  private Value evaluateBinary(BinaryNode operation) {
    if (operation.isAssignment()) {
      Value value = evaluate(operation.getRhs());
      boolean isStored = assignTarget(operation.getLhs(), value);
      return isStored ? Known.STATE : value;
    }
    Value left = evaluate(operation.getLhs());
    if (operation.isLogical()) {
      Flow skipped = flows.flow;
      Value right = evaluate(operation.getRhs());
      flows.flow = FlowAnalysis.joinFlows(skipped, flows.flow);
      return Value.joinValues(left, right);
    }
    Value right = evaluate(operation.getRhs());
    return operation.isTokenType(TokenType.COMMARIGHT) ? right : Known.UNKNOWN;
  }

  /** {@code target} is a variable, a member or a pattern. Returns whether it is in the state. */
  boolean assignTarget(@Nullable Expression target, Value value) {
    switch (target) {
      case IdentNode name -> flows.variables.assignVariable(name.getName(), value);
      case BaseNode access -> {
        Value base = evaluateBase(access);
        if (base == Known.STATE || base == Known.CONTEXT) {
          flows.recordWrite(access);
          return true;
        }
      }
      case ObjectNode pattern -> {
        for (PropertyNode property : pattern.getElements()) {
          if (!property.isRest()) {
            assignTarget(
                property.getValue(),
                value.getMember(property.isComputed() ? null : property.getKeyName()));
          }
        }
      }
      case LiteralNode.ArrayLiteralNode pattern ->
          pattern
              .getElementExpressions()
              .forEach(element -> assignTarget(element, value.getMember(null)));
      // An element of a pattern with a default value.
      case BinaryNode element -> assignTarget(element.getLhs(), value);
      case null, default -> {}
    }
    return false;
  }

  private Value evaluateCall(CallNode call) {
    if (!(call.getFunction() instanceof BaseNode access)) {
      Value callee = evaluate(call.getFunction());
      return callValue(callee, evaluateAll(call.getArgs()), call);
    }
    String name = Objects.requireNonNullElse(findName(access), "");
    if (name.equals("then") || name.equals("catch") || name.equals("finally")) {
      return evaluateReaction(call, access, name);
    }
    Value receiver = evaluateBase(access);
    List<Value> arguments = evaluateAll(call.getArgs());
    if (receiver == Known.CONTEXT || receiver == Known.BALANCES) {
      if (name.equals("burn")) {
        flows.recordFailure(call, false);
      }
      if (EFFECTS.contains(name) || name.equals("burn") || name.equals("mint")) {
        flows.recordWrite(call);
      }
      // The callbacks of atomic and exchange are undone if they fail.
      return OPERATIONS.contains(name) ? Value.Promise.OPERATION : Known.UNKNOWN;
    } else if (receiver instanceof Value.Properties) {
      return callValue(receiver.getMember(name), arguments, call);
    }
    // For a static function, such as Object.values, the first argument is the receiver.
    boolean isStatic =
        access.getBase() instanceof IdentNode owner
            && owner.getName().equals("Object")
            && !arguments.isEmpty();
    Value container = isStatic ? arguments.getFirst() : receiver;
    followCallbacks(arguments, container.getMember(null), call);
    if (container == Known.STATE && (isStatic ? name.equals("assign") : MUTATORS.contains(name))) {
      flows.recordWrite(call);
    }
    if (container.holdsState() && ENTRY_READERS.contains(name)) {
      return Known.STATE;
    }
    return container.holdsState() && COPIERS.contains(name) ? Known.STATE_COPY : Known.UNKNOWN;
  }

  private Value callValue(Value callee, List<Value> arguments, Node call) {
    if (callee == Known.REFUSE) {
      flows.recordFailure(call, true);
    } else if (callee == Known.DEFINE_OBJECT) {
      arguments.forEach(definitionListener);
    } else if (callee instanceof Closure closure) {
      return closure.function().isAsync()
          ? flows.runConcurrently(() -> settlePromise(flows.callFunction(closure, arguments, call)))
          : flows.callFunction(closure, arguments, call);
    } else {
      followCallbacks(arguments, Known.UNKNOWN, call);
    }
    return Known.UNKNOWN;
  }

  /** A function that is not followed may call each function among {@code arguments} in a loop. */
  private void followCallbacks(List<Value> arguments, Value element, Node call) {
    for (Value argument : arguments) {
      if (argument instanceof Closure) {
        flows.runRepeatedly(() -> callValue(argument, List.of(element), call));
      }
    }
  }

  private Value evaluateReaction(CallNode call, BaseNode access, String name) {
    Runnable awaitSource = () -> awaitValue(access.getBase());
    Runnable runCallback =
        () -> {
          Value callback =
              call.getArgs().isEmpty() ? Known.UNKNOWN : evaluate(call.getArgs().getFirst());
          if (callback instanceof Closure) {
            settlePromise(callValue(callback, List.of(), call));
          }
        };
    return flows.runConcurrently(
        () -> {
          if (name.equals("catch")) {
            flows.runWithCatch(awaitSource, runCallback);
          } else if (name.equals("finally")) {
            awaitSource.run();
            flows.runCleanup(runCallback);
          } else {
            awaitSource.run();
            runCallback.run();
          }
          return Known.UNKNOWN;
        });
  }
}
