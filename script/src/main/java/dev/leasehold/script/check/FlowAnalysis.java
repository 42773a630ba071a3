package dev.leasehold.script.check;

import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.Block;
import com.oracle.js.parser.ir.BlockStatement;
import com.oracle.js.parser.ir.CaseNode;
import com.oracle.js.parser.ir.ContinueNode;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.ForNode;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IfNode;
import com.oracle.js.parser.ir.JumpStatement;
import com.oracle.js.parser.ir.LabelNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.LoopNode;
import com.oracle.js.parser.ir.Node;
import com.oracle.js.parser.ir.ReturnNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.SwitchNode;
import com.oracle.js.parser.ir.ThrowNode;
import com.oracle.js.parser.ir.TryNode;
import com.oracle.js.parser.ir.UnaryNode;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.WhileNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import dev.leasehold.script.check.Value.Known;
import dev.leasehold.script.check.Value.Variables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the statements of one handler or module, into the functions that it calls by name, and
 * finds each failure that can follow a write in the same turn after a wait. {@link
 * ExpressionAnalysis} does the same for expressions.
 */
final class FlowAnalysis {
  /** Bounds the time for one handler, because each call and loop is followed again. */
  private static final int MAX_VISIT_COUNT = 100_000;

  private static final int MAX_CALL_DEPTH = 16;

  /** A position in a module, in a function that was called at {@code caller}. */
  record Site(String path, int offset, @Nullable Site caller) {}

  /**
   * The worst case at one point of the code.
   *
   * @param hasWaited whether a failure would no longer undo the turn
   * @param write one that the turn may have made since, or null
   */
  record Flow(boolean hasWaited, @Nullable Site write) {
    static final Flow START = new Flow(false, null);
    static final Flow AFTER_WAIT = new Flow(true, null);
  }

  record Finding(Site write, Site failure) {}

  /** What leaves a piece of code other than by its end. */
  private static final class Exits {
    final List<Finding> findings = new ArrayList<>();
    boolean hasFailure;
    boolean hasWait;
  }

  /** A loop, switch, labeled statement or call. */
  private static final class JumpTarget {
    final Node node;
    @Nullable Flow breakFlow;
    @Nullable Flow continueFlow;
    Value result = Known.UNKNOWN;

    JumpTarget(Node node) {
      this.node = node;
    }
  }

  /** Null in code that cannot be reached. */
  @Nullable Flow flow = Flow.START;

  boolean hasCleanupWrite;
  Variables variables;
  List<Value> arguments = List.of();

  private final ExpressionAnalysis expressions;
  private final Consumer<Site> statementListener;
  private final Deque<JumpTarget> targets = new ArrayDeque<>();
  private Exits exits = new Exits();
  private @Nullable Site callSite;
  private int cleanupDepth;
  private int visitCount;

  /** {@code definitionListener} gets each argument of {@code defineObject}. */
  FlowAnalysis(
      Variables variables, Consumer<Site> statementListener, Consumer<Value> definitionListener) {
    this.variables = variables;
    this.statementListener = statementListener;
    expressions = new ExpressionAnalysis(this, definitionListener);
  }

  List<Finding> listFindings() {
    return exits.findings;
  }

  static @Nullable Flow joinFlows(@Nullable Flow first, @Nullable Flow second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return new Flow(
        first.hasWaited || second.hasWaited, first.write != null ? first.write : second.write);
  }

  private Site createSite(Node node) {
    return new Site(variables.path, node.getStart(), callSite);
  }

  void recordWrite(Node node) {
    hasCleanupWrite |= cleanupDepth > 0;
    if (flow != null && flow.hasWaited && flow.write == null && cleanupDepth == 0) {
      flow = new Flow(true, createSite(node));
    }
  }

  void recordWait() {
    exits.hasWait = true;
    flow = flow == null ? null : Flow.AFTER_WAIT;
  }

  /** The code continues after {@code node} unless {@code isCertain}. */
  void recordFailure(Node node, boolean isCertain) {
    exits.hasFailure = true;
    if (flow != null && flow.write != null) {
      exits.findings.add(new Finding(flow.write, createSite(node)));
    }
    flow = isCertain ? null : flow;
  }

  /** Follows {@code code}, which may also be skipped. */
  void runOptionally(Runnable code) {
    Flow before = flow;
    code.run();
    flow = joinFlows(before, flow);
  }

  /** Follows {@code code} until the flow at its start no longer changes. */
  void runRepeatedly(Runnable code) {
    Flow before;
    do {
      before = flow;
      runOptionally(code);
    } while (!Objects.equals(before, flow));
  }

  /** Returns the result. Afterwards the flow is that at the function's end. */
  Value callFunction(Value.Closure callee, List<Value> values, Node call) {
    FunctionNode function = callee.function();
    if (function.isGenerator()
        || targets.stream().filter(target -> target.node instanceof FunctionNode).count()
            > MAX_CALL_DEPTH
        || targets.stream().anyMatch(target -> function.equals(target.node))) {
      return Known.UNKNOWN;
    }
    Variables callerVariables = variables;
    List<Value> callerArguments = arguments;
    Site outerSite = callSite;
    callSite = call instanceof FunctionNode ? outerSite : createSite(call);
    variables = new Variables(callee.outer().path, callee.outer());
    arguments = values;
    for (int index = 0; index < function.getParameters().size(); index++) {
      variables.declareVariable(
          function.getParameters().get(index).getName(),
          index < values.size() ? values.get(index) : Known.UNKNOWN);
    }
    JumpTarget target = runInTarget(function, () -> visitBlock(function.getBody()));
    variables = callerVariables;
    arguments = callerArguments;
    callSite = outerSite;
    return target.result;
  }

  private JumpTarget runInTarget(Node node, Runnable code) {
    JumpTarget target = new JumpTarget(node);
    targets.push(target);
    code.run();
    targets.pop();
    flow = joinFlows(flow, target.breakFlow);
    return target;
  }

  private void visitBlock(@Nullable Block block) {
    if (block != null) {
      Variables outer = variables;
      variables = new Variables(outer.path, outer);
      visitStatements(block.getStatements());
      variables = outer;
    }
  }

  void visitStatements(List<Statement> statements) {
    for (Statement statement : statements) {
      if (statement instanceof VarNode declaration && declaration.isHoistableDeclaration()) {
        visitStatement(statement);
      }
    }
    for (Statement statement : statements) {
      if (flow != null && ++visitCount <= MAX_VISIT_COUNT) {
        statementListener.accept(createSite(statement));
        visitStatement(statement);
      }
    }
  }

  private void visitStatement(Statement statement) {
    switch (statement) {
      case BlockStatement block -> visitBlock(block.getBlock());
      case ExpressionStatement expression -> expressions.evaluate(expression.getExpression());
      case VarNode declaration ->
          variables.declareVariable(
              declaration.getName().getName(), expressions.evaluate(declaration.getInit()));
      case IfNode branch -> {
        expressions.evaluate(branch.getTest());
        Flow before = flow;
        visitBlock(branch.getPass());
        Flow afterPass = flow;
        flow = before;
        visitBlock(branch.getFail());
        flow = joinFlows(afterPass, flow);
      }
      case LoopNode loop -> runInTarget(loop, () -> visitLoop(loop));
      case SwitchNode choice -> runInTarget(choice, () -> visitSwitch(choice));
      case LabelNode label -> runInTarget(label, () -> visitBlock(label.getBody()));
      case TryNode attempt -> visitTry(attempt);
      case ThrowNode error -> {
        expressions.evaluate(error.getExpression());
        recordFailure(error, true);
      }
      case ReturnNode exit -> {
        Value result = expressions.evaluate(exit.getExpression());
        JumpTarget target = findTarget(node -> node instanceof FunctionNode);
        target.result = Value.joinValues(target.result, result);
        target.breakFlow = joinFlows(target.breakFlow, flow);
        flow = null;
      }
      case JumpStatement jump -> visitJump(jump);
      default -> {}
    }
  }

  private JumpTarget findTarget(Predicate<Node> isTarget) {
    return targets.stream().filter(target -> isTarget.test(target.node)).findFirst().orElseThrow();
  }

  private void visitJump(JumpStatement jump) {
    String label = jump.getLabelName();
    if (jump instanceof ContinueNode) {
      // With a label, the inner loop's exit leads to the same point.
      JumpTarget target = findTarget(node -> node instanceof LoopNode);
      target.continueFlow = joinFlows(target.continueFlow, flow);
    } else {
      JumpTarget target =
          findTarget(
              node ->
                  label == null
                      ? node instanceof LoopNode || node instanceof SwitchNode
                      : node instanceof LabelNode labeled && labeled.getLabelName().equals(label));
      target.breakFlow = joinFlows(target.breakFlow, flow);
    }
    flow = null;
  }

  private void visitLoop(LoopNode loop) {
    JumpTarget target = requireNonNull(targets.peek());
    ForNode header = loop instanceof ForNode node ? node : null;
    boolean isIteration = header != null && header.isForInOrOf();
    if (header != null && isIteration) {
      Value element = expressions.evaluate(header.getModify()).getMember(null);
      expressions.assignTarget(header.getInit(), header.isForIn() ? Known.UNKNOWN : element);
    } else if (header != null) {
      expressions.evaluate(header.getInit());
    }
    Runnable test =
        () -> {
          expressions.evaluate(loop.getTest());
          if (header != null && header.isForAwaitOf()) {
            recordWait();
          }
        };
    if (!(loop instanceof WhileNode node && node.isDoWhile())) {
      test.run();
    }
    runRepeatedly(
        () -> {
          visitBlock(loop.getBody());
          flow = joinFlows(flow, target.continueFlow);
          if (header != null && !isIteration) {
            expressions.evaluate(header.getModify());
          }
          test.run();
        });
    if (!isIteration && (loop.getTest() == null || loop.getTest().isAlwaysTrue())) {
      flow = null;
    }
  }

  private void visitSwitch(SwitchNode choice) {
    expressions.evaluate(choice.getExpression());
    Flow before = flow;
    for (CaseNode clause : choice.getCases()) {
      flow = joinFlows(before, flow);
      visitStatements(clause.getStatements());
    }
    flow = choice.hasDefaultCase() ? flow : joinFlows(before, flow);
  }

  private void visitTry(TryNode attempt) {
    Block catchBlock =
        attempt.getCatches().isEmpty() ? null : attempt.getCatches().getFirst().getBody();
    Block finallyBlock = attempt.getFinallyBody();
    // A cleanup that waits saves the block's writes, also in the handler's first turn.
    if (flow != null && (containsAwait(catchBlock) || containsAwait(finallyBlock))) {
      flow = new Flow(true, flow.write);
    }
    if (catchBlock == null) {
      visitBlock(attempt.getBody());
    } else {
      runWithCatch(() -> visitBlock(attempt.getBody()), () -> visitBlock(catchBlock));
    }
    if (finallyBlock != null) {
      runCleanup(() -> visitBlock(finallyBlock));
    }
  }

  /** Drops the findings of {@code body} if {@code handler} recovers in the same turn. */
  void runWithCatch(Runnable body, Runnable handler) {
    Flow before = flow;
    Exits bodyExits = collectExits(body);
    Flow afterBody = flow;
    flow = before == null ? null : new Flow(before.hasWaited || bodyExits.hasWait, null);
    Exits handlerExits = collectExits(() -> runCleanup(handler));
    if (handlerExits.hasFailure || handlerExits.hasWait) {
      exits.findings.addAll(bodyExits.findings);
    } else if (flow != null && !bodyExits.findings.isEmpty()) {
      flow = new Flow(true, bodyExits.findings.getFirst().write);
    }
    exits.hasFailure |= handlerExits.hasFailure;
    exits.hasWait |= bodyExits.hasWait || handlerExits.hasWait;
    flow = joinFlows(afterBody, flow);
  }

  /**
   * Follows {@code code}, which runs beside what follows it, and returns the promise of its end.
   */
  Value runConcurrently(Supplier<Value> code) {
    Flow before = flow;
    boolean hadWait = exits.hasWait;
    exits.hasWait = false;
    Value result = code.get();
    Value promise = new Value.Promise(flow, exits.hasWait, result);
    // Code without a wait has already run.
    flow = exits.hasWait ? before : joinFlows(before, flow);
    exits.hasWait = hadWait;
    return promise;
  }

  private Exits collectExits(Runnable code) {
    Exits outer = exits;
    Exits inner = new Exits();
    exits = inner;
    code.run();
    exits = outer;
    return inner;
  }

  /** The writes of a {@code catch} or {@code finally} are meant to stay. */
  void runCleanup(Runnable code) {
    cleanupDepth++;
    code.run();
    cleanupDepth--;
  }

  private static boolean containsAwait(@Nullable Block block) {
    if (block == null) {
      return false;
    }
    List<Node> waits = new ArrayList<>();
    block.accept(
        new NodeVisitor<LexicalContext>(new LexicalContext()) {
          @Override
          protected boolean enterDefault(Node node) {
            if (node instanceof UnaryNode operation && operation.isTokenType(TokenType.AWAIT)) {
              waits.add(node);
            }
            return !(node instanceof FunctionNode);
          }
        });
    return !waits.isEmpty();
  }
}
