package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.release.VolatileManifest;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.compiler.runtime.CallSite;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.Values;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The functions and the manifest of one type, from a definition that {@code defineObject} has
 * checked.
 */
final class ObjectType {
  /** The path of a module that defines a type. The group is the type's name. */
  static final Pattern PATH = Pattern.compile("scripts/([^/]*)" + ModulePaths.EXTENSION_REGEX);

  private static final List<String> HOOKS =
      List.of(
          "canGive",
          "canReceive",
          "onGiven",
          "onReceived",
          TypeManifest.ON_CONNECT,
          TypeManifest.ON_DISCONNECT,
          TypeManifest.CAN_SUBSCRIBE);

  final TypeManifest manifest;
  final String path;
  private final Map<String, EntryPoint> members;
  private final Map<String, EntryPoint> methods;
  private final Map<String, EntryPoint> queries;
  private final Map<String, EntryPoint> signals;
  private final Map<String, EntryPoint> migrations;
  private final Map<String, EntryPoint> reverseMigrations;
  private final @Nullable EntryPoint tick;

  /** In the order of the manifest. */
  final List<EntryPoint> indexes;

  /** A function and its {@code this}. */
  record EntryPoint(CallSite site, Object function, Object owner) {
    /** A null {@code second} is omitted. */
    Object call(Object first, @Nullable Object second) {
      return site.resolve(function).call(function, owner, first, second, null, null);
    }
  }

  /** Without {@code fingerprints}, the manifest lists no index; steps use the release's own. */
  ObjectType(
      Realm realm,
      String name,
      String path,
      Object definition,
      @Nullable IndexFingerprints fingerprints) {
    this.path = path;
    Function<String, Object> properties =
        key -> Values.getProperty(definition, new PropertyKey(key));
    members = readEntryPoints(realm, definition);
    tick = members.get("tick");
    methods = readEntryPoints(realm, properties.apply("methods"));
    queries = readEntryPoints(realm, properties.apply("queries"));
    Map<String, EntryPoint> views = readEntryPoints(realm, properties.apply("views"));
    queries.putAll(views);
    signals = readEntryPoints(realm, properties.apply("signals"));
    migrations = readEntryPoints(realm, properties.apply("migrations"));
    reverseMigrations = readEntryPoints(realm, properties.apply("reverseMigrations"));
    int stateVersion = ((Number) properties.apply("stateVersion")).intValue();
    Map<String, EntryPoint> indexFunctions = readEntryPoints(realm, properties.apply("indexes"));
    // The other indexes must not be reachable, because the ID does not cover them.
    indexFunctions.replaceAll(
        (_, index) -> new EntryPoint(index.site(), index.function(), Values.UNDEFINED));
    indexes = List.copyOf(indexFunctions.values());
    List<IndexManifest> indexManifests = new ArrayList<>();
    EntryPoint migration = migrations.get(Integer.toString(stateVersion));
    if (fingerprints != null) {
      indexFunctions.forEach(
          (indexName, index) ->
              indexManifests.add(
                  fingerprints.describeIndex(
                      name,
                      indexName,
                      index.function(),
                      stateVersion,
                      migration == null ? null : migration.function())));
    }
    Map<String, PlayerAccess> playerAccess = new LinkedHashMap<>();
    Values.getProperties(properties.apply("playerAccess"))
        .forEach(
            (key, access) ->
                playerAccess.put(
                    key, PlayerAccess.valueOf(access.toString().toUpperCase(Locale.ROOT))));
    manifest =
        new TypeManifest(
            name,
            List.copyOf(methods.keySet()),
            List.copyOf(queries.keySet()),
            stateVersion,
            members.containsKey("tick")
                ? ((Number) properties.apply("tickIntervalMs")).intValue()
                : 0,
            (Boolean) properties.apply("autoCreate"),
            playerAccess,
            HOOKS.stream().filter(members::containsKey).toList(),
            reverseMigrations.keySet().stream().map(Integer::valueOf).toList(),
            List.copyOf(views.keySet()),
            readVolatileManifest(properties),
            List.copyOf(indexManifests));
    // These hooks run like methods and queries. The manifest omits them there, so nobody can call
    // them.
    methods.computeIfAbsent(TypeManifest.ON_CONNECT, members::get);
    methods.computeIfAbsent(TypeManifest.ON_DISCONNECT, members::get);
    queries.computeIfAbsent(TypeManifest.CAN_SUBSCRIBE, members::get);
    queries.putAll(readEntryPoints(realm, properties.apply("spatialQueries")));
  }

  private @Nullable VolatileManifest readVolatileManifest(Function<String, Object> properties) {
    if (!(Boolean) properties.apply("hasVolatileState")) {
      return null;
    }
    Map<String, Double> radii = new LinkedHashMap<>();
    Values.getProperties(properties.apply("spatialViews"))
        .forEach(
            (name, view) ->
                radii.put(
                    name,
                    ((Number) Values.getProperty(view, new PropertyKey("radius"))).doubleValue()));
    return new VolatileManifest(
        List.copyOf(signals.keySet()),
        ((Number) properties.apply("frameIntervalMs")).intValue(),
        members.containsKey(VolatileManifest.FRAME),
        radii);
  }

  /** Returns whether the query {@code name} is a view, or lists the entities of a spatial view. */
  boolean isView(String name) {
    return manifest.views().contains(name) || manifest.getSpatialViews().containsKey(name);
  }

  private static Map<String, EntryPoint> readEntryPoints(Realm realm, Object owner) {
    Map<String, EntryPoint> entryPoints = new LinkedHashMap<>();
    Values.getProperties(owner)
        .forEach(
            (name, value) -> {
              if (Values.isFunction(value)) {
                // The executor interns the names too, so a lookup compares no characters.
                entryPoints.put(
                    name.intern(), new EntryPoint(new CallSite(realm, name), value, owner));
              }
            });
    return entryPoints;
  }

  /** For a migration, returns the latest one. */
  @Nullable EntryPoint findEntryPoint(Invocation invocation) {
    return switch (invocation.kind()) {
      case METHOD -> methods.get(invocation.name());
      case QUERY -> queries.get(invocation.name());
      case TICK -> tick;
      case SIGNAL -> signals.get(invocation.name());
      case FRAME -> members.get(VolatileManifest.FRAME);
      case VOLATILE_INIT, VOLATILE_UPGRADE -> members.get(VolatileManifest.INIT);
      case WITHHELD_CHANGES, INDEXES -> null;
      case INIT -> members.get("init");
      case HOOK -> members.get(invocation.name());
      case MIGRATION ->
          (invocation.getReverseTargetVersion() == 0 ? migrations : reverseMigrations)
              .get(Integer.toString(manifest.stateVersion()));
    };
  }

  boolean canRun(Invocation invocation) {
    return invocation.kind() == HandlerKind.INIT
        || invocation.kind() == HandlerKind.MIGRATION
        || invocation.kind() == HandlerKind.WITHHELD_CHANGES
        || invocation.kind() == HandlerKind.VOLATILE_INIT
        || invocation.kind() == HandlerKind.VOLATILE_UPGRADE
        || findEntryPoint(invocation) != null;
  }

  /** Returns the version that a state of {@code stateVersion} has after {@code migration}. */
  int getMigratedVersion(Invocation migration, int stateVersion) {
    int targetVersion = migration.getReverseTargetVersion();
    return targetVersion == 0
        ? Math.max(manifest.stateVersion(), stateVersion)
        : Math.min(targetVersion, stateVersion);
  }

  /** Lists the functions that lead from {@code fromVersion} up or down to {@code toVersion}. */
  List<EntryPoint> listMigrations(int fromVersion, int toVersion) {
    List<EntryPoint> functions = new ArrayList<>();
    for (int version = fromVersion + 1; version <= toVersion; version++) {
      functions.add(
          requireNonNull(
              migrations.get(Integer.toString(version)), "The object has no state to migrate"));
    }
    for (int version = fromVersion; version > toVersion; version--) {
      EntryPoint function = reverseMigrations.get(Integer.toString(version));
      if (function == null) {
        throw Values.createTypeError("reverseMigrations." + version + " is missing");
      }
      functions.add(function);
    }
    return functions;
  }

  /** Names the function of {@code invocation}, in the form of a stack frame. */
  String describeLocation(Invocation invocation) {
    EntryPoint entryPoint = findEntryPoint(invocation);
    String location = entryPoint == null ? null : ScriptErrors.findLocation(entryPoint.function);
    return "\n    in " + invocation.name() + " (" + (location != null ? location : path) + ")";
  }
}
