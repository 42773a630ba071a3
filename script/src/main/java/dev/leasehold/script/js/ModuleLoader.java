package dev.leasehold.script.js;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.oracle.js.parser.ParserException;
import com.oracle.js.parser.ir.Module;
import com.oracle.truffle.api.exception.AbstractTruffleException;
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

/**
 * Compiles and evaluates the modules of a release, which may import only each other and {@code
 * "leasehold"}.
 */
public final class ModuleLoader {
  public static final String SCRIPT_DIRECTORY = "scripts/";
  public static final String API_MODULE = "leasehold";
  public static final String RUNTIME_MODULE = "runtime";
  private static final Pattern LINE_BREAK = Pattern.compile("\r\n|\r|\n");

  private final Realm realm;
  private final ScriptNodeFactory nodeFactory;
  private final Promises promises;
  private final Map<String, String> sources;
  private final Map<String, JSModuleRecord> modules = new LinkedHashMap<>();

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

  public ModuleLoader(Realm realm, Promises promises, Map<String, String> sources) {
    this.nodeFactory = new ScriptNodeFactory(realm);
    this.promises = promises;
    this.realm = realm;
    this.sources = sources;
  }

  /**
   * Evaluates the two built-in modules, which find {@code natives} as a global, and returns the
   * runtime's exports.
   */
  public Object evaluateRuntime(JSObject natives) {
    realm.defineFunction(
        natives,
        "defineOwn",
        arguments ->
            arguments.get(0) instanceof JSObject object
                && JSRuntime.createDataPropertyOrThrow(object, arguments.get(1), arguments.get(2)));
    // Reaching this prototype from JavaScript, to freeze it, would start the regular expression
    // engine.
    Realm.defineConstant(
        natives, "matchIteratorPrototype", realm.jsRealm.getRegExpStringIteratorPrototype());
    TruffleString key = Strings.constant("natives");
    JSObject.set(realm.jsRealm.getGlobalObject(), key, natives);
    Object exports = evaluateModule(RUNTIME_MODULE);
    JSObject.delete(realm.jsRealm.getGlobalObject(), key);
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

    SharedData data = new SharedData(realm);
    var importMetaFactory = realm.adoptNode(CreateImportMetaNode.create());
    modules.values().forEach(module -> data.excludeScope(module.getEnvironment()));
    modules.forEach(
        (path, module) -> {
          try {
            data.enqueueValue(module.getImportMeta(importMetaFactory));
            data.freezeModule(module.getEnvironment(), sources.containsKey(path));
          } catch (SharedData.MutableValueException error) {
            throw createError(
                path,
                findLine(path, "\\b" + Pattern.quote(error.variable) + "\\b\\s*="),
                String.valueOf(error.getMessage()));
          }
        });
    realm.hasInterpreted = false;
    return data;
  }

  private JSModuleRecord compileModule(String path) {
    JSModuleRecord module = modules.get(path);
    if (module != null) {
      return module;
    }
    String text = sources.containsKey(path) ? sources.get(path) : readResource(path + ".js");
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
    List<String> segments = new ArrayList<>();
    for (String segment : (referrer + "/../" + specifier).split("/", -1)) {
      if (segment.equals("..") && !segments.isEmpty()) {
        segments.removeLast();
      } else if (!segment.equals(".")) {
        segments.add(segment);
      }
    }
    String path = String.join("/", segments);
    if (!specifier.startsWith(".") || !sources.containsKey(path)) {
      throw createError(
          referrer,
          findLine(referrer, "[\"']" + Pattern.quote(specifier) + "[\"']"),
          "Cannot import \""
              + specifier
              + "\": expected \"leasehold\" or the relative path of a .js file in scripts/");
    }
    return compileModule(path);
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
    return new ModuleException(
        new ReleaseError(path, hasLine ? line : 0, hasLine ? lines[line - 1] : "", message));
  }

  private static String readResource(String name) {
    try (InputStream input = requireNonNull(ModuleLoader.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
