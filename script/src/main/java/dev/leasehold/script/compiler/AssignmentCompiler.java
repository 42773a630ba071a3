package dev.leasehold.script.compiler;

import static dev.leasehold.script.compiler.Operand.OPERATORS;

import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.BaseNode;
import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.IndexNode;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.ObjectNode;
import com.oracle.js.parser.ir.PropertyNode;
import com.oracle.js.parser.ir.UnaryNode;
import dev.leasehold.script.compiler.runtime.Iteration;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.compiler.runtime.Variables;
import dev.leasehold.script.graal.ObjectBuilder;
import dev.leasehold.script.graal.Values;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles assignments, increments and destructuring patterns. */
final class AssignmentCompiler {
  private final Emitter emitter;
  private final Scopes scopes;
  private final ExpressionCompiler expressions;

  AssignmentCompiler(Emitter emitter, Scopes scopes, ExpressionCompiler expressions) {
    this.emitter = emitter;
    this.scopes = scopes;
    this.expressions = expressions;
  }

  void compileAssignment(BinaryNode node) {
    TokenType token = node.tokenType();
    boolean isSimple = token == TokenType.ASSIGN || token == TokenType.ASSIGN_INIT;
    Reference target =
        isSimple
            ? evaluateTarget(node.getLhs(), token == TokenType.ASSIGN_INIT)
            : readTarget(node.getLhs());
    Runnable assignment =
        () -> {
          expressions.compile(node.getRhs());
          assignResult(node, target);
        };
    if (isSimple) {
      assignment.run();
    } else if (ExpressionCompiler.isShortCircuit(token)) {
      expressions.compileShortCircuit(token, assignment);
    } else {
      expressions.compileOperator(node, emitter.popToLocal());
      assignResult(node, target);
    }
  }

  void compileIncrement(UnaryNode node) {
    TokenType token = node.tokenType();
    Reference target = readTarget(node.getExpression());
    emitter.invoke(Operators.class, "toNumeric", OPERATORS, emitter.popToLocal());
    Operand oldValue = emitter.popToLocal();
    emitter.invoke(
        Operators.class,
        "increment",
        OPERATORS,
        oldValue,
        Operand.ofInt(token == TokenType.INCPREFIX || token == TokenType.INCPOSTFIX ? 1 : -1));
    assignResult(node, target);
    if (token == TokenType.INCPOSTFIX || token == TokenType.DECPOSTFIX) {
      emitter.code.pop();
      emitter.push(oldValue);
    }
  }

  /** Assigns the value on the stack, and leaves it there. */
  private void assignResult(Expression node, Reference target) {
    Operand value = emitter.popToLocal();
    emitter.markLine(node);
    target.writer().accept(value);
    emitter.push(value);
  }

  /** Evaluates the target of a compound assignment, and pushes its value. */
  private Reference readTarget(Expression target) {
    Reference reference;
    if (target instanceof IndexNode node) {
      Operand receiver = expressions.evaluate(node.getBase());
      emitter.invoke(
          Values.class, "toReusableKey", receiver, expressions.evaluate(node.getIndex()));
      reference = expressions.calls.createElementReference(receiver, emitter.popToLocal());
    } else {
      reference = evaluateTarget(target, false);
    }
    emitter.markLine(target);
    reference.reader().run();
    return reference;
  }

  /** If {@code isDeclaration}, writing the reference initializes its variables. */
  Reference evaluateTarget(Expression target, boolean isDeclaration) {
    Runnable reader = () -> expressions.compile(target);
    return switch (target) {
      case IdentNode node ->
          new Reference(reader, value -> scopes.assignValue(node.getName(), value, isDeclaration));
      case BaseNode node ->
          expressions.calls.evaluateMember(node, expressions.evaluate(node.getBase()));
      case ObjectNode node ->
          new Reference(reader, value -> destructureObject(node, value, isDeclaration));
      case LiteralNode.ArrayLiteralNode node ->
          new Reference(reader, value -> destructureArray(node, value, isDeclaration));
      default -> throw new UnsupportedSyntaxException("an invalid assignment target");
    };
  }

  /**
   * Assigns what {@code source} pushes to an element of a pattern, which may have a default value.
   */
  private void assignElement(Expression element, boolean isDeclaration, Runnable source) {
    emitter.withLocals(
        () -> {
          Reference target =
              evaluateTarget(
                  element instanceof BinaryNode node ? node.getLhs() : element, isDeclaration);
          source.run();
          if (element instanceof BinaryNode node) {
            Label end = emitter.code.newLabel();
            emitter.code.dup();
            emitter.push(Operand.UNDEFINED);
            emitter.code.if_acmpne(end).pop();
            expressions.compile(node.getRhs());
            emitter.bindLabel(end);
          }
          target.writer().accept(emitter.popToLocal());
        });
  }

  private void destructureObject(ObjectNode pattern, Operand value, boolean isDeclaration) {
    emitter.invoke(Operators.class, "requireDestructurable", value);
    List<Operand> keys = new ArrayList<>();
    for (PropertyNode property : pattern.getElements()) {
      if (property.isRest()) {
        assignElement(
            ((UnaryNode) property.getKey()).getExpression(),
            isDeclaration,
            () -> {
              emitter.invoke(Operators.class, "createObjectBuilder", OPERATORS);
              Operand builder = emitter.popToLocal();
              emitter.invoke(
                  ObjectBuilder.class,
                  "putAllExcept",
                  builder,
                  value,
                  _ -> emitter.pushArray(keys));
              emitter.invoke(ObjectBuilder.class, "build", builder);
            });
      } else if (!property.isComputed() && property.getKey() instanceof IdentNode) {
        keys.add(_ -> emitter.push(expressions.literals.evaluateKey(property)));
        assignElement(
            property.getValue(),
            isDeclaration,
            expressions.calls.createPropertyReference(value, property.getKeyName()).reader());
      } else {
        keys.add(expressions.literals.evaluateKey(property));
        assignElement(
            property.getValue(),
            isDeclaration,
            expressions.calls.createElementReference(value, keys.getLast()).reader());
      }
    }
  }

  private void destructureArray(
      LiteralNode.ArrayLiteralNode pattern, Operand value, boolean isDeclaration) {
    emitter.invoke(Operators.class, "beginIteration", OPERATORS, value);
    Operand iteration = emitter.popToLocal();
    expressions.flow.withFinalizer(
        () ->
            pattern
                .getElementExpressions()
                .forEach(element -> assignNext(element, iteration, isDeclaration)),
        completion -> emitter.invoke(Iteration.class, "close", iteration, completion));
  }

  private void assignNext(@Nullable Expression element, Operand iteration, boolean isDeclaration) {
    if (element == null) {
      emitter.invoke(Iteration.class, "skipNext", iteration);
    } else if (LiteralCompiler.isSpread(element)) {
      assignElement(
          ((UnaryNode) element).getExpression(),
          isDeclaration,
          () -> emitter.invoke(Iteration.class, "readRemaining", iteration));
    } else {
      assignElement(
          element,
          isDeclaration,
          () -> {
            emitter.invoke(Iteration.class, "readNext", iteration);
            emitter.invoke(Variables.class, "replaceNull", Operand.STACK);
          });
    }
  }
}
