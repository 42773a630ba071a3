package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.check.KeptChangeCheck;
import dev.leasehold.script.compiler.ScriptCompiler;
import dev.leasehold.script.graal.ContainerFunctions;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.LocalsChecksum;
import dev.leasehold.script.graal.ModuleLoader;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.ReleaseSources;
import dev.leasehold.script.graal.ScriptJson;
import dev.leasehold.script.graal.SharedData;
import dev.leasehold.script.graal.UrlVariable;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.ViewFactory;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.script.limits.Watchdog;
import dev.leasehold.script.replay.Observation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A release that is evaluated and frozen in its own realm. */
final class GraalRelease implements LoadedRelease {
  private static final Logger LOGGER = LoggerFactory.getLogger(GraalRelease.class);
  private static final int MAX_LOGGED_FUNCTION_COUNT = 50;

  final Realm realm;
  final ScriptJson json;
  final Promises promises;
  final ViewFactory viewFactory;
  final Failures failures;
  final SharedData sharedData;
  final Object contextObject;
  final SuspendedMemory suspendedMemory = new SuspendedMemory();
  final ScriptCompiler compiler;
  final HandlerTable.Ring handlerRing = new HandlerTable.Ring();
  private final Release release;
  private final Mode mode;
  private final LocalsChecksum localsChecksum;
  private final @Nullable Watchdog watchdog;

  /**
   * Whether secure random numbers come from the host's seed, as in simulations and script tests.
   */
  private final boolean isDeterministic;

  private final Consumer<GraalRelease> onClose;
  private final Map<String, ObjectType> types = new LinkedHashMap<>();

  /** Null until a failure has kept a change. */
  private @Nullable Map<String, KeptChangeCheck.Intent> intents;

  private @Nullable Step currentStep;
  private DeltaBuffer deltaBuffer = new DeltaBuffer();

  /** These scripts in the other modes that replays have needed. */
  private final Map<Mode, GraalRelease> variants = new EnumMap<>(Mode.class);

  /** How a release runs its scripts. */
  enum Mode {
    COMPILED,
    INTERPRETED,
    /** Runs no step, and the watchdog limits the modules' top-level code. */
    VALIDATED,
    /** Interpreted, with the semantics of version 0.1.0, for the handlers that it suspended. */
    LEGACY,
    LEGACY_COMPILED,
    /** Compiled, with the placeholder for {@code URL} that version 0.2.0 defined. */
    URL_PLACEHOLDER,
    /** Interpreted, with a {@code CleanupTracker}, for the handlers that have a stored rerun. */
    RERUN,
    /** Both {@link #LEGACY} and {@link #RERUN}. */
    LEGACY_RERUN;

    boolean isCompiled() {
      return this == COMPILED || this == LEGACY_COMPILED || this == URL_PLACEHOLDER;
    }
  }

  GraalRelease(
      Release release,
      Mode mode,
      @Nullable Watchdog watchdog,
      boolean isDeterministic,
      Consumer<GraalRelease> onClose) {
    this.release = release;
    this.mode = mode;
    this.watchdog = watchdog;
    this.isDeterministic = isDeterministic;
    this.onClose = onClose;
    try {
      ReleaseSources sources = new ReleaseSources(release.sources());
      if (mode == Mode.VALIDATED) {
        sources.requireKnownSettings();
      }
      realm =
          new Realm(
              sources,
              mode == Mode.LEGACY || mode == Mode.LEGACY_COMPILED || mode == Mode.LEGACY_RERUN,
              mode == Mode.RERUN || mode == Mode.LEGACY_RERUN);
    } catch (ModuleLoader.ModuleException error) {
      throw new InvalidReleaseException(List.of(error.getError()));
    }
    localsChecksum = new LocalsChecksum(realm);
    boolean loaded = false;
    realm.enter();
    try {
      json = new ScriptJson(realm);
      promises = new Promises(realm);
      compiler = new ScriptCompiler(realm, promises);
      viewFactory = new ViewFactory(realm);
      realm.correctBuiltIns();
      contextObject = ContextObject.create(realm, this::getCurrentStep);
      List<Object> definitions = new ArrayList<>();
      ModuleLoader loader = new ModuleLoader(realm, promises);
      failures = new Failures(json, loader.evaluateRuntime(createNatives(definitions)));
      evaluateModules(loader, definitions, mode == Mode.VALIDATED ? watchdog : null);
      sharedData = loader.seal();
      List<ReleaseError> errors =
          mode == Mode.VALIDATED ? loader.checkModules(sharedData) : List.of();
      if (!errors.isEmpty()) {
        throw new InvalidReleaseException(errors);
      } else if (mode.isCompiled()) {
        compiler.compileFunctions(sharedData.getFunctions());
        logInterpretedFunctions();
      }
      sharedData.restore();
      promises.endStep();
      loaded = true;
    } catch (ModuleLoader.ModuleException error) {
      throw new InvalidReleaseException(List.of(error.getError()));
    } finally {
      realm.leave();
      if (!loaded) {
        realm.close();
      }
    }
  }

  private void logInterpretedFunctions() {
    List<String> functions = compiler.listInterpretedFunctions();
    if (!functions.isEmpty()) {
      LOGGER
          .atInfo()
          .addKeyValue("release", release.number())
          .addKeyValue("functions", functions.stream().limit(MAX_LOGGED_FUNCTION_COUNT).toList())
          .log("{} functions are interpreted", functions.size());
    }
  }

  private JSObject createNatives(List<Object> definitions) {
    JSObject natives = realm.createObject();
    if (mode == Mode.URL_PLACEHOLDER) {
      realm.defineFunction(
          natives,
          "rejectUrlUse",
          _ -> {
            throw UrlVariable.createError(realm);
          });
    }
    ContainerFunctions.define(viewFactory, natives, () -> getCurrentStep().continuation.views);
    ContainerFunctions.defineRank(
        realm, natives, rank -> getCurrentStep().hostAccess.observeNumber(_ -> rank.getAsLong()));
    RuntimeFunctions.define(
        realm,
        natives,
        this::getCurrentStep,
        () -> currentStep != null,
        release.manifest().loadTimeMillis());
    realm.defineFunction(
        natives,
        "registerDefinition",
        arguments -> {
          if (currentStep != null) {
            throw Values.createTypeError(
                "defineObject can be called only at the top level of a module");
          }
          definitions.add(arguments.get(0));
          ((JSObject) arguments.get(0)).setIntegrityLevel(true, true);
          return arguments.get(0);
        });
    return natives;
  }

  private void evaluateModules(
      ModuleLoader loader, List<Object> definitions, @Nullable Watchdog loadWatchdog) {
    Set<ReleaseError> errors = new LinkedHashSet<>();
    for (String path : new TreeSet<>(release.sources().keySet())) {
      if (!path.startsWith(ModulePaths.SCRIPT_DIRECTORY) || !ModulePaths.isModule(path)) {
        continue;
      }
      if (loadWatchdog != null) {
        loadWatchdog.beginWatch(realm, path, false);
      }
      try {
        Object definition =
            Values.getProperty(loader.evaluateModule(path), new PropertyKey("default"));
        Matcher typePath = ObjectType.PATH.matcher(path);
        if (typePath.matches() && definitions.contains(definition)) {
          // Instances intern their type's name too, so a lookup compares no characters.
          String name = typePath.group(1).intern();
          types.put(
              name,
              new ObjectType(
                  realm,
                  name,
                  path,
                  definition,
                  mode == Mode.VALIDATED ? new IndexFingerprints(realm, release) : null));
        } else if (typePath.matches()) {
          errors.add(
              new ReleaseError(
                  path,
                  0,
                  "",
                  "Expected \"export default defineObject({...})\"; modules that define no type belong in scripts/lib/"));
        }
      } catch (ModuleLoader.ModuleException error) {
        errors.add(error.getError());
      } catch (Execution.StoppedError
          | AbandonedStepError
          | OutOfMemoryError
          | StackOverflowError error) {
        errors.add(
            new ReleaseError(
                path,
                0,
                "",
                "The module's top-level code was stopped: "
                    + (error instanceof VirtualMachineError ? error : error.getMessage())));
        break;
      } finally {
        if (loadWatchdog != null) {
          loadWatchdog.endWatch();
        }
      }
    }

    if (!errors.isEmpty()) {
      throw new InvalidReleaseException(List.copyOf(errors));
    }
  }

  private Step getCurrentStep() {
    if (currentStep == null) {
      throw Values.createTypeError(
          "SortedMap and ByteArray are available only inside a handler: top-level code runs separately on each worker");
    }
    return currentStep;
  }

  @Nullable ObjectType findType(String name) {
    return types.get(name);
  }

  ReleaseManifest createManifest() {
    return new ReleaseManifest(
        types.values().stream().map(type -> type.manifest).toList(),
        release.manifest().loadTimeMillis());
  }

  /**
   * Lists the modes in which {@code handler} may have run, the preferred one first. The log does
   * not name the mode, but a script can observe it, for example in the text of an error.
   */
  List<Mode> listReplayModes(Handler handler) {
    if (handler.hasRerun) {
      return List.of(handler.isLegacy ? Mode.LEGACY_RERUN : Mode.RERUN);
    } else if (handler.isLegacy) {
      return List.of(Mode.LEGACY, Mode.LEGACY_COMPILED);
    }
    return List.of(
        mode, mode.isCompiled() ? Mode.INTERPRETED : Mode.COMPILED, Mode.URL_PLACEHOLDER);
  }

  /** Returns these scripts in {@code variantMode}, which are loaded at the first call. */
  GraalRelease getVariant(Mode variantMode) {
    return variantMode == mode
        ? this
        : variants.computeIfAbsent(
            variantMode,
            _ ->
                new GraalRelease(
                    release, variantMode, watchdog, isDeterministic, GraalRelease::closeRealms));
  }

  /** Compiled and interpreted functions hold different temporary values. */
  int getChecksumLayout() {
    return 2 * LocalsChecksum.VERSION + (mode.isCompiled() ? 1 : 0);
  }

  Observation.Checksum computeChecksum(Continuation continuation) {
    return new Observation.Checksum(
        getChecksumLayout(), localsChecksum.computeChecksum(continuation.listRoots()));
  }

  /** See {@link KeptChangeCheck#findIntents}. */
  KeptChangeCheck.@Nullable Intent findIntent(ObjectType type, String handlerName) {
    if (intents == null) {
      intents = KeptChangeCheck.findIntents(release.sources());
    }
    return intents.get(type.path + ":" + handlerName);
  }

  boolean isDeterministic() {
    return isDeterministic;
  }

  void closeRealms() {
    realm.close();
    variants.values().forEach(GraalRelease::close);
  }

  DeltaBuffer getEmptyDeltaBuffer() {
    if (!deltaBuffer.isEmpty()) {
      deltaBuffer = new DeltaBuffer();
    }
    return deltaBuffer;
  }

  void enter(Step step) {
    if (currentStep != null) {
      throw new IllegalStateException(
          "A step of "
              + step.instance.objectId
              + " began during one of "
              + currentStep.instance.objectId);
    }
    realm.enter();
    currentStep = step;
  }

  void leave() {
    if (requireNonNull(currentStep).undone) {
      sharedData.restore();
    }
    currentStep = null;
    if (realm.cleanups != null) {
      realm.cleanups.endStep();
    }
    promises.endStep();
    realm.leave();
  }

  void beginWatch(String objectId, boolean hasExtendedLimits) {
    if (watchdog != null) {
      watchdog.beginWatch(realm, objectId, hasExtendedLimits);
    }
  }

  /** Returns the total that the calling thread has allocated, or 0 in a deterministic engine. */
  long getAllocatedBytes() {
    return watchdog == null ? 0 : HeapUsage.getAllocatedBytes();
  }

  void endWatch() {
    if (watchdog != null) {
      watchdog.endWatch();
    }
  }

  @Override
  public boolean publishesLedger() {
    return realm.sources.publishesLedger();
  }

  @Override
  public int getMaxQueueCount() {
    return realm.sources.getMaxQueueCount();
  }

  @Override
  public Release getRelease() {
    return release;
  }

  @Override
  public void close() {
    handlerRing.evictAll();
    onClose.accept(this);
  }
}
