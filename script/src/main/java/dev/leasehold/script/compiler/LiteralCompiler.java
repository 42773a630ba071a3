package dev.leasehold.script.compiler;

import static dev.leasehold.script.compiler.Operand.OPERATORS;
import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.Lexer;
import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.ObjectNode;
import com.oracle.js.parser.ir.PropertyNode;
import com.oracle.js.parser.ir.TemplateLiteralNode;
import com.oracle.js.parser.ir.UnaryNode;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.objects.Null;
import dev.leasehold.script.compiler.runtime.InterpretedOperation;
import dev.leasehold.script.compiler.runtime.Iteration;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.ArrayBuilder;
import dev.leasehold.script.graal.ObjectBuilder;
import dev.leasehold.script.graal.ObjectLayout;
import dev.leasehold.script.graal.Values;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compiles literals of primitives, regular expressions, templates, arrays and objects. */
final class LiteralCompiler {
  private final Emitter emitter;
  private final ExpressionCompiler expressions;

  LiteralCompiler(Emitter emitter, ExpressionCompiler expressions) {
    this.emitter = emitter;
    this.expressions = expressions;
  }

  /**
   * Returns null unless {@code expression} is the literal of a primitive. It is a field, so
   * changing it in a hot swap keeps the class.
   */
  @Nullable Operand findConstant(Expression expression) {
    if (!(expression instanceof LiteralNode<?> literal)) {
      return null;
    }
    Object value =
        switch (literal.getValue()) {
          case null -> Null.instance;
          case Boolean flag -> flag;
          case BigInteger number -> BigInt.fromBigInteger(number);
          case Number number -> Values.fromDouble(number.doubleValue());
          case TruffleString text -> Values.fromString(text.toJavaStringUncached());
          default -> null;
        };
    return value == null ? null : emitter.addField(Object.class, _ -> value);
  }

  void compileLiteral(LiteralNode<?> node) {
    if (node instanceof LiteralNode.ArrayLiteralNode array) {
      UnsupportedSyntaxException.throwIf(
          array.getElementExpressions().stream().anyMatch(Objects::isNull),
          "an array literal with a hole");
      emitter.invoke(
          Operators.class, "createArray", OPERATORS, evaluateList(array.getElementExpressions()));
    } else if (node.getValue() instanceof Lexer.RegexToken token) {
      TruffleString pattern = token.getExpressionTS();
      TruffleString flags = token.getOptionsTS();
      Operand operation =
          emitter.addField(
              InterpretedOperation.class,
              linkage ->
                  new InterpretedOperation(
                      linkage.getRealm(),
                      (factory, _, _) ->
                          factory.createRegExpLiteral(linkage.getRealm().context, pattern, flags)));
      emitter.invoke(
          InterpretedOperation.class, "execute", operation, Operand.UNDEFINED, Operand.UNDEFINED);
    } else {
      emitter.push(requireNonNull(findConstant(node)));
    }
  }

  void compileTemplate(TemplateLiteralNode.UntaggedTemplateLiteralNode node) {
    List<Operand> parts = new ArrayList<>();
    for (Expression part : node.getExpressions()) {
      if (!(part instanceof LiteralNode<?> literal
          && literal.getValue() instanceof TruffleString text)) {
        expressions.compile(part);
        emitter.invoke(Operators.class, "toText", Operand.STACK);
        parts.add(emitter.popToLocal());
      } else if (!text.isEmpty()) {
        parts.add(expressions.evaluate(part));
      }
    }
    emitter.invoke(Operators.class, "concatenate", OPERATORS, _ -> emitter.pushArray(parts));
  }

  static boolean hasSpread(List<Expression> elements) {
    return elements.stream().anyMatch(LiteralCompiler::isSpread);
  }

  static boolean isSpread(Expression element) {
    return element instanceof UnaryNode
        && (element.isTokenType(TokenType.SPREAD_ARRAY)
            || element.isTokenType(TokenType.SPREAD_ARGUMENT));
  }

  /** Evaluates arguments or array elements. The operand is a new {@code Object[]}. */
  Operand evaluateList(List<Expression> elements) {
    if (!hasSpread(elements)) {
      List<Operand> values = elements.stream().map(expressions::evaluate).toList();
      return _ -> emitter.pushArray(values);
    }
    emitter.invoke(Operators.class, "createArrayBuilder", OPERATORS);
    Operand builder = emitter.popToLocal();
    for (Expression element : elements) {
      emitter.withLocals(
          () -> {
            if (isSpread(element)) {
              emitter.invoke(
                  Operators.class,
                  "beginIteration",
                  OPERATORS,
                  expressions.evaluate(((UnaryNode) element).getExpression()));
              emitter.invoke(Iteration.class, "addRemaining", emitter.popToLocal(), builder);
            } else {
              emitter.invoke(ArrayBuilder.class, "add", builder, expressions.evaluate(element));
            }
          });
    }
    return _ -> emitter.invoke(ArrayBuilder.class, "toArray", builder);
  }

  void compileObject(ObjectNode node) {
    List<PropertyNode> properties = node.getElements();
    for (PropertyNode property : properties) {
      UnsupportedSyntaxException.throwIf(
          property.isAccessor(), "a getter or setter in an object literal");
      UnsupportedSyntaxException.throwIf(property.isProto(), "__proto__ in an object literal");
      UnsupportedSyntaxException.throwIf(
          property.isComputed() && property.getValue() instanceof FunctionNode,
          "a function with a computed name");
    }
    List<String> keys =
        properties.stream()
            .filter(property -> !property.isComputed() && !property.isRest())
            .map(PropertyNode::getKeyName)
            .distinct()
            .toList();
    if (keys.size() < properties.size() || keys.size() > ObjectLayout.MAX_KEY_COUNT) {
      emitter.invoke(Operators.class, "createObjectBuilder", OPERATORS);
      Operand builder = emitter.popToLocal();
      properties.forEach(property -> emitter.withLocals(() -> compileProperty(builder, property)));
      emitter.invoke(ObjectBuilder.class, "build", builder);
      return;
    }
    List<Operand> values =
        properties.stream().map(property -> expressions.evaluate(property.getValue())).toList();
    Operand layout =
        emitter.addField(
            ObjectLayout.class, linkage -> linkage.getRealm().plainObjects.getLayout(keys));
    emitter.invoke(ObjectLayout.class, "beginObject", layout);
    Operand storage = emitter.popToLocal();
    for (int index = 0; index < values.size(); index++) {
      emitter.invoke(
          ObjectLayout.class, "setValue", storage, Operand.ofInt(index), values.get(index));
    }
    emitter.invoke(ObjectLayout.class, "finishObject", layout, storage);
  }

  private void compileProperty(Operand builder, PropertyNode property) {
    if (property.isRest()) {
      emitter.invoke(
          ObjectBuilder.class,
          "putAll",
          builder,
          expressions.evaluate(((UnaryNode) property.getKey()).getExpression()));
    } else if (property.isComputed()) {
      emitter.invoke(
          ObjectBuilder.class,
          "putComputedProperty",
          builder,
          evaluateKey(property),
          expressions.evaluate(property.getValue()));
    } else {
      emitter.invoke(
          ObjectBuilder.class,
          "putProperty",
          builder,
          emitter.addConstant(String.class, property.getKeyName()),
          expressions.evaluate(property.getValue()));
    }
  }

  /** The operand is a script string or a symbol. */
  Operand evaluateKey(PropertyNode property) {
    if (!property.isComputed()) {
      return emitter.addConstant(Object.class, Values.fromString(property.getKeyName()));
    }
    expressions.compile(property.getKey());
    emitter.invoke(Operators.class, "toPropertyKey", Operand.STACK);
    return emitter.popToLocal();
  }
}
