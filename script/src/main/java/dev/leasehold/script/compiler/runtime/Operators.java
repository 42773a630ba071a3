package dev.leasehold.script.compiler.runtime;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.NodeFactory.BinaryOperation;
import com.oracle.truffle.js.nodes.NodeFactory.UnaryOperation;
import com.oracle.truffle.js.nodes.function.JSFunctionCallNode;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.Errors;
import com.oracle.truffle.js.runtime.GraalJSException;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSNumber;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.graal.ArrayBuilder;
import dev.leasehold.script.graal.LegacySemantics;
import dev.leasehold.script.graal.ObjectBuilder;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * The operators of compiled code in one realm. The common cases are computed here, and all others
 * by the interpreter's nodes.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class Operators {
  /**
   * GraalJS concatenates longer strings lazily, which keeps {@code text += part} in a loop linear.
   */
  static final int MAX_SHORT_STRING_LENGTH = 128;

  public final Realm realm;
  final Promises promises;
  private final Map<BinaryOperation, InterpretedOperation> binaryOperations =
      new EnumMap<>(BinaryOperation.class);
  private final Map<UnaryOperation, InterpretedOperation> unaryOperations =
      new EnumMap<>(UnaryOperation.class);
  private final InterpretedOperation numericConversion;
  private final InterpretedOperation enumeration;
  final Iteration.Protocol iterationProtocol;
  final JSFunctionCallNode proxyConstruction;

  public Operators(Realm realm, Promises promises) {
    this.realm = realm;
    this.promises = promises;
    for (BinaryOperation operation : BinaryOperation.values()) {
      binaryOperations.put(
          operation,
          new InterpretedOperation(
              realm,
              (factory, left, right) ->
                  factory.createBinary(realm.context, operation, left, right)));
    }
    for (UnaryOperation operation : UnaryOperation.values()) {
      unaryOperations.put(
          operation,
          new InterpretedOperation(
              realm, (factory, operand, _) -> factory.createUnary(operation, operand)));
    }
    numericConversion =
        new InterpretedOperation(
            realm, (factory, operand, _) -> factory.createToNumericOperand(operand));
    enumeration =
        new InterpretedOperation(
            realm, (factory, operand, _) -> factory.createEnumerate(realm.context, operand, false));
    iterationProtocol = new Iteration.Protocol(realm);
    proxyConstruction = realm.adoptNode(JSFunctionCallNode.createNew());
  }

  public Object applyBinary(BinaryOperation operation, Object left, Object right) {
    return requireNonNull(binaryOperations.get(operation)).execute(left, right);
  }

  public Object applyUnary(UnaryOperation operation, Object operand) {
    return requireNonNull(unaryOperations.get(operation)).execute(operand, operand);
  }

  public Object add(Object left, Object right) {
    return (left instanceof Integer a && right instanceof Integer b)
        ? Values.fromLong((long) a + b)
        : addOthers(left, right);
  }

  private Object addOthers(Object left, Object right) {
    if (left instanceof Number a && right instanceof Number b) {
      return Values.fromDouble(a.doubleValue() + b.doubleValue());
    } else if (left instanceof TruffleString a
        && right instanceof TruffleString b
        && Strings.length(a) + Strings.length(b) <= MAX_SHORT_STRING_LENGTH) {
      return Values.fromString(Strings.toJavaString(a).concat(Strings.toJavaString(b)));
    }
    return applyBinary(BinaryOperation.ADD, left, right);
  }

  public Object subtract(Object left, Object right) {
    if (left instanceof Integer a && right instanceof Integer b) {
      return Values.fromLong((long) a - b);
    }
    return (left instanceof Number a && right instanceof Number b)
        ? Values.fromDouble(a.doubleValue() - b.doubleValue())
        : applyBinary(BinaryOperation.SUBTRACT, left, right);
  }

  public Object multiply(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? Values.fromDouble(a.doubleValue() * b.doubleValue())
        : applyBinary(BinaryOperation.MULTIPLY, left, right);
  }

  public Object divide(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? Values.fromDouble(a.doubleValue() / b.doubleValue())
        : applyBinary(BinaryOperation.DIVIDE, left, right);
  }

  public Object computeRemainder(Object left, Object right) {
    return (left instanceof Integer a && right instanceof Integer b && a >= 0 && b > 0)
        ? a % b
        : applyBinary(BinaryOperation.MODULO, left, right);
  }

  public Object computePower(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? Values.fromDouble(Math.pow(a.doubleValue(), b.doubleValue()))
        : applyBinary(BinaryOperation.EXPONENTIATE, left, right);
  }

  /** Applies a bitwise or shift {@code operation}. */
  public Object applyBitwise(BinaryOperation operation, Object left, Object right) {
    if (!(left instanceof Integer a && right instanceof Integer b)) {
      return applyBinary(operation, left, right);
    }
    return switch (operation) {
      case BITWISE_AND -> a & b;
      case BITWISE_OR -> a | b;
      case BITWISE_XOR -> a ^ b;
      case BITWISE_LEFT_SHIFT -> a << b;
      case BITWISE_RIGHT_SHIFT -> a >> b;
      default -> Values.fromLong(Integer.toUnsignedLong(a >>> b));
    };
  }

  public Object negate(Object operand) {
    return operand instanceof Number number
        ? Values.fromDouble(-number.doubleValue())
        : applyUnary(UnaryOperation.MINUS, operand);
  }

  public Object toNumber(Object operand) {
    return operand instanceof Number ? operand : applyUnary(UnaryOperation.PLUS, operand);
  }

  public Object toNumeric(Object operand) {
    return operand instanceof Number ? operand : numericConversion.execute(operand, operand);
  }

  /** Adds 1 or -1 to a result of {@link #toNumeric}. */
  public Object increment(Object numeric, int difference) {
    return add(
        numeric, numeric instanceof BigInt ? BigInt.valueOf(difference) : (Object) difference);
  }

  public boolean isLess(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? a.doubleValue() < b.doubleValue()
        : (Boolean) applyBinary(BinaryOperation.LESS, left, right);
  }

  public boolean isLessOrEqual(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? a.doubleValue() <= b.doubleValue()
        : (Boolean) applyBinary(BinaryOperation.LESS_OR_EQUAL, left, right);
  }

  public boolean isGreater(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? a.doubleValue() > b.doubleValue()
        : (Boolean) applyBinary(BinaryOperation.GREATER, left, right);
  }

  public boolean isGreaterOrEqual(Object left, Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? a.doubleValue() >= b.doubleValue()
        : (Boolean) applyBinary(BinaryOperation.GREATER_OR_EQUAL, left, right);
  }

  public boolean isStrictlyEqual(Object left, Object right) {
    if (left instanceof Number a && right instanceof Number b) {
      return a.doubleValue() == b.doubleValue();
    }
    return left == right
        || ((left instanceof TruffleString || left instanceof Boolean || left instanceof BigInt)
            && left.equals(right))
        || areOriginalAndCopy(left, right);
  }

  private boolean areOriginalAndCopy(Object left, Object right) {
    return realm.isLegacy && LegacySemantics.areOriginalAndCopy(left, right);
  }

  public boolean isLooselyEqual(Object left, Object right) {
    return Values.isAbsent(right)
        ? Values.isAbsent(left)
        : ((Boolean) applyBinary(BinaryOperation.EQUAL, left, right)
            || areOriginalAndCopy(left, right));
  }

  public boolean isStrictlyUnequal(Object left, Object right) {
    return !isStrictlyEqual(left, right);
  }

  public boolean isLooselyUnequal(Object left, Object right) {
    return !isLooselyEqual(left, right);
  }

  public static boolean toBoolean(Object value) {
    if (value instanceof Boolean flag) {
      return flag;
    }
    return !Values.isAbsent(value) && (value instanceof JSObject || JSRuntime.toBoolean(value));
  }

  public Object getTypeName(Object value) {
    if (value instanceof TruffleString) {
      return Strings.STRING;
    }
    return value instanceof Number ? JSNumber.TYPE_NAME : applyUnary(UnaryOperation.TYPE_OF, value);
  }

  /** Converts a substitution of a template literal. */
  public static Object toText(Object value) {
    return (value instanceof TruffleString || value instanceof Integer)
        ? value
        : JSRuntime.toString(value);
  }

  /** Joins results of {@link #toText}. */
  public Object concatenate(Object[] parts) {
    StringBuilder prefix = new StringBuilder(48);
    int index = 0;
    for (; index < parts.length; index++) {
      if (parts[index] instanceof Integer number) {
        prefix.append(number.intValue());
      } else if (Strings.length((TruffleString) parts[index]) <= MAX_SHORT_STRING_LENGTH) {
        prefix.append(Strings.toJavaString((TruffleString) parts[index]));
      } else {
        break;
      }
    }
    Object result = Values.fromString(prefix.toString());
    for (; index < parts.length; index++) {
      result = applyBinary(BinaryOperation.ADD, result, parts[index]);
    }
    return result;
  }

  public static Object toPropertyKey(Object value) {
    return JSRuntime.toPropertyKey(value);
  }

  public static void requireDestructurable(Object value) {
    if (Values.isAbsent(value)) {
      throw Values.createTypeError("Cannot destructure ".concat(Values.describe(value)));
    }
  }

  public Object createArray(Object[] elements) {
    return realm.createArray(elements);
  }

  public Object createRestArray(Object[] arguments, int start) {
    return realm.createArray(
        start == 0
            ? arguments
            : Arrays.copyOfRange(arguments, Math.min(start, arguments.length), arguments.length));
  }

  public Object createObjectBuilder() {
    return new ObjectBuilder(realm);
  }

  public Object createArrayBuilder() {
    return new ArrayBuilder();
  }

  public Object beginIteration(Object iterable) {
    return new Iteration(iterationProtocol, iterable);
  }

  /** Begins a {@code for in} loop. */
  public Object beginEnumeration(Object object) {
    return beginIteration(enumeration.execute(object, object));
  }

  /** Returns the value that a {@code catch} clause receives. */
  public static Object getThrownValue(Object exception) {
    if (exception instanceof StackOverflowError) {
      return Errors.createRangeErrorStackOverflow().getErrorObject();
    }
    return exception instanceof GraalJSException scriptException
        ? scriptException.getErrorObject()
        : exception;
  }
}
