package dev.leasehold.script.compiler;

import com.oracle.js.parser.ir.Block;
import com.oracle.js.parser.ir.BlockStatement;
import com.oracle.js.parser.ir.BreakNode;
import com.oracle.js.parser.ir.CaseNode;
import com.oracle.js.parser.ir.CatchNode;
import com.oracle.js.parser.ir.ContinueNode;
import com.oracle.js.parser.ir.DebuggerNode;
import com.oracle.js.parser.ir.EmptyNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.ForNode;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.IfNode;
import com.oracle.js.parser.ir.LabelNode;
import com.oracle.js.parser.ir.LoopNode;
import com.oracle.js.parser.ir.ReturnNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.SwitchNode;
import com.oracle.js.parser.ir.ThrowNode;
import com.oracle.js.parser.ir.TryNode;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.WhileNode;
import dev.leasehold.script.compiler.ControlFlow.Target;
import dev.leasehold.script.compiler.runtime.Iteration;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.Values;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compiles the statements of one function. */
final class StatementCompiler {
  private final Emitter emitter;
  private final CodeBuilder code;
  private final Scopes scopes;
  private final ExpressionCompiler expressions;
  private final ControlFlow flow;
  private final Target returnTarget;

  /** Innermost last. */
  private final List<Breakable> breakables = new ArrayList<>();

  /**
   * A loop, a switch, or a statement with the label {@code name}. Only a loop has a {@code
   * continueTarget}.
   */
  private record Breakable(
      @Nullable String name, Target breakTarget, @Nullable Target continueTarget) {}

  StatementCompiler(Emitter emitter, Scopes scopes, ExpressionCompiler expressions) {
    this.emitter = emitter;
    this.scopes = scopes;
    this.expressions = expressions;
    code = emitter.code;
    flow = expressions.flow;
    returnTarget = flow.createTarget();
  }

  /** Pushes the function's result. */
  void compileFunctionBody(FunctionNode function) {
    scopes.withScope(
        function.getBody(),
        () -> {
          List<IdentNode> parameters = function.getParameters();
          for (int index = 0; index < parameters.size(); index++) {
            IdentNode parameter = parameters.get(index);
            scopes.assignValue(
                parameter.getName(),
                expressions.getArgument(index, parameter.isRestParameter()),
                true);
          }
          compileStatements(function.getBody());
        });
    emitter.push(Operand.UNDEFINED);
    emitter.bindLabel(returnTarget.label());
  }

  private void compileBlock(Block block) {
    scopes.withScope(block, () -> compileStatements(block));
  }

  private void compileStatements(Block block) {
    compileSelected(block, block.getStatements(), true);
    compileSelected(block, block.getStatements(), false);
  }

  /** Compiles either the function declarations, which are hoisted, or the other statements. */
  private void compileSelected(Block block, List<Statement> statements, boolean isHoisted) {
    for (Statement statement : statements) {
      if (isHoisted
          == (statement instanceof VarNode variable && variable.isHoistableDeclaration())) {
        emitter.withLocals(() -> compileStatement(block, statement));
      }
    }
  }

  private void compileStatement(Block block, Statement statement) {
    switch (statement) {
      case EmptyNode _, DebuggerNode _ -> {}
      case ExpressionStatement node -> compileEffects(node.getExpression());
      case BlockStatement node -> compileBlock(node.getBlock());
      case VarNode node -> {
        // A pattern's variables are initialized by an assignment that the parser adds.
        if (node.hasInit() || (node.isBlockScoped() && !node.isDestructuring())) {
          scopes.assignValue(node.getName().getName(), evaluateOptional(node.getInit()), true);
        }
      }
      case IfNode node -> compileIf(node);
      case ReturnNode node -> flow.jumpTo(returnTarget, evaluateOptional(node.getExpression()));
      case ThrowNode node -> {
        expressions.compile(node.getExpression());
        emitter.markLine(node);
        emitter.invoke(Values.class, "createThrow", Operand.STACK);
        code.athrow();
      }
      case ForNode node when node.isForInOrOf() || node.isForAwaitOf() ->
          compileIteration(block, node);
      case ForNode node -> compileFor(block, node);
      case WhileNode node -> compileWhile(node);
      case SwitchNode node -> compileSwitch(block, node);
      case LabelNode node -> {
        Target end = flow.createTarget();
        withBreakable(
            new Breakable(node.getLabelName(), end, null), () -> compileBlock(node.getBody()));
        emitter.bindLabel(end.label());
      }
      case BreakNode node ->
          flow.jumpTo(breakables.get(findBreakable(node.getLabelName())).breakTarget, null);
      case ContinueNode node -> compileContinue(node.getLabelName());
      case TryNode node -> compileTry(node);
      default -> throw new UnsupportedSyntaxException(statement.getClass().getSimpleName());
    }
  }

  private Operand evaluateOptional(@Nullable Expression expression) {
    return expression == null ? Operand.UNDEFINED : expressions.evaluate(expression);
  }

  private void compileEffects(@Nullable Expression expression) {
    if (expression != null) {
      expressions.compile(expression);
      code.pop();
    }
  }

  private void compileIf(IfNode node) {
    Label otherwise = code.newLabel();
    Label end = code.newLabel();
    expressions.compileBranch(node.getTest(), false, otherwise);
    compileBlock(node.getPass());
    if (node.getFail() == null) {
      emitter.bindLabel(otherwise);
      return;
    }
    code.goto_(end);
    emitter.bindLabel(otherwise);
    compileBlock(node.getFail());
    emitter.bindLabel(end);
  }

  private void withBreakable(Breakable breakable, Runnable body) {
    breakables.add(breakable);
    body.run();
    breakables.removeLast();
  }

  private int findBreakable(@Nullable String name) {
    int index = breakables.size() - 1;
    while (!Objects.equals(breakables.get(index).name, name)) {
      index--;
    }
    return index;
  }

  private void compileContinue(@Nullable String name) {
    List<Breakable> candidates =
        name == null
            ? breakables.reversed()
            : breakables.subList(findBreakable(name), breakables.size());
    flow.jumpTo(
        candidates.stream()
            .map(Breakable::continueTarget)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(),
        null);
  }

  /** Repeats {@code header}, the loop's body and {@code footer}, until one of them jumps away. */
  private void compileLoop(LoopNode loop, Target end, Runnable header, Runnable footer) {
    Label start = code.newLabel();
    Target next = flow.createTarget();
    emitter.bindLabel(start);
    emitter.markLine(loop);
    emitter.checkStopped();
    emitter.withLocals(header);
    withBreakable(new Breakable(null, end, next), () -> compileBlock(loop.getBody()));
    emitter.bindLabel(next.label());
    footer.run();
    code.goto_(start);
  }

  private void compileLoopTest(LoopNode loop, Target end) {
    if (loop.getTest() != null) {
      expressions.compileBranch(loop.getTest(), false, end.label());
    }
  }

  private void compileWhile(WhileNode loop) {
    Target end = flow.createTarget();
    Runnable test = () -> compileLoopTest(loop, end);
    compileLoop(loop, end, loop.isDoWhile() ? () -> {} : test, loop.isDoWhile() ? test : () -> {});
    emitter.bindLabel(end.label());
  }

  /** The parser wraps each {@code for} in a {@code block} that declares its variables. */
  private void compileFor(Block block, ForNode loop) {
    Target end = flow.createTarget();
    Runnable renewal =
        loop.hasPerIterationScope() ? () -> scopes.renewVariables(block, true) : () -> {};
    compileEffects(loop.getInit());
    renewal.run();
    compileLoop(
        loop,
        end,
        () -> compileLoopTest(loop, end),
        () -> {
          renewal.run();
          compileEffects(loop.getModify());
        });
    emitter.bindLabel(end.label());
  }

  private void compileIteration(Block block, ForNode loop) {
    UnsupportedSyntaxException.throwIf(loop.isForAwaitOf(), "for await");
    Operand iterable = expressions.evaluate(loop.getModify());
    emitter.markLine(loop);
    emitter.invoke(
        Operators.class,
        loop.isForIn() ? "beginEnumeration" : "beginIteration",
        Operand.OPERATORS,
        iterable);
    Operand iteration = emitter.popToLocal();
    flow.withFinalizer(
        () -> {
          Target end = flow.createTarget();
          compileLoop(
              loop,
              end,
              () -> {
                emitter.invoke(Iteration.class, "readNext", iteration);
                Operand.Local value = emitter.popToLocal();
                code.aload(value.slot()).ifnull(end.label());
                scopes.renewVariables(block, false);
                expressions
                    .assignments
                    .evaluateTarget(loop.getInit(), loop.hasPerIterationScope())
                    .writer()
                    .accept(value);
              },
              () -> {});
          emitter.bindLabel(end.label());
        },
        completion -> emitter.invoke(Iteration.class, "close", iteration, completion));
  }

  private void compileSwitch(Block block, SwitchNode node) {
    Target end = flow.createTarget();
    Operand value = expressions.evaluate(node.getExpression());
    node.getCases().forEach(clause -> compileSelected(block, clause.getStatements(), true));
    List<Label> labels = new ArrayList<>();
    Label defaultLabel = end.label();
    for (CaseNode clause : node.getCases()) {
      labels.add(code.newLabel());
      if (clause.getTest() == null) {
        defaultLabel = labels.getLast();
      } else {
        emitter.withLocals(
            () ->
                emitter.invoke(
                    Operators.class,
                    "isStrictlyEqual",
                    Operand.OPERATORS,
                    value,
                    expressions.evaluate(clause.getTest())));
        code.ifne(labels.getLast());
      }
    }
    code.goto_(defaultLabel);
    withBreakable(
        new Breakable(null, end, null),
        () -> {
          for (int index = 0; index < labels.size(); index++) {
            emitter.bindLabel(labels.get(index));
            compileSelected(block, node.getCases().get(index).getStatements(), false);
          }
        });
    emitter.bindLabel(end.label());
  }

  private void compileTry(TryNode node) {
    if (node.getFinallyBody() == null) {
      compileTryCatch(node);
      return;
    }
    flow.withFinalizer(() -> compileTryCatch(node), _ -> compileBlock(node.getFinallyBody()));
  }

  private void compileTryCatch(TryNode node) {
    if (node.getCatchBlocks().isEmpty()) {
      compileBlock(node.getBody());
      return;
    }
    Block block = node.getCatchBlocks().getFirst();
    CatchNode clause = (CatchNode) block.getLastStatement();
    Label end = code.newLabel();
    emitter.catchExceptions(
        () -> {
          compileBlock(node.getBody());
          code.goto_(end);
        });
    emitter.checkStopped();
    emitter.invoke(Operators.class, "getThrownValue", Operand.STACK);
    Operand.Local thrown = emitter.popToLocal();
    Expression parameter =
        clause.getDestructuringPattern() != null
            ? clause.getDestructuringPattern()
            : clause.getException();
    scopes.withScope(
        block,
        () -> {
          if (parameter != null) {
            expressions.assignments.evaluateTarget(parameter, true).writer().accept(thrown);
          }
          compileBlock(clause.getBody());
        });
    emitter.bindLabel(end);
  }
}
