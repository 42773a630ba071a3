package dev.leasehold.script.compiler;

import static dev.leasehold.script.compiler.Operand.OPERATORS;

import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.ClassNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.JoinPredecessorExpression;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.ObjectNode;
import com.oracle.js.parser.ir.OptionalExpression;
import com.oracle.js.parser.ir.ParameterNode;
import com.oracle.js.parser.ir.TemplateLiteralNode;
import com.oracle.js.parser.ir.TernaryNode;
import com.oracle.js.parser.ir.UnaryNode;
import com.oracle.truffle.js.nodes.NodeFactory.BinaryOperation;
import com.oracle.truffle.js.nodes.NodeFactory.UnaryOperation;
import dev.leasehold.script.compiler.runtime.ClosureFactory;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.compiler.runtime.Variables;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.Values;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one function. */
final class ExpressionCompiler {
  private final FunctionCompiler function;
  private final Emitter emitter;
  private final CodeBuilder code;
  private final Scopes scopes;
  final ControlFlow flow;
  final AssignmentCompiler assignments;
  final LiteralCompiler literals;
  final CallCompiler calls;

  ExpressionCompiler(FunctionCompiler function, Emitter emitter, Scopes scopes) {
    this.function = function;
    this.emitter = emitter;
    this.scopes = scopes;
    code = emitter.code;
    flow = new ControlFlow(emitter);
    assignments = new AssignmentCompiler(emitter, scopes, this);
    literals = new LiteralCompiler(emitter, this);
    calls = new CallCompiler(emitter, this);
  }

  /** Evaluates {@code expression} now. Later code cannot change the operand's value. */
  Operand evaluate(Expression expression) {
    Operand constant =
        expression instanceof IdentNode name
            ? scopes.findConstant(name.getName())
            : literals.findConstant(expression);
    if (constant != null) {
      return constant;
    }
    compile(expression);
    return emitter.popToLocal();
  }

  /** Pushes the value of {@code expression} on the empty stack. */
  void compile(Expression expression) {
    emitter.withLocals(
        () -> {
          switch (expression) {
            case JoinPredecessorExpression node -> compile(node.getExpression());
            case IdentNode node -> compileIdentifier(node, false);
            case ParameterNode node ->
                emitter.push(getArgument(node.getIndex(), node.isRestParameter()));
            case LiteralNode<?> node -> literals.compileLiteral(node);
            case ObjectNode node -> literals.compileObject(node);
            case TemplateLiteralNode.UntaggedTemplateLiteralNode node ->
                literals.compileTemplate(node);
            case TemplateLiteralNode _ -> throw new UnsupportedSyntaxException("a tagged template");
            case FunctionNode node -> compileClosure(node);
            case OptionalExpression node -> calls.compileChain(node);
            case TernaryNode node ->
                compileChoice(
                    node.getTest(),
                    () -> compile(node.getTrueExpression()),
                    () -> compile(node.getFalseExpression()));
            case UnaryNode node -> compileUnary(node);
            case BinaryNode node when node.isAssignment() -> assignments.compileAssignment(node);
            case BinaryNode node -> compileBinary(node);
            case ClassNode _ -> throw new UnsupportedSyntaxException("a class inside a function");
            default -> throw new UnsupportedSyntaxException(expression.getClass().getSimpleName());
          }
        });
  }

  /** Valid until the first {@code await}. */
  Operand getArgument(int index, boolean isRest) {
    var direct = Emitter.DIRECT_ARGUMENTS;
    if (isRest) {
      Operand all =
          _ ->
              emitter.invoke(
                  FunctionCode.class,
                  "collectArguments",
                  Operand.ofInt(0),
                  direct.get(0),
                  direct.get(1),
                  direct.get(2),
                  Emitter.OTHER_ARGUMENTS);
      return _ ->
          emitter.invoke(Operators.class, "createRestArray", OPERATORS, all, Operand.ofInt(index));
    }
    return index < direct.size()
        ? _ -> emitter.invoke(Variables.class, "replaceNull", direct.get(index))
        : _ ->
            emitter.invoke(
                Variables.class,
                "getOtherArgument",
                Emitter.OTHER_ARGUMENTS,
                Operand.ofInt(index - direct.size()));
  }

  /** Jumps to {@code target} if {@code condition} converts to {@code expected}. */
  void compileBranch(Expression condition, boolean expected, Label target) {
    if (condition instanceof JoinPredecessorExpression wrapper) {
      compileBranch(wrapper.getExpression(), expected, target);
    } else if (condition instanceof UnaryNode node && node.isTokenType(TokenType.NOT)) {
      compileBranch(node.getExpression(), !expected, target);
    } else if (condition instanceof BinaryNode node
        && (node.isTokenType(TokenType.AND) || node.isTokenType(TokenType.OR))) {
      boolean decisiveValue = node.isTokenType(TokenType.OR);
      Label end = code.newLabel();
      compileBranch(node.getLhs(), decisiveValue, decisiveValue == expected ? target : end);
      compileBranch(node.getRhs(), expected, target);
      emitter.bindLabel(end);
    } else {
      emitter.withLocals(() -> pushCondition(condition));
      code.branch(expected ? Opcode.IFNE : Opcode.IFEQ, target);
    }
  }

  private void pushCondition(Expression condition) {
    String comparison = findComparison(condition.tokenType());
    if (comparison != null && condition instanceof BinaryNode node) {
      Operand left = evaluate(node.getLhs());
      Operand right = evaluate(node.getRhs());
      emitter.markLine(node);
      emitter.invoke(Operators.class, comparison, OPERATORS, left, right);
    } else {
      compile(condition);
      emitter.invoke(Operators.class, "toBoolean", Operand.STACK);
    }
  }

  private static @Nullable String findComparison(TokenType token) {
    return switch (token) {
      case LT -> "isLess";
      case LE -> "isLessOrEqual";
      case GT -> "isGreater";
      case GE -> "isGreaterOrEqual";
      case EQ -> "isLooselyEqual";
      case NE -> "isLooselyUnequal";
      case EQ_STRICT -> "isStrictlyEqual";
      case NE_STRICT -> "isStrictlyUnequal";
      default -> null;
    };
  }

  private void compileChoice(Expression condition, Runnable whenTrue, Runnable whenFalse) {
    Label otherwise = code.newLabel();
    Label end = code.newLabel();
    compileBranch(condition, false, otherwise);
    whenTrue.run();
    code.goto_(end);
    emitter.bindLabel(otherwise);
    whenFalse.run();
    emitter.bindLabel(end);
  }

  private void compileBoolean(Expression condition) {
    ClassDesc type = ConstantDescs.CD_Boolean;
    compileChoice(
        condition,
        () -> code.getstatic(type, "TRUE", type),
        () -> code.getstatic(type, "FALSE", type));
  }

  private void compileIdentifier(IdentNode node, boolean isOptional) {
    UnsupportedSyntaxException.throwIf(node.isSuper() || node.isMetaProperty(), node.getName());
    UnsupportedSyntaxException.throwIf(node.isPrivateInCheck(), "a private member");
    emitter.markLine(node);
    scopes.pushValue(node.getName(), isOptional);
  }

  private void compileClosure(FunctionNode node) {
    FunctionCompiler nested = new FunctionCompiler(function.source, node, scopes);
    Operand factory = emitter.addField(ClosureFactory.class, nested.compile()::linkNested);
    emitter.invoke(
        ClosureFactory.class,
        "createClosure",
        factory,
        _ -> emitter.pushArray(nested.captures.stream().map(scopes::getStorage).toList()));
  }

  private void compileUnary(UnaryNode node) {
    Expression operand = node.getExpression();
    switch (node.tokenType()) {
      case NOT -> compileBoolean(node);
      case INCPREFIX, INCPOSTFIX, DECPREFIX, DECPOSTFIX -> assignments.compileIncrement(node);
      case NEW -> calls.compileConstruction((CallNode) operand);
      case DELETE -> calls.compileDeletion(operand);
      case SUB -> emitter.invoke(Operators.class, "negate", OPERATORS, evaluate(operand));
      case ADD -> emitter.invoke(Operators.class, "toNumber", OPERATORS, evaluate(operand));
      case BIT_NOT ->
          emitter.invoke(
              Operators.class,
              "applyUnary",
              OPERATORS,
              emitter.addConstant(UnaryOperation.class, UnaryOperation.BITWISE_COMPLEMENT),
              evaluate(operand));
      case VOID -> {
        evaluate(operand);
        emitter.push(Operand.UNDEFINED);
      }
      case TYPEOF -> {
        if (operand instanceof IdentNode name) {
          compileIdentifier(name, true);
        } else {
          compile(operand);
        }
        emitter.invoke(Operators.class, "getTypeName", OPERATORS, emitter.popToLocal());
      }
      case AWAIT -> {
        compile(operand);
        function.compileAwait(emitter, node);
      }
      default -> throw new UnsupportedSyntaxException(node.tokenType().name());
    }
  }

  private void compileBinary(BinaryNode node) {
    if (findComparison(node.tokenType()) != null) {
      compileBoolean(node);
    } else if (isShortCircuit(node.tokenType())) {
      compile(node.getLhs());
      compileShortCircuit(node.tokenType(), () -> compile(node.getRhs()));
    } else if (node.isTokenType(TokenType.COMMARIGHT)) {
      evaluate(node.getLhs());
      compile(node.getRhs());
    } else {
      compileOperator(node, evaluate(node.getLhs()));
    }
  }

  static boolean isShortCircuit(TokenType token) {
    return switch (token) {
      case AND, OR, NULLISHCOALESC, ASSIGN_AND, ASSIGN_OR, ASSIGN_NULLCOAL -> true;
      default -> false;
    };
  }

  /**
   * Keeps the left operand, which is on the stack, or replaces it with what {@code right} pushes.
   */
  void compileShortCircuit(TokenType token, Runnable right) {
    Label end = code.newLabel();
    code.dup();
    if (token == TokenType.NULLISHCOALESC || token == TokenType.ASSIGN_NULLCOAL) {
      emitter.invoke(Values.class, "isAbsent", Operand.STACK);
    } else {
      emitter.invoke(Operators.class, "toBoolean", Operand.STACK);
    }
    code.branch(
            token == TokenType.OR || token == TokenType.ASSIGN_OR ? Opcode.IFNE : Opcode.IFEQ, end)
        .pop();
    right.run();
    emitter.bindLabel(end);
  }

  /**
   * Evaluates the right operand of a binary expression or compound assignment, and pushes the
   * operator's result.
   */
  void compileOperator(BinaryNode node, Operand left) {
    Operand right = evaluate(node.getRhs());
    emitter.markLine(node);
    Consumer<String> direct = name -> emitter.invoke(Operators.class, name, OPERATORS, left, right);
    BiConsumer<String, BinaryOperation> dispatched =
        (name, operation) ->
            emitter.invoke(
                Operators.class,
                name,
                OPERATORS,
                emitter.addConstant(BinaryOperation.class, operation),
                left,
                right);
    switch (node.tokenType()) {
      case ADD, ASSIGN_ADD -> direct.accept("add");
      case SUB, ASSIGN_SUB -> direct.accept("subtract");
      case MUL, ASSIGN_MUL -> direct.accept("multiply");
      case DIV, ASSIGN_DIV -> direct.accept("divide");
      case MOD, ASSIGN_MOD -> direct.accept("computeRemainder");
      case BIT_AND, ASSIGN_BIT_AND ->
          dispatched.accept("applyBitwise", BinaryOperation.BITWISE_AND);
      case BIT_OR, ASSIGN_BIT_OR -> dispatched.accept("applyBitwise", BinaryOperation.BITWISE_OR);
      case BIT_XOR, ASSIGN_BIT_XOR ->
          dispatched.accept("applyBitwise", BinaryOperation.BITWISE_XOR);
      case SHL, ASSIGN_SHL -> dispatched.accept("applyBitwise", BinaryOperation.BITWISE_LEFT_SHIFT);
      case SAR, ASSIGN_SAR ->
          dispatched.accept("applyBitwise", BinaryOperation.BITWISE_RIGHT_SHIFT);
      case SHR, ASSIGN_SHR ->
          dispatched.accept("applyBitwise", BinaryOperation.BITWISE_UNSIGNED_RIGHT_SHIFT);
      case EXP, ASSIGN_EXP -> direct.accept("computePower");
      case INSTANCEOF -> dispatched.accept("applyBinary", BinaryOperation.INSTANCEOF);
      case IN -> dispatched.accept("applyBinary", BinaryOperation.IN);
      default -> throw new UnsupportedSyntaxException(node.tokenType().name());
    }
  }
}
