package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.release.VolatileManifest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The access rules of one version of the world's settings and its active release. Immutable. */
public final class WorldView {
  public static final WorldView INITIAL =
      new WorldView(WorldSettings.INITIAL, new ReleaseManifest(List.of()));

  private final WorldSettings settings;
  private final Map<String, TypeManifest> types;
  private final @Nullable Canary canary;
  private final Map<String, TypeManifest> baseTypes;
  private final Set<String> reversedTypes;
  private final ReleaseManifest baseManifest;

  /** {@code manifest} belongs to the release that {@code settings} names. */
  public WorldView(WorldSettings settings, ReleaseManifest manifest) {
    this(settings, new Release(settings.activeRelease(), Map.of(), manifest), manifest);
  }

  /** Applies {@code baseManifest} to the objects outside the canary of {@code release}. */
  public WorldView(WorldSettings settings, Release release, ReleaseManifest baseManifest) {
    this.settings = settings;
    this.baseManifest = baseManifest;
    canary = release.canary();
    reversedTypes = Set.copyOf(release.reversals().keySet());
    types = indexTypes(release.manifest());
    baseTypes = indexTypes(baseManifest);
  }

  private Map<String, TypeManifest> indexTypes(ReleaseManifest manifest) {
    Map<String, TypeManifest> types = new HashMap<>();
    manifest.types().forEach(type -> types.put(type.name(), type));
    RuntimeTypes.listConsumerTypes().forEach(type -> types.put(type.name(), type));
    return types;
  }

  /** Returns the active release if it is a canary, and otherwise 0. */
  public int getCanaryRelease() {
    return canary == null ? 0 : settings.activeRelease();
  }

  /** Returns the release that {@code objectId} runs. */
  public int selectRelease(String objectId) {
    return canary == null || canary.includesObject(objectId)
        ? settings.activeRelease()
        : canary.baseRelease();
  }

  private @Nullable TypeManifest findType(String objectId) {
    return (selectRelease(objectId) == settings.activeRelease() ? types : baseTypes)
        .get(ObjectIds.getType(objectId));
  }

  int getActiveRelease() {
    return settings.activeRelease();
  }

  /** Returns what the objects outside a canary run. */
  ReleaseManifest getBaseManifest() {
    return baseManifest;
  }

  public long getVersion() {
    return settings.version();
  }

  long getEventNumberOffset() {
    return settings.eventNumberOffset();
  }

  CallPlan planCall(Role role, String subject, String objectId, String method) {
    TypeManifest type = findType(objectId);
    if (type == null) {
      return CallPlan.refuse(createUnknownTypeFailure(objectId));
    }
    boolean isQuery = type.queries().contains(method);
    if (!isQuery && !type.methods().contains(method)) {
      return CallPlan.refuse(
          new ObjectReply.Failure(
              ErrorCode.NOT_FOUND, "type " + type.name() + " has no method or query " + method));
    }
    ObjectReply.Failure refusal = findAccessRefusal(role, subject, objectId, type, method);
    if (refusal != null) {
      return CallPlan.refuse(refusal);
    }
    if (isQuery) {
      return CallPlan.QUERY;
    }
    if (!type.autoCreate()) {
      return CallPlan.WITHOUT_AUTO_CREATE;
    }
    return isPermitted(role, subject, objectId, PlayerAccess.SELF)
        ? CallPlan.allow(CallMode.CREATE)
        : CallPlan.PLAYER_ON_OTHER_OBJECT;
  }

  private ObjectReply.@Nullable Failure findAccessRefusal(
      Role role, String subject, String objectId, TypeManifest type, String member) {
    if (!isPermitted(role, subject, objectId, type.playerAccess().get(member))) {
      return createForbiddenFailure(subject, objectId, member);
    }
    return !settings.disabledMethods().isEmpty()
            && settings.disabledMethods().contains(type.name() + "." + member)
        ? new ObjectReply.Failure(
            ErrorCode.FORBIDDEN,
            "an operator has disabled " + type.name() + "." + member,
            "method_disabled",
            null)
        : null;
  }

  boolean hasVolatileState(String objectId) {
    TypeManifest type = findType(objectId);
    return type != null && type.volatileState() != null;
  }

  boolean hasSpatialView(String objectId, String view) {
    TypeManifest type = findType(objectId);
    return type != null && type.getSpatialViews().containsKey(view);
  }

  ObjectReply.@Nullable Failure findSignalRefusal(String objectId, Signal signal) {
    TypeManifest type = findType(objectId);
    if (type == null) {
      return createUnknownTypeFailure(objectId);
    } else if (!type.listSignals().contains(signal.name())) {
      return new ObjectReply.Failure(
          ErrorCode.NOT_FOUND, "type " + type.name() + " has no signal " + signal.name());
    }
    return findAccessRefusal(
        signal.isFromPlayer() ? Role.PLAYER : Role.SERVICE,
        signal.caller(),
        objectId,
        type,
        signal.name());
  }

  /** Returns 0 for an object without frames. */
  int getFrameIntervalMillis(String objectId) {
    TypeManifest type = findType(objectId);
    VolatileManifest volatileState = type == null ? null : type.volatileState();
    return volatileState == null ? 0 : volatileState.frameIntervalMillis();
  }

  public boolean hasSessionHook(String objectId) {
    TypeManifest type = findType(objectId);
    return type != null && type.hasSessionHook();
  }

  boolean hasSubscriptionHook(String objectId) {
    TypeManifest type = findType(objectId);
    return type != null && type.hooks().contains(TypeManifest.CAN_SUBSCRIBE);
  }

  /** Returns whether {@code objectId} may still run an earlier release, with other access rules. */
  boolean mayAwaitMigration(String objectId) {
    TypeManifest type = findType(objectId);
    // A canary's higher stateVersion may hide a reversal of its base release.
    return type != null
        && (type.stateVersion() > 1
            || types.getOrDefault(type.name(), type).stateVersion() > 1
            || reversedTypes.contains(type.name()));
  }

  ObjectReply.@Nullable Failure findSubscriptionRefusal(
      Role role, String subject, String objectId) {
    TypeManifest type = findType(objectId);
    if (type == null) {
      return createUnknownTypeFailure(objectId);
    }
    return isPermitted(role, subject, objectId, type.playerAccess().get(TypeManifest.EVENTS))
        ? null
        : createForbiddenFailure(subject, objectId, TypeManifest.EVENTS);
  }

  ObjectReply.@Nullable Failure findWatchRefusal(String objectId, WatchRequest request) {
    TypeManifest type = findType(objectId);
    if (type == null) {
      return createUnknownTypeFailure(objectId);
    } else if (request.isForOwner()) {
      return null;
    } else if (!type.views().contains(request.view())
        && !type.getSpatialViews().containsKey(request.view())) {
      return new ObjectReply.Failure(
          ErrorCode.NOT_FOUND, "type " + type.name() + " has no view " + request.view());
    }
    Role role = request.isFromPlayer() ? Role.PLAYER : Role.SERVICE;
    return findAccessRefusal(role, request.subject(), objectId, type, request.view());
  }

  private static boolean isPermitted(
      Role role, String subject, String objectId, @Nullable PlayerAccess access) {
    return role != Role.PLAYER || PlayerAccess.isPermitted(access, subject, objectId);
  }

  private ObjectReply.Failure createUnknownTypeFailure(String objectId) {
    return new ObjectReply.Failure(
        ErrorCode.NOT_FOUND,
        settings.activeRelease() == 0
            ? "no release has been deployed"
            : "release "
                + settings.activeRelease()
                + " has no type "
                + ObjectIds.getType(objectId));
  }

  private static ObjectReply.Failure createForbiddenFailure(
      String subject, String objectId, String member) {
    return new ObjectReply.Failure(
        ErrorCode.FORBIDDEN,
        "playerAccess does not allow " + subject + " to use " + member + " of " + objectId);
  }
}
