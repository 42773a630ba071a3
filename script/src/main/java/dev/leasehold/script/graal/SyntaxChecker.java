package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.ClassElement;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.PropertyNode;
import com.oracle.js.parser.ir.Scope;
import com.oracle.js.parser.ir.SwitchNode;
import com.oracle.js.parser.ir.Symbol;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.js.parser.GraalJSParserHelper;
import dev.leasehold.protocol.release.ReleaseError;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the syntax that GraalJS 25.0.3 would run with a wrong result
 * (journal/reviews/script-review.md). It visits a module in the order of evaluation.
 */
final class SyntaxChecker extends NodeVisitor<LexicalContext> {
  private static final long MAX_EXACT_INTEGER = 1L << 53;

  private final Source source;
  private final List<ReleaseError> errors = new ArrayList<>();

  /**
   * The variables of patterns directly in a {@code case}, with the offset of their names, until
   * they are initialized. The interpreter gives them {@code undefined} instead of a {@code
   * ReferenceError}.
   */
  private final IdentityHashMap<Symbol, Integer> uninitializedVariables = new IdentityHashMap<>();

  private SyntaxChecker(Source source) {
    super(new LexicalContext());
    this.source = source;
  }

  /** Requires that {@code text} has no syntax error. */
  static List<ReleaseError> checkModule(Realm realm, String path, String text) {
    SyntaxChecker checker = new SyntaxChecker(Source.newBuilder("js", text, path).build());
    GraalJSParserHelper.parseModule(
            realm.context, checker.source, realm.context.getParserOptions().withStrict(true))
        .accept(checker);
    return checker.errors;
  }

  @Override
  public boolean enterSwitchNode(SwitchNode node) {
    List<VarNode> declarations =
        node.getCases().stream()
            .flatMap(clause -> clause.getStatements().stream())
            .filter(VarNode.class::isInstance)
            .map(VarNode.class::cast)
            .toList();
    for (VarNode declaration : declarations) {
      if (declaration.isBlockScoped() && declaration.isDestructuring()) {
        IdentNode name = declaration.getName();
        uninitializedVariables.put(requireNonNull(findSymbol(name)), name.getStart());
      }
    }
    declarations.stream()
        .filter(VarNode::isHoistableDeclaration)
        .forEach(declaration -> declaration.getInit().accept(this));
    return true;
  }

  @Override
  public boolean enterVarNode(VarNode node) {
    boolean isVisited = node.isHoistableDeclaration() && lc.getCurrentScope().isSwitchBlockScope();
    return node.hasInit() && !isVisited;
  }

  @Override
  public boolean enterBinaryNode(BinaryNode node) {
    if (node.isAssignment()) {
      node.getRhs().accept(this);
      node.getLhs().accept(this);
    }
    return !node.isAssignment();
  }

  @Override
  public boolean enterIdentNode(IdentNode node) {
    Symbol symbol = node.isPropertyName() ? null : findSymbol(node);
    Integer declarationOffset = uninitializedVariables.remove(symbol);
    if (declarationOffset != null && declarationOffset != node.getStart()) {
      addError(
          node.getStart(),
          node.getName()
              + " may be used before its destructuring declaration in a switch case has initialized it; put braces around the statements of the case");
    }
    return false;
  }

  @Override
  public boolean enterPropertyNode(PropertyNode node) {
    if (!node.isComputed()
        && node.getKey() instanceof LiteralNode<?> key
        && key.getValue() instanceof Long number
        && number > MAX_EXACT_INTEGER) {
      addError(
          key.getStart(), "The numeric key " + number + " exceeds 2 ** 53; write it as a string");
    }
    return true;
  }

  @Override
  public boolean enterClassElement(ClassElement element) {
    return enterPropertyNode(element);
  }

  private @Nullable Symbol findSymbol(IdentNode name) {
    for (Scope scope = lc.getCurrentScope(); scope != null; scope = scope.getParent()) {
      if (scope.hasSymbol(name.getName())) {
        return scope.getExistingSymbol(name.getName());
      }
    }
    return null;
  }

  private void addError(int offset, String message) {
    int line = source.getLineNumber(offset);
    errors.add(
        new ReleaseError(source.getName(), line, source.getCharacters(line).toString(), message));
  }
}
