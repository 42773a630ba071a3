package dev.leasehold.script.graal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.ParserException;
import com.oracle.js.parser.ir.Module;
import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.nodes.module.CreateImportMetaNode;
import com.oracle.truffle.js.parser.JavaScriptTranslator;
import com.oracle.truffle.js.runtime.JSException;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSPromise;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.objects.JSModuleRecord;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.ReleaseError;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles and evaluates the modules of a release, which may import only each other and {@code
 * "leasehold"}.
 */
public final class ModuleLoader {

  public static final String API_MODULE = "leasehold";
  public static final String RUNTIME_MODULE = "runtime";
  private static final Pattern LINE_BREAK = Pattern.compile("\r\n|\r|\n");

  private final Realm realm;
  private final ScriptNodeFactory nodeFactory;
  private final Promises promises;
  private final Map<String, String> sources;
  private final Map<String, JSModuleRecord> modules = new LinkedHashMap<>();

  private @Nullable MutableData mutableData;

  /** A module could not be loaded. */
  public static final class ModuleException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final transient ReleaseError error;

    ModuleException(ReleaseError error) {
      super(error.format());
      this.error = error;
    }

    public ReleaseError getError() {
      return error;
    }
  }

  public ModuleLoader(Realm realm, Promises promises) {
    this.nodeFactory =
        realm.isLegacy
            ? new LegacySemantics.EqualityNodeFactory(realm)
            : new ScriptNodeFactory(realm);
    this.promises = promises;
    this.realm = realm;
    this.sources = realm.sources.texts;
  }

  /**
   * Evaluates the built-in modules, which find {@code natives} as a global, and returns the
   * runtime's exports.
   */
  public Object evaluateRuntime(JSObject natives) {
    realm.defineFunction(
        natives,
        "defineOwn",
        arguments ->
            arguments.get(0) instanceof JSObject object
                && JSRuntime.createDataPropertyOrThrow(object, arguments.get(1), arguments.get(2)));
    realm.defineFunction(
        natives,
        "isHandlerEntry",
        arguments -> SharedData.isHandlerEntry(realm, arguments.get(0), arguments.get(1)));
    // Reaching this prototype from JavaScript, to freeze it, would start the regular expression
    // engine.
    Realm.defineConstant(
        natives, "matchIteratorPrototype", realm.jsRealm.getRegExpStringIteratorPrototype());
    Realm.defineConstant(natives, "isLegacy", realm.isLegacy);
    Realm.defineConstant(natives, "segmentsPrototype", realm.jsRealm.getSegmentsPrototype());
    Realm.defineConstant(
        natives, "segmentIteratorPrototype", realm.jsRealm.getSegmentIteratorPrototype());
    TruffleString key = Strings.constant("natives");
    JSObject.set(realm.jsRealm.getGlobalObject(), key, natives);
    Object exports = evaluateModule(RUNTIME_MODULE);
    evaluateModule(realm.isLegacy ? "legacy-globals" : "host-globals");
    JSObject.delete(realm.jsRealm.getGlobalObject(), key);
    if (sources.keySet().stream().anyMatch(realm.sources::isMutable)) {
      mutableData = new MutableData(realm, listScopes());
    }
    return exports;
  }

  /** Returns the module's namespace object, or throws {@link ModuleException}. */
  public Object evaluateModule(String path) {
    JSModuleRecord module = compileModule(path);
    try {
      module.loadRequestedModulesSync(realm.jsRealm, Undefined.instance);
      checkImports(module, new HashSet<>());
      module.link(realm.jsRealm);
      JSPromiseObject evaluation = module.evaluate(realm.jsRealm);
      promises.runJobs();
      JSPromise.throwIfRejected(evaluation, realm.jsRealm);
      return module.getModuleNamespace(false);
    } catch (AbstractTruffleException error) {
      Execution.checkStopped(realm);
      List<ScriptErrors.Frame> frames = ScriptErrors.listFrames(error);
      String message = String.valueOf(error.getMessage());
      throw frames.isEmpty()
          ? createError(path, 0, message)
          : createError(frames.getFirst().file(), frames.getFirst().line(), message);
    }
  }

  /** Ends loading, and freezes the built-ins and everything that the modules can reach. */
  public SharedData seal() {

    Map<String, MaterializedFrame> scopes = listScopes();
    SharedData data =
        new SharedData(
            realm,
            scopes.values(),
            mutableData == null ? Set.of() : mutableData.findValues(scopes));
    var importMetaFactory = realm.adoptNode(CreateImportMetaNode.create());
    modules.forEach(
        (path, module) ->
            data.freezeModule(
                path, module.getEnvironment(), module.getImportMeta(importMetaFactory)));
    realm.hasMutableModules = mutableData != null;
    realm.hasInterpreted = false;
    return data;
  }

  /**
   * Returns the reasons to refuse modules that have loaded, and whose shared data is {@code data}.
   */
  public List<ReleaseError> checkModules(SharedData data) {
    List<ReleaseError> errors = new ArrayList<>();
    for (String path : modules.keySet().stream().filter(ModulePaths::isModule).toList()) {
      SyntaxChecker.checkModule(realm, path, requireNonNull(sources.get(path)))
          .forEach(
              error -> errors.add(createError(path, error.line(), error.message()).getError()));
    }
    if (data.unfreezableValue != null) {
      errors.add(describeUnfreezable(data.unfreezableValue));
    }
    return errors;
  }

  private ReleaseError describeUnfreezable(SharedData.UnfreezableValue found) {
    // A global's value is found from a built-in module.
    String assignment =
        "\\b"
            + Pattern.quote(found.variable().replace(SharedData.GLOBAL_PREFIX, ""))
            + "\\b[\\w.]*\\s*[?|]*=";
    String path =
        sources.containsKey(found.path())
            ? found.path()
            : modules.keySet().stream()
                .filter(other -> findLine(other, assignment) > 0)
                .findFirst()
                .orElse(ModulePaths.SCRIPT_DIRECTORY);
    return createError(
            path,
            findLine(path, assignment),
            "The module-level variable %s holds %s, which cannot be frozen; create it inside a function, %s"
                .formatted(
                    found.variable(),
                    Values.describe(found.value()),
                    realm.sources.describeRemedy(path)))
        .getError();
  }

  private Map<String, MaterializedFrame> listScopes() {
    Map<String, MaterializedFrame> scopes = new LinkedHashMap<>();
    modules.forEach((path, module) -> scopes.put(path, module.getEnvironment()));
    return scopes;
  }

  private String readCode(String path) {
    if (path.endsWith(".json")) {
      // As a literal, the key __proto__ would set a prototype.
      return "export default JSON.parse(" + JSRuntime.quote(realm.sources.getJsonText(path)) + ");";
    }
    return sources.containsKey(path) ? sources.get(path) : readResource(path + ".js");
  }

  private JSModuleRecord compileModule(String path) {
    JSModuleRecord module = modules.get(path);
    if (module != null) {
      return module;
    }
    realm.sources.loadLineMap(path);
    String text = readCode(path);
    Source source =
        Source.newBuilder("js", text, path).mimeType(JavaScriptLanguage.MODULE_MIME_TYPE).build();
    try {
      module =
          new JSModuleRecord(
              JavaScriptTranslator.translateModule(nodeFactory, realm.context, source),
              (referrer, request) ->
                  resolveImport(referrer.getSource().getName(), request.specifier().toString()));
    } catch (ParserException | JSException error) {
      // The parser's message is "path:line:column problem", then the source line and a marker.
      Matcher parts =
          Pattern.compile(Pattern.quote(path) + ":(\\d+):\\d+ (.*)")
              .matcher(String.valueOf(error.getMessage()));
      throw parts.find()
          ? createError(path, Integer.parseInt(parts.group(1)), "SyntaxError: " + parts.group(2))
          : createError(path, 0, String.valueOf(error.getMessage()));
    } catch (StackOverflowError _) {
      throw createError(path, 0, "The source is nested too deeply");
    }
    if (module.hasTLA()) {
      throw createError(
          path, findLine(path, "^(\\S.*)?\\bawait\\b"), "await is not allowed outside a function");
    }
    modules.put(path, module);
    return module;
  }

  private JSModuleRecord resolveImport(String referrer, String specifier) {
    if (specifier.equals(API_MODULE)) {
      return compileModule(API_MODULE);
    }
    for (String path : realm.sources.listImportCandidates(referrer, specifier)) {
      if (sources.containsKey(path)) {
        return compileModule(path);
      }
    }
    throw createError(
        referrer,
        findLine(referrer, "[\"']" + Pattern.quote(specifier) + "[\"']"),
        "Cannot import \""
            + specifier
            + "\": "
            + (specifier.startsWith(".")
                ? "the world has no such module or JSON file"
                : "a package must be installed in the world, together with esbuild, and Node.js's own modules are not available"));
  }

  /** Finds imports of missing names, for which the linker would give no location. */
  private void checkImports(JSModuleRecord module, Set<String> visitedPaths) {
    String path = module.getSource().getName();
    if (!visitedPaths.add(path)) {
      return;
    }
    for (var entry : module.getModule().getImportEntries()) {
      String specifier = entry.getModuleRequest().specifier().toString();
      JSModuleRecord imported = resolveImport(path, specifier);
      checkImports(imported, visitedPaths);
      String name = entry.getImportName().toString();
      if (!entry.getImportName().equals(Module.STAR_NAME)
          && !imported.getExportedNames().contains(entry.getImportName())) {
        throw createError(
            path,
            findLine(path, "[\"']" + Pattern.quote(specifier) + "[\"']"),
            "\"" + specifier + "\" does not export " + name);
      }
    }
  }

  /** Returns the number of the first line that contains {@code regex}, or 0. */
  private int findLine(String path, String regex) {
    String[] lines = splitLines(path);
    Pattern pattern = Pattern.compile(regex);
    return IntStream.range(0, lines.length)
            .filter(index -> pattern.matcher(lines[index]).find())
            .findFirst()
            .orElse(-1)
        + 1;
  }

  private String[] splitLines(String path) {
    return LINE_BREAK.split(sources.getOrDefault(path, ""), -1);
  }

  private ModuleException createError(String path, int line, String message) {
    String[] lines = splitLines(path);
    boolean hasLine = line > 0 && line <= lines.length;
    ReleaseSources.Position origin = realm.sources.findOrigin(path, hasLine ? line : 0);
    return new ModuleException(
        new ReleaseError(origin.file(), origin.line(), hasLine ? lines[line - 1] : "", message));
  }

  private static String readResource(String name) {
    try (InputStream input = requireNonNull(ModuleLoader.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
