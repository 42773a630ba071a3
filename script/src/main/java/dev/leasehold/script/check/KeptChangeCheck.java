package dev.leasehold.script.check;

import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.ErrorManager;
import com.oracle.js.parser.Parser;
import com.oracle.js.parser.ParserException;
import com.oracle.js.parser.ScriptEnvironment;
import com.oracle.js.parser.Source;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.Module;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.check.FlowAnalysis.Finding;
import dev.leasehold.script.check.FlowAnalysis.Site;
import dev.leasehold.script.check.Value.Known;
import dev.leasehold.script.graal.ReleaseSources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the handlers that can wait, make a change, and then fail in the same turn, which keeps that
 * change. It reads the sources without running them, and never affects their execution. It does not
 * follow classes, generators, packages or functions that are selected at run time.
 */
public final class KeptChangeCheck {
  /** A comment that esbuild preserves, because it begins like a license. */
  public static final String MARKER = "//! keep-changes";

  private static final String ALL_EXPORTS = Module.STAR_NAME.toString();
  private static final Value.Properties API =
      new Value.Properties(Map.of("refuse", Known.REFUSE, "defineObject", Known.DEFINE_OBJECT));

  /** How a handler shows that a failure may keep its changes. */
  public enum Intent {
    /** It reaches a {@link #MARKER}. */
    MARKED,
    /** One of its {@code catch} or {@code finally} blocks or callbacks makes a change. */
    WRITES_IN_CLEANUP
  }

  private final Map<String, String> texts;
  private final ReleaseSources sources;
  private final Map<String, Source> parsedSources = new HashMap<>();
  private final Map<String, Value.Properties> exportsByPath = new HashMap<>();
  private final Map<String, Value> definitionsByPath = new TreeMap<>();
  private final Set<ReleaseError> errors = new LinkedHashSet<>();
  private final Set<String> markedPaths = new HashSet<>();
  private final Map<String, Intent> intents = new HashMap<>();

  private KeptChangeCheck(Map<String, String> texts) {
    this.texts = texts;
    sources = new ReleaseSources(texts);
    for (String path : new TreeSet<>(texts.keySet())) {
      if (path.startsWith(ModulePaths.SCRIPT_DIRECTORY)) {
        loadModule(path);
      }
    }
    definitionsByPath.forEach(this::checkDefinition);
  }

  /** Skips a module with a syntax error, which validation reports. */
  public static List<ReleaseError> listErrors(Map<String, String> texts) {
    return List.copyOf(new KeptChangeCheck(texts).errors);
  }

  /** Throws an {@link InvalidReleaseException} with the result of {@link #listErrors}, if any. */
  public static void requireNoErrors(Map<String, String> texts) {
    List<ReleaseError> errors = listErrors(texts);
    if (!errors.isEmpty()) {
      throw new InvalidReleaseException(errors);
    }
  }

  /** Returns each handler that has an {@link Intent}, by its module's path, ":" and its name. */
  public static Map<String, Intent> findIntents(Map<String, String> texts) {
    return new KeptChangeCheck(texts).intents;
  }

  private Value.Properties loadModule(String path) {
    Value.Properties exports = exportsByPath.get(path);
    if (exports != null) {
      return exports;
    }
    exports = new Value.Properties(new HashMap<>());
    exportsByPath.put(path, exports);
    FunctionNode tree = parseModule(path);
    if (tree == null) {
      return exports;
    }
    Module module = tree.getModule();
    Value.Variables variables = new Value.Variables(path, null);
    for (Module.ImportEntry entry : module.getImportEntries()) {
      variables.declareVariable(
          entry.getLocalName().toString(),
          importValue(path, entry.getModuleRequest(), entry.getImportName().toString()));
    }
    new FlowAnalysis(variables, _ -> {}, definition -> definitionsByPath.put(path, definition))
        .visitStatements(tree.getBody().getStatements());
    for (Module.ExportEntry entry : module.getStarExportEntries()) {
      if (importValue(path, entry.getModuleRequest(), ALL_EXPORTS)
          instanceof Value.Properties all) {
        exports.values().putAll(all.values());
      }
    }
    for (Module.ExportEntry entry : module.getIndirectExportEntries()) {
      exports
          .values()
          .put(
              entry.getExportName().toString(),
              importValue(path, entry.getModuleRequest(), entry.getImportName().toString()));
    }
    for (Module.ExportEntry entry : module.getLocalExportEntries()) {
      exports
          .values()
          .put(
              entry.getExportName().toString(),
              variables.getValue(entry.getLocalName().toString()));
    }
    return exports;
  }

  private @Nullable FunctionNode parseModule(String path) {
    if (!ModulePaths.isModule(path) || path.startsWith(ModulePaths.PACKAGE_DIRECTORY)) {
      return null;
    }
    Source source = Source.sourceFor(path, requireNonNull(texts.get(path)));
    parsedSources.put(path, source);
    if (requireNonNull(texts.get(path)).contains(MARKER)) {
      markedPaths.add(path);
    }
    sources.loadLineMap(path);
    ScriptEnvironment environment =
        ScriptEnvironment.builder()
            .strict(true)
            .ecmaScriptVersion(ScriptEnvironment.ES_STAGING)
            .importAttributes(true)
            .build();
    try {
      return new Parser(environment, source, new ErrorManager.ThrowErrorManager(), true)
          .parseModule(path);
    } catch (ParserException | StackOverflowError _) {
      return null;
    }
  }

  private Value importValue(String referrer, Module.ModuleRequest request, String name) {
    String specifier = request.specifier().toString();
    Value exports =
        specifier.equals("leasehold")
            ? API
            : sources.listImportCandidates(referrer, specifier).stream()
                .filter(texts::containsKey)
                .findFirst()
                .<Value>map(this::loadModule)
                .orElse(Known.UNKNOWN);
    return name.equals(ALL_EXPORTS) ? exports : exports.getMember(name);
  }

  private void checkDefinition(String path, Value definition) {
    if (definition.getMember("methods") instanceof Value.Properties methods) {
      methods.values().forEach((name, method) -> checkHandler(path, name, method));
    }
    for (String name : List.of("tick", "onConnect", "onDisconnect")) {
      checkHandler(path, name, definition.getMember(name));
    }
  }

  private void checkHandler(String path, String name, Value function) {
    if (!(function instanceof Value.Closure closure)) {
      return;
    }
    FlowAnalysis analysis =
        new FlowAnalysis(
            closure.outer(),
            site -> {
              if (hasMarker(site)) {
                intents.put(path + ":" + name, Intent.MARKED);
              }
            },
            _ -> {});
    analysis.callFunction(closure, List.of(Known.CONTEXT), closure.function());
    if (analysis.hasCleanupWrite) {
      intents.putIfAbsent(path + ":" + name, Intent.WRITES_IN_CLEANUP);
    }
    for (Finding finding : analysis.listFindings()) {
      List<Site> writeStack = listCallers(finding.write());
      List<Site> failureStack = listCallers(finding.failure());
      if (writeStack.stream().noneMatch(this::hasMarker)
          && failureStack.stream().noneMatch(this::hasMarker)) {
        // The innermost function that leads to both.
        int depth = 0;
        while (depth + 1 < Math.min(writeStack.size(), failureStack.size())
            && writeStack.get(depth).equals(failureStack.get(depth))) {
          depth++;
        }
        errors.add(createError(writeStack.get(depth), failureStack.get(depth)));
      }
    }
  }

  /** Lists the outermost call first. */
  private static List<Site> listCallers(Site innermost) {
    List<Site> sites = new ArrayList<>();
    for (Site site = innermost; site != null; site = site.caller()) {
      sites.addFirst(site);
    }
    return sites;
  }

  private Source getSource(Site site) {
    return requireNonNull(parsedSources.get(site.path()));
  }

  /** The marker is on the line of {@code site}, or alone on the line above. */
  private boolean hasMarker(Site site) {
    if (!markedPaths.contains(site.path())) {
      return false;
    }
    String text = requireNonNull(texts.get(site.path()));
    int lineStart = text.lastIndexOf('\n', site.offset()) + 1;
    int previousStart = text.lastIndexOf('\n', lineStart - 2) + 1;
    return getSource(site).getSourceLine(site.offset()).toString().contains(MARKER)
        || text.substring(previousStart, lineStart).strip().startsWith(MARKER);
  }

  private ReleaseSources.Position findOrigin(Site site) {
    return sources.findOrigin(site.path(), getSource(site).getLine(site.offset()));
  }

  private ReleaseError createError(Site write, Site failure) {
    ReleaseSources.Position position = findOrigin(failure);
    return new ReleaseError(
        position.file(),
        position.line(),
        getSource(failure).getSourceLine(failure.offset()).toString(),
        "This can fail after the change at %s, which stays because the handler waits. Check before the change, put both into \"await ctx.atomic(() => { ... })\", or write \"%s\" above this line if that is intended"
            .formatted(findOrigin(write), MARKER));
  }
}
