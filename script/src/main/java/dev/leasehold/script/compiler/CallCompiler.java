package dev.leasehold.script.compiler;

import com.oracle.js.parser.ir.AccessNode;
import com.oracle.js.parser.ir.BaseNode;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.IndexNode;
import com.oracle.js.parser.ir.OptionalExpression;
import dev.leasehold.script.compiler.runtime.CallSite;
import dev.leasehold.script.compiler.runtime.CompiledCode;
import dev.leasehold.script.compiler.runtime.ElementAccess;
import dev.leasehold.script.compiler.runtime.InterpretedOperation;
import dev.leasehold.script.compiler.runtime.PropertyReader;
import dev.leasehold.script.compiler.runtime.PropertyWriter;
import dev.leasehold.script.graal.FunctionCode;
import dev.leasehold.script.graal.PropertyNodes;
import dev.leasehold.script.graal.Values;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.List;

/** Compiles property accesses, calls and optional chains. */
final class CallCompiler {
  private final Emitter emitter;
  private final ExpressionCompiler expressions;

  CallCompiler(Emitter emitter, ExpressionCompiler expressions) {
    this.emitter = emitter;
    this.expressions = expressions;
  }

  /** Compiles an access or a call, which may be the last link of an optional chain. */
  void compileChain(OptionalExpression node) {
    Label absent = emitter.code.newLabel();
    compileLink(node, absent);
    if (node.isOptionalChain()) {
      Label end = emitter.code.newLabel();
      emitter.code.goto_(end);
      emitter.bindLabel(absent);
      emitter.push(Operand.UNDEFINED);
      emitter.bindLabel(end);
    }
  }

  private void compileLink(OptionalExpression node, Label absent) {
    if (node instanceof BaseNode access) {
      evaluateMember(access, evaluateBase(access, access.getBase(), absent)).reader().run();
    } else {
      compileCall((CallNode) node, absent);
    }
  }

  private Operand evaluateBase(OptionalExpression node, Expression base, Label absent) {
    if (node.isOptionalChain()
        && base instanceof OptionalExpression link
        && link.isOptionalChain()) {
      compileLink(link, absent);
      return skipIfAbsent(node, emitter.popToLocal(), absent);
    }
    return skipIfAbsent(node, expressions.evaluate(base), absent);
  }

  private Operand skipIfAbsent(OptionalExpression node, Operand base, Label absent) {
    if (node.isOptional()) {
      emitter.invoke(Values.class, "isAbsent", base);
      emitter.code.ifne(absent);
    }
    return base;
  }

  /** Evaluates the key of {@code node}, whose base has given {@code receiver}. */
  Reference evaluateMember(BaseNode node, Operand receiver) {
    Reference member;
    if (node instanceof AccessNode access) {
      UnsupportedSyntaxException.throwIf(access.isPrivate(), "a private member");
      member = createPropertyReference(receiver, access.getProperty());
    } else {
      member =
          createElementReference(receiver, expressions.evaluate(((IndexNode) node).getIndex()));
    }
    emitter.markLine(node);
    return member;
  }

  /** Takes an identifier, never an array index, as {@code key}. */
  Reference createPropertyReference(Operand receiver, String key) {
    UnsupportedSyntaxException.throwIf(key.equals("__proto__"), "__proto__");
    return new Reference(
        () ->
            emitter.invoke(
                PropertyReader.class,
                "read",
                emitter.addField(
                    PropertyReader.class, linkage -> new PropertyReader(linkage.getRealm(), key)),
                receiver),
        value ->
            emitter.invoke(
                PropertyWriter.class,
                "write",
                emitter.addField(
                    PropertyWriter.class, linkage -> new PropertyWriter(linkage.getRealm(), key)),
                receiver,
                value));
  }

  Reference createElementReference(Operand receiver, Operand key) {
    Operand site =
        emitter.addField(ElementAccess.class, linkage -> new ElementAccess(linkage.getRealm()));
    return new Reference(
        () -> emitter.invoke(ElementAccess.class, "read", site, receiver, key),
        value -> emitter.invoke(ElementAccess.class, "write", site, receiver, key, value));
  }

  private void compileCall(CallNode node, Label absent) {
    UnsupportedSyntaxException.throwIf(node.isImport(), "import()");
    Operand receiver = Operand.UNDEFINED;
    Operand function;
    if (node.getFunction() instanceof BaseNode access) {
      UnsupportedSyntaxException.throwIf(
          access.isOptionalChain() && !node.isOptionalChain(),
          "a call of an optional chain in parentheses");
      receiver = evaluateBase(access, access.getBase(), absent);
      evaluateMember(access, receiver).reader().run();
      function = skipIfAbsent(node, emitter.popToLocal(), absent);
    } else {
      function = evaluateBase(node, node.getFunction(), absent);
    }
    String text = describeCallee(node.getFunction());
    Operand site =
        emitter.addField(CallSite.class, linkage -> new CallSite(linkage.getRealm(), text));
    Operand target = _ -> emitter.invoke(CallSite.class, "resolve", site, function);
    if (LiteralCompiler.hasSpread(node.getArgs())) {
      Operand arguments = expressions.literals.evaluateList(node.getArgs());
      emitter.markLine(node);
      emitter.invoke(
          FunctionCode.class,
          "callWithArray",
          target,
          function,
          receiver,
          arguments,
          Operand.ofInt(0));
      return;
    }
    List<Operand> arguments = new ArrayList<>();
    node.getArgs().forEach(argument -> arguments.add(expressions.evaluate(argument)));
    while (arguments.size() < FunctionCode.DIRECT_ARGUMENT_COUNT) {
      arguments.add(Operand.NULL);
    }
    List<Operand> others = arguments.subList(FunctionCode.DIRECT_ARGUMENT_COUNT, arguments.size());
    emitter.markLine(node);
    emitter.invoke(
        FunctionCode.class,
        "call",
        target,
        function,
        receiver,
        arguments.get(0),
        arguments.get(1),
        arguments.get(2),
        others.isEmpty() ? Operand.NULL : _ -> emitter.pushArray(others));
  }

  void compileConstruction(CallNode node) {
    Operand constructor = expressions.evaluate(node.getFunction());
    Operand arguments = expressions.literals.evaluateList(node.getArgs());
    emitter.markLine(node);
    emitter.invoke(
        CompiledCode.class,
        "construct",
        Operand.CODE,
        constructor,
        arguments,
        emitter.addConstant(String.class, describeCallee(node.getFunction())),
        Emitter.LINE);
  }

  void compileDeletion(Expression target) {
    if (!(target instanceof BaseNode node) || node.isOptionalChain()) {
      throw new UnsupportedSyntaxException("delete of something other than a property");
    }
    Operand receiver = expressions.evaluate(node.getBase());
    Operand key =
        node instanceof AccessNode access
            ? emitter.addConstant(Object.class, Values.fromString(access.getProperty()))
            : expressions.evaluate(((IndexNode) node).getIndex());
    Operand operation =
        emitter.addField(
            InterpretedOperation.class,
            linkage ->
                new InterpretedOperation(
                    linkage.getRealm(),
                    (_, left, right) -> new PropertyNodes.Deletion(left, right)));
    emitter.markLine(node);
    emitter.invoke(InterpretedOperation.class, "execute", operation, receiver, key);
  }

  private static String describeCallee(Expression callee) {
    return switch (callee) {
      case IdentNode node -> node.getName();
      case AccessNode node -> describeCallee(node.getBase()) + "." + node.getProperty();
      case IndexNode node -> describeCallee(node.getBase()) + "[...]";
      case CallNode node -> describeCallee(node.getFunction()) + "(...)";
      default -> "(intermediate value)";
    };
  }
}
