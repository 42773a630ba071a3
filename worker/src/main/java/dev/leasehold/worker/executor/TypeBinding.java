package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One object type of a loaded release, indexed for look-up in each turn. */
final class TypeBinding {
  /** The name of the runtime's hook that applies a dead letter's withheld changes. */
  static final String WITHHELD_CHANGES = "withheld changes";

  final LoadedRelease scripts;
  final int releaseNumber;
  final TypeManifest manifest;
  final MethodBinding init;
  final MethodBinding migration;
  final MethodBinding tick;
  private final MethodBinding withheldChanges;

  /** Null if the type has no volatile state. */
  final @Nullable VolatileBinding volatileBinding;

  /** Names the output and errors of the {@code indexes}. */
  final HandlerContext indexContext;

  final int typeHash;
  final CreationRateLimit creationLimit;

  /** Whether this is the runtime's type of feeds or of services. */
  final boolean isQueue;

  final boolean isQueueSegment;
  private final Map<String, MethodBinding> methodsAndQueries = new HashMap<>();
  private final Map<String, MethodBinding> hooks = new HashMap<>();

  TypeBinding(LoadedRelease scripts, TypeManifest manifest) {
    this.scripts = scripts;
    this.manifest = manifest;
    releaseNumber = scripts.getRelease().number();
    String typeName = manifest.name();
    typeHash = CreatorTypes.hashType(typeName);
    volatileBinding =
        manifest.volatileState() == null
            ? null
            : new VolatileBinding(typeName, manifest.volatileState());
    creationLimit = new CreationRateLimit(manifest);
    indexContext =
        new HandlerContext(
            ReplyAddress.NONE,
            "indexes",
            releaseNumber,
            new Chain(0, null, 0, 0, 0, CreatorTypes.NONE, null),
            0,
            null);
    isQueue = manifest.equals(RuntimeTypes.FEED) || manifest.equals(RuntimeTypes.SERVICE);
    isQueueSegment = manifest.equals(RuntimeTypes.SEGMENT);
    init = new MethodBinding(typeName, "init", HandlerKind.INIT);
    migration = new MethodBinding(typeName, "migrations", HandlerKind.MIGRATION);
    tick = new MethodBinding(typeName, "tick", HandlerKind.TICK);
    withheldChanges = new MethodBinding(typeName, WITHHELD_CHANGES, HandlerKind.WITHHELD_CHANGES);
    manifest
        .methods()
        .forEach(
            name ->
                methodsAndQueries.put(name, new MethodBinding(typeName, name, HandlerKind.METHOD)));
    manifest
        .queries()
        .forEach(
            name ->
                methodsAndQueries.put(name, new MethodBinding(typeName, name, HandlerKind.QUERY)));
    manifest
        .hooks()
        .forEach(name -> hooks.put(name, new MethodBinding(typeName, name, getHookKind(name))));
  }

  private static HandlerKind getHookKind(String name) {
    return switch (name) {
      case TypeManifest.ON_CONNECT, TypeManifest.ON_DISCONNECT -> HandlerKind.METHOD;
      case TypeManifest.CAN_SUBSCRIBE -> HandlerKind.QUERY;
      default -> HandlerKind.HOOK;
    };
  }

  boolean hasTick() {
    return manifest.tickIntervalMillis() > 0;
  }

  boolean hasHook(String name) {
    return hooks.containsKey(name);
  }

  /** {@code member} is a method, a query or {@link TypeManifest#EVENTS}. */
  boolean permitsPlayer(String member, @Nullable String subject, String objectId) {
    return PlayerAccess.isPermitted(manifest.playerAccess().get(member), subject, objectId);
  }

  @Nullable MethodBinding findMethodOrQuery(String name) {
    return methodsAndQueries.get(name);
  }

  @Nullable MethodBinding findHook(String name) {
    return name.equals(WITHHELD_CHANGES) ? withheldChanges : hooks.get(name);
  }

  List<MethodBinding> listFunctions() {
    List<MethodBinding> functions = new ArrayList<>(List.of(init, migration, tick));
    functions.addAll(methodsAndQueries.values());
    functions.addAll(hooks.values());
    if (volatileBinding != null) {
      functions.addAll(volatileBinding.listFunctions());
    }
    return functions;
  }
}
