package dev.leasehold.script.compiler;

import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.nodes.function.FunctionRootNode;
import com.oracle.truffle.js.parser.GraalJSParserHelper;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import dev.leasehold.script.compiler.runtime.Intrinsics;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.ScriptErrors;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compiles the functions of one realm to JVM bytecode that works on GraalJS's values
 * (journal/decisions/scripts/script-compiler.md).
 *
 * <p>The interpreter runs the modules' top-level code. Then every function that this code has left
 * reachable is compiled, with the functions nested in it. If one of those has unsupported syntax,
 * the whole function stays in the interpreter. Compiled and interpreted functions call each other
 * freely.
 */
public final class ScriptCompiler {
  /** Bounds the memory for inline caches if top-level code creates closures in a loop. */
  private static final int MAX_FUNCTION_COUNT = 20_000;

  private final Realm realm;
  private final Operators operators;
  private final Intrinsics intrinsics;

  /** By path. Keeps the cache entries alive. */
  private final Map<String, ModuleTemplates> modules = new HashMap<>();

  private final Set<String> interpretedFunctions = new TreeSet<>();

  /** Must precede the evaluation of the scripts. */
  public ScriptCompiler(Realm realm, Promises promises) {
    this.realm = realm;
    operators = new Operators(realm, promises);
    intrinsics = new Intrinsics(realm);
  }

  /** Compiles those of {@code functions} that have source text. The realm must be frozen. */
  public void compileFunctions(List<JSFunctionObject> functions) {
    boolean hasStandardArrays = intrinsics.hasStandardArrays();
    Map<JSFunctionObject, FunctionTemplate> templates = new LinkedHashMap<>();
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
            templates.size() >= MAX_FUNCTION_COUNT, "too many functions");
        templates.put(function, getModule(section.getSource()).getTemplate(section));
      } catch (UnsupportedSyntaxException error) {
        recordInterpretedFunction(section, String.valueOf(error.getMessage()));
      } catch (StackOverflowError _) {
        recordInterpretedFunction(section, "deep nesting");
      }
    }
    templates.forEach(
        (function, template) -> {
          Source source = function.getFunctionData().getRootNode().getSourceSection().getSource();
          realm.setCode(
              function,
              template.link(
                  new Linkage(operators, source, function, !interpretedFunctions.isEmpty())));
        });
  }

  /**
   * Returns {@code file:line: reason} for each function of the world's scripts that was not
   * compiled.
   */
  public List<String> listInterpretedFunctions() {
    return List.copyOf(interpretedFunctions);
  }

  private void recordInterpretedFunction(SourceSection section, String reason) {
    String location = ScriptErrors.formatLocation(realm, section);
    if (location != null) {
      interpretedFunctions.add(location + ": " + reason);
    }
  }

  private ModuleTemplates getModule(Source source) {
    return modules.computeIfAbsent(
        source.getName(), _ -> ModuleTemplates.getOrParse(realm.context, source));
  }
}
