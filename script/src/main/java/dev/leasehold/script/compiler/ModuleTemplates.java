package dev.leasehold.script.compiler;

import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.parser.GraalJSParserHelper;
import com.oracle.truffle.js.runtime.JSContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The compiled functions of one module, which all releases with the same text share. */
final class ModuleTemplates {
  private static final WeakCache<ModuleText, ModuleTemplates> CACHE = new WeakCache<>();

  private final ModuleText key;
  private final Map<Range, FunctionNode> syntaxTrees = new HashMap<>();
  private final Map<Range, FunctionTemplate> templates = new HashMap<>();

  /**
   * The functions that mention the name of an enclosing function expression. The interpreter has no
   * frame slot for that name, so they can be compiled only as part of that expression.
   */
  private final Set<FunctionNode> calleeDependentFunctions =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private record ModuleText(String path, String text) {}

  private record Range(int start, int end) {}

  /** The result stays cached while the caller refers to it. */
  static ModuleTemplates getOrParse(JSContext context, Source source) {
    return CACHE.getOrCreate(
        new ModuleText(source.getName(), source.getCharacters().toString()),
        key ->
            new ModuleTemplates(
                key,
                GraalJSParserHelper.parseModule(
                    context, source, context.getParserOptions().withStrict(true))));
  }

  private ModuleTemplates(ModuleText key, FunctionNode module) {
    this.key = key;
    module
        .getBody()
        .accept(
            new NodeVisitor<LexicalContext>(new LexicalContext()) {
              @Override
              public boolean enterFunctionNode(FunctionNode function) {
                syntaxTrees.putIfAbsent(
                    new Range(function.getStartWithoutParens(), function.getFinishWithoutParens()),
                    function);
                return true;
              }

              @Override
              public boolean enterIdentNode(IdentNode identifier) {
                List<FunctionNode> nestedFunctions = new ArrayList<>();
                lc.getFunctions()
                    .forEachRemaining(
                        function -> {
                          if (function.isNamedFunctionExpression()
                              && function.getName().equals(identifier.getName())) {
                            calleeDependentFunctions.addAll(nestedFunctions);
                          }
                          nestedFunctions.add(function);
                        });
                return true;
              }
            });
  }

  synchronized FunctionTemplate getTemplate(SourceSection section) {
    return templates.computeIfAbsent(
        new Range(section.getCharIndex(), section.getCharEndIndex()),
        range -> {
          FunctionNode function = syntaxTrees.get(range);
          if (function == null) {
            throw new UnsupportedSyntaxException("an implicit function of " + key.path);
          }
          UnsupportedSyntaxException.throwIf(
              calleeDependentFunctions.contains(function),
              "the name of an enclosing function expression");
          return new FunctionCompiler(section.getSource(), function, null).compile();
        });
  }
}
