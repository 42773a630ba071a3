package dev.leasehold.script.compiler;

import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.nodes.function.FunctionRootNode;
import com.oracle.truffle.js.parser.GraalJSParserHelper;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import dev.leasehold.script.js.Promises;
import dev.leasehold.script.js.Realm;
import dev.leasehold.script.js.ScriptErrors;
import dev.leasehold.script.runtime.Intrinsics;
import dev.leasehold.script.runtime.Operators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compiles the functions of one realm to JVM bytecode that works on GraalJS's values
 * (journal/script-compiler.md).
 *
 * <p>The interpreter runs the modules' top-level code. Then every function that this code has left
 * reachable is compiled, with the functions nested in it. If one of those has unsupported syntax,
 * the whole function stays in the interpreter. Compiled and interpreted functions call each other
 * freely.
 */
public final class ScriptCompiler {
  /** Bounds the memory for inline caches if top-level code creates closures in a loop. */
  private static final int MAX_FUNCTION_COUNT = 20_000;

  private static final WeakCache<ModuleText, ModuleTemplates> MODULE_CACHE = new WeakCache<>();

  private final Realm realm;
  private final Operators operators;
  private final Intrinsics intrinsics;

  /** By path. Keeps the cache entries alive. */
  private final Map<String, ModuleTemplates> modules = new HashMap<>();

  private final Set<String> interpretedFunctions = new TreeSet<>();

  private record ModuleText(String path, String text) {}

  private record Range(int start, int end) {}

  /** The compiled functions of one module, which all releases with the same text share. */
  private static final class ModuleTemplates {
    final ModuleText key;
    final Map<Range, FunctionNode> syntaxTrees = new HashMap<>();
    final Map<Range, FunctionTemplate> templates = new HashMap<>();

    /**
     * The functions that mention the name of an enclosing function expression. The interpreter has
     * no frame slot for that name, so they can be compiled only as part of that expression.
     */
    final Set<FunctionNode> calleeDependentFunctions =
        Collections.newSetFromMap(new IdentityHashMap<>());

    ModuleTemplates(ModuleText key, FunctionNode module) {
      this.key = key;
      module
          .getBody()
          .accept(
              new NodeVisitor<LexicalContext>(new LexicalContext()) {
                @Override
                public boolean enterFunctionNode(FunctionNode function) {
                  syntaxTrees.putIfAbsent(
                      new Range(
                          function.getStartWithoutParens(), function.getFinishWithoutParens()),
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

  /** Must precede the evaluation of the scripts. */
  public ScriptCompiler(Realm realm, Promises promises) {
    this.realm = realm;
    operators = new Operators(realm, promises);
    intrinsics = new Intrinsics(realm);
  }

  /** Compiles those of {@code functions} that have source text. The realm must be frozen. */
  public void compileFunctions(List<JSFunctionObject> functions) {
    boolean hasStandardArrays = intrinsics.hasStandardArrays();
    int functionCount = 0;
    for (JSFunctionObject function : functions) {
      if (function.getFunctionData().isBuiltin()
          || !(function.getFunctionData().getRootNode() instanceof FunctionRootNode root)
          || root.getName().startsWith(GraalJSParserHelper.COLON_MODULE)) {
        continue;
      }
      SourceSection section = root.getSourceSection();
      try {
        UnsupportedSyntaxException.throwIf(
            !hasStandardArrays, "a modified array iterator or species");
        UnsupportedSyntaxException.throwIf(
            ++functionCount > MAX_FUNCTION_COUNT, "too many functions");
        realm.setCode(
            function,
            getModule(section.getSource())
                .getTemplate(section)
                .link(new Linkage(operators, section.getSource(), function)));
      } catch (UnsupportedSyntaxException error) {
        recordInterpretedFunction(section, String.valueOf(error.getMessage()));
      } catch (StackOverflowError _) {
        recordInterpretedFunction(section, "deep nesting");
      }
    }
  }

  /**
   * Returns {@code file:line: reason} for each function of the world's scripts that was not
   * compiled.
   */
  public List<String> listInterpretedFunctions() {
    return List.copyOf(interpretedFunctions);
  }

  private void recordInterpretedFunction(SourceSection section, String reason) {
    String location = ScriptErrors.formatLocation(section);
    if (location != null) {
      interpretedFunctions.add(location + ": " + reason);
    }
  }

  private ModuleTemplates getModule(Source source) {
    return modules.computeIfAbsent(
        source.getName(),
        path ->
            MODULE_CACHE.getOrCreate(
                new ModuleText(path, source.getCharacters().toString()),
                key ->
                    new ModuleTemplates(
                        key,
                        GraalJSParserHelper.parseModule(
                            realm.context,
                            source,
                            realm.context.getParserOptions().withStrict(true)))));
  }
}
