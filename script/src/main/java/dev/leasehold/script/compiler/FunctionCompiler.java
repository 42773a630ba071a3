package dev.leasehold.script.compiler;

import static java.lang.invoke.MethodType.methodType;

import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.truffle.api.source.Source;
import dev.leasehold.script.compiler.Operand.Local;
import dev.leasehold.script.compiler.runtime.ClosureFactory;
import dev.leasehold.script.compiler.runtime.CompiledCode;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.AsyncCall;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Generates the class of one function. An async function becomes a state machine, which saves its
 * local variables in an {@link AsyncCall}.
 */
final class FunctionCompiler {
  /**
   * HotSpot never compiles a longer method, which would then be slower than the interpreter's
   * nodes.
   */
  private static final int MAX_CODE_BYTES = 8000;

  private static final MethodTypeDesc CALL_TYPE =
      methodType(
              Object.class,
              Object.class,
              Object.class,
              Object.class,
              Object.class,
              Object.class,
              Object[].class)
          .describeConstable()
          .orElseThrow();

  /**
   * Generated code casts each local variable where it needs a type, so all types may merge to
   * {@code Object}.
   */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS,
          ClassFile.ClassHierarchyResolverOption.of(
              type ->
                  ClassHierarchyResolver.ClassHierarchyInfo.ofClass(
                      type.equals(ConstantDescs.CD_Object) ? null : ConstantDescs.CD_Object)));

  final Source source;
  private final FunctionNode function;
  private final @Nullable Scopes outerScopes;

  /**
   * The variables of enclosing functions that this one uses, in the order of {@link
   * Closure#getCell}.
   */
  final List<Scopes.Variable> captures = new ArrayList<>();

  private final List<Emitter.Field> fields = new ArrayList<>();
  private final List<Resumption> resumptions = new ArrayList<>();

  private record Resumption(Label label, List<Local> locals) {}

  FunctionCompiler(Source source, FunctionNode function, @Nullable Scopes outerScopes) {
    this.source = source;
    this.function = function;
    this.outerScopes = outerScopes;
  }

  FunctionTemplate compile() {
    UnsupportedSyntaxException.throwIf(function.isGenerator(), "a generator");
    UnsupportedSyntaxException.throwIf(
        function.isClassConstructor() || function.isClassFieldInitializer(), "a class constructor");
    UnsupportedSyntaxException.throwIf(function.needsArguments(), "arguments");
    UnsupportedSyntaxException.throwIf(function.usesSuper(), "super");
    UnsupportedSyntaxException.throwIf(function.usesNewTarget(), "new.target");
    UnsupportedSyntaxException.throwIf(function.hasEval(), "eval");
    byte[] bytecode;
    try {
      bytecode = CLASS_FILES.build(GeneratedClass.NAME, this::buildClass);
    } catch (IllegalArgumentException error) {
      throw new UnsupportedSyntaxException("a limit of class files: " + error.getMessage());
    }
    UnsupportedSyntaxException.throwIf(
        bytecode.length > MAX_CODE_BYTES
            && CLASS_FILES
                    .parse(bytecode)
                    .methods()
                    .getFirst()
                    .findAttribute(Attributes.code())
                    .orElseThrow()
                    .codeLength()
                > MAX_CODE_BYTES,
        "a very long function");
    var signature =
        new ClosureFactory.Signature(
            function.getName(),
            function.getLength(),
            function.isAsync(),
            !function.isArrow() && !function.isAsync() && !function.isMethod());
    int start = function.getStartWithoutParens();
    return new FunctionTemplate(
        GeneratedClass.getOrDefine(source.getName() + ":" + function.getName(), bytecode),
        fields,
        signature,
        start,
        function.getFinishWithoutParens() - start);
  }

  private void buildClass(ClassBuilder builder) {
    ClassDesc superclass = Emitter.describe(CompiledCode.class);
    builder.withFlags(ClassFile.ACC_FINAL).withSuperclass(superclass);
    builder.withMethodBody("call", CALL_TYPE, ClassFile.ACC_PUBLIC, this::buildCallMethod);
    fields.forEach(
        field ->
            builder.withField(
                field.name(), field.type(), ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL));
    MethodTypeDesc type = GeneratedClass.CONSTRUCTOR_TYPE.describeConstable().orElseThrow();
    builder.withMethodBody(
        ConstantDescs.INIT_NAME,
        type,
        0,
        code -> {
          code.aload(0)
              .aload(1)
              .aload(2)
              .invokespecial(superclass, ConstantDescs.INIT_NAME, type.dropParameterTypes(2, 3));
          for (int index = 0; index < fields.size(); index++) {
            Emitter.Field field = fields.get(index);
            code.aload(0)
                .aload(3)
                .loadConstant(index)
                .aaload()
                .checkcast(field.type())
                .putfield(GeneratedClass.NAME, field.name(), field.type());
          }
          code.return_();
        });
  }

  private void buildCallMethod(CodeBuilder code) {
    Emitter emitter = new Emitter(code, source, function.getStartWithoutParens());
    Label prologue = code.newLabel();
    Label body = code.newLabel();
    // The prologue is written last, because it depends on the body's local variables and awaits.
    code.goto_(prologue);
    emitter.bindLabel(body);
    emitter.catchExceptions(() -> compileBody(emitter));
    emitter.invoke(CompiledCode.class, "leaveCall", Operand.CODE);

    if (function.isAsync()) {
      emitter.invoke(Operators.class, "getThrownValue", Operand.STACK);
      emitter.invoke(AsyncCall.class, "fail", Emitter.ASYNC_CALL, emitter.popToLocal());
      code.areturn();
    } else {
      emitter.throwException();
    }
    emitter.bindLabel(prologue);
    emitter.initializeLocals();
    emitter.checkStopped();
    emitter.invoke(CompiledCode.class, "enterCall", Operand.CODE);
    if (function.isAsync()) {
      compileResumptions(emitter);
      emitter.invoke(CompiledCode.class, "beginAsyncCall", Operand.CODE, Emitter.FUNCTION);
      code.astore(Emitter.ASYNC_CALL.slot());
    }
    code.goto_(body);
    fields.addAll(emitter.fields);
  }

  private void compileBody(Emitter emitter) {
    Scopes scopes = new Scopes(emitter, function, outerScopes, captures);
    new StatementCompiler(emitter, scopes, new ExpressionCompiler(this, emitter, scopes))
        .compileFunctionBody(function);
    if (function.isAsync()) {
      emitter.invoke(AsyncCall.class, "complete", Emitter.ASYNC_CALL, emitter.popToLocal());
    }
    emitter.invoke(CompiledCode.class, "leaveCall", Operand.CODE);
    emitter.code.areturn();
  }

  /** Suspends until the value on the stack has settled, and pushes its result. */
  void compileAwait(Emitter emitter, Expression expression) {
    Resumption resumption = new Resumption(emitter.code.newLabel(), emitter.listLocals());
    emitter.invoke(
        AsyncCall.class,
        "suspend",
        Emitter.ASYNC_CALL,
        emitter.popToLocal(),
        Operand.ofInt(emitter.awaitCount++),
        _ -> emitter.pushArray(resumption.locals));
    emitter.invoke(CompiledCode.class, "leaveCall", Operand.CODE);
    emitter.code.areturn();
    resumptions.add(resumption);
    emitter.bindLabel(resumption.label);
    emitter.markLine(expression);
    emitter.invoke(AsyncCall.class, "takeOutcome", Emitter.ASYNC_CALL);
  }

  /** Jumps behind the pending {@code await}, or falls through if this is a new call. */
  private void compileResumptions(Emitter emitter) {
    CodeBuilder code = emitter.code;
    Label newCall = code.newLabel();
    code.aload(Emitter.THIS_VALUE.slot())
        .instanceOf(Emitter.describe(AsyncCall.class))
        .ifeq(newCall);
    code.aload(Emitter.THIS_VALUE.slot()).astore(Emitter.ASYNC_CALL.slot());
    for (int awaitIndex = 0; awaitIndex < resumptions.size(); awaitIndex++) {
      Resumption resumption = resumptions.get(awaitIndex);
      Label next = code.newLabel();
      emitter.invoke(AsyncCall.class, "getAwaitIndex", Emitter.ASYNC_CALL);
      code.loadConstant(awaitIndex).if_icmpne(next);
      emitter.invoke(AsyncCall.class, "getLocals", Emitter.ASYNC_CALL);
      for (int index = 0; index < resumption.locals.size(); index++) {
        code.dup().loadConstant(index).aaload().astore(resumption.locals.get(index).slot());
      }
      code.pop().goto_(resumption.label);
      emitter.bindLabel(next);
    }
    emitter.bindLabel(newCall);
  }
}
