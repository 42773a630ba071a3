package dev.leasehold.script.compiler;

import static java.lang.invoke.MethodType.methodType;

import com.oracle.js.parser.ir.Node;
import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.source.Source;
import dev.leasehold.script.compiler.Operand.Local;
import dev.leasehold.script.compiler.runtime.CompiledCode;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the {@link FunctionCode#call} method of one generated class.
 *
 * <p>The operand stack is empty whenever the code of an expression begins, because intermediate
 * values are in local variables. So any expression can catch an exception, and {@code await} only
 * has to save the local variables.
 */
final class Emitter {
  static final Local FUNCTION = new Local(1);
  static final Local THIS_VALUE = new Local(2);
  static final List<Local> DIRECT_ARGUMENTS = List.of(new Local(3), new Local(4), new Local(5));
  static final Local OTHER_ARGUMENTS = new Local(6);
  static final Local ASYNC_CALL = new Local(8);
  static final int FIRST_VARIABLE_SLOT = 9;
  private static final int LINE_SLOT = 7;
  static final Operand LINE = code -> code.iload(LINE_SLOT);

  private static final ClassValue<Map<String, Helper>> HELPERS =
      new ClassValue<>() {
        @Override
        protected Map<String, Helper> computeValue(Class<?> owner) {
          return new ConcurrentHashMap<>();
        }
      };

  final CodeBuilder code;
  final List<Field> fields = new ArrayList<>();
  private final Map<Object, Operand> constants = new HashMap<>();
  private final Source source;
  private final int firstLine;

  /** The value of {@link #LINE} at the current position, or -1 if it depends on the path. */
  private int lineOffset = -1;

  /** The number of {@code await} expressions that are compiled so far. */
  int awaitCount;

  private int nextSlot = FIRST_VARIABLE_SLOT;
  private int slotCount = FIRST_VARIABLE_SLOT;

  /**
   * A final field of the generated class. {@code initializer} must not refer to the syntax tree,
   * which it would keep in memory.
   */
  record Field(String name, ClassDesc type, Function<Linkage, ?> initializer) {}

  private record Helper(
      Opcode opcode, ClassDesc owner, MethodTypeDesc type, List<Class<?>> operandTypes) {}

  Emitter(CodeBuilder code, Source source, int startPosition) {
    this.code = code;
    this.source = source;
    firstLine = source.getLineNumber(startPosition);
  }

  static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  /**
   * Calls the only method of {@code owner} that has {@code name}. The receiver, if any, is the
   * first operand.
   */
  void invoke(Class<?> owner, String name, Operand... operands) {
    Helper helper = HELPERS.get(owner).computeIfAbsent(name, _ -> findHelper(owner, name));
    for (int index = 0; index < helper.operandTypes.size(); index++) {
      operands[index].push(code);
      if (operands[index] instanceof Local && helper.operandTypes.get(index) != Object.class) {
        code.checkcast(describe(helper.operandTypes.get(index)));
      }
    }
    code.invoke(helper.opcode, helper.owner, name, helper.type, false);
  }

  private static Helper findHelper(Class<?> owner, String name) {
    List<Method> methods =
        Stream.of(owner.getDeclaredMethods())
            .filter(method -> method.getName().equals(name))
            .toList();
    if (methods.size() != 1) {
      throw new IllegalStateException(owner + " has " + methods.size() + " methods named " + name);
    }
    Method method = methods.getFirst();
    MethodType type = methodType(method.getReturnType(), method.getParameterTypes());
    boolean isStatic = Modifier.isStatic(method.getModifiers());
    return new Helper(
        isStatic ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL,
        describe(owner),
        type.describeConstable().orElseThrow(),
        (isStatic ? type : type.insertParameterTypes(0, owner)).parameterList());
  }

  <T> Operand addField(Class<T> type, Function<Linkage, T> initializer) {
    Field field = new Field("field" + fields.size(), describe(type), initializer);
    fields.add(field);
    return builder -> builder.aload(0).getfield(GeneratedClass.NAME, field.name, field.type);
  }

  /** Adds a value that is valid in every realm. */
  <T> Operand addConstant(Class<T> type, T value) {
    return constants.computeIfAbsent(value, _ -> addField(type, _ -> value));
  }

  void push(Operand operand) {
    operand.push(code);
  }

  void pushArray(List<? extends Operand> elements) {
    code.loadConstant(elements.size()).anewarray(ConstantDescs.CD_Object);
    for (int index = 0; index < elements.size(); index++) {
      code.dup().loadConstant(index);
      push(elements.get(index));
      code.aastore();
    }
  }

  /**
   * Pops a value into a new local variable, which lives until the enclosing {@link #withLocals}
   * ends.
   */
  Local popToLocal() {
    Local local = new Local(nextSlot++);
    slotCount = Math.max(slotCount, nextSlot);
    code.astore(local.slot());
    return local;
  }

  void withLocals(Runnable body) {
    int firstSlot = nextSlot;
    body.run();
    nextSlot = firstSlot;
  }

  List<Local> listLocals() {
    return IntStream.range(FIRST_VARIABLE_SLOT, nextSlot).mapToObj(Local::new).toList();
  }

  /** Gives every local variable a value, so that the verifier accepts any jump. */
  void initializeLocals() {
    code.iconst_0().istore(LINE_SLOT);
    for (int slot = ASYNC_CALL.slot(); slot < slotCount; slot++) {
      code.aconst_null().astore(slot);
    }
  }

  void bindLabel(Label label) {
    code.labelBinding(label);
    lineOffset = -1;
  }

  /** Attributes errors of the following code to the line of {@code node}. */
  void markLine(Node node) {
    int offset = Math.max(0, source.getLineNumber(node.getStart()) - firstLine);
    if (offset != lineOffset) {
      code.loadConstant(offset).istore(LINE_SLOT);
      lineOffset = offset;
    }
  }

  void checkStopped() {
    invoke(CompiledCode.class, "checkStopped", Operand.CODE, LINE);
  }

  /**
   * Emits {@code body}, which must end with a jump. The code after it runs, with the exception on
   * the stack, if the body throws what a script can catch.
   */
  void catchExceptions(Runnable body) {
    Label start = code.newBoundLabel();
    body.run();
    Label handler = code.newLabel();
    bindLabel(handler);
    code.exceptionCatch(start, handler, handler, describe(AbstractTruffleException.class));
    code.exceptionCatch(start, handler, handler, describe(StackOverflowError.class));
    invoke(
        CompiledCode.class,
        "addStackFrame",
        builder -> builder.aload(0).swap(),
        Operand.STACK,
        LINE);
  }

  void throwException() {
    code.checkcast(ConstantDescs.CD_Throwable).athrow();
  }
}
