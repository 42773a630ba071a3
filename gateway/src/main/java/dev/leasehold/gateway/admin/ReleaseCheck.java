package dev.leasehold.gateway.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the stored objects that one deployment would break. */
final class ReleaseCheck {
  private static final int MAX_CONCURRENT_ACTIVATIONS = 128;
  private static final int MAX_EXAMPLE_COUNT = 5;

  private record HandlerCode(int release, String typeName) {}

  private record ReleaseTypes(ReleaseManifest manifest, boolean isCopy) {}

  private final ClusterAccess cluster;
  private final ObjectCopies copies;
  private final ObjectCaller caller;
  private final StoredObjects objects;
  private final RunningReleases running;
  private final Release next;
  private final RemovedMethods removed;
  private final SuspendedHandlers handlers;
  private final Map<HandlerCode, Optional<String>> possibleUses = new HashMap<>();
  private final Map<Integer, ReleaseTypes> typesByRelease = new HashMap<>();
  private final Map<Integer, Long> maxTurnBytesByShard = new HashMap<>();
  private final AtomicLong checkedObjectCount = new AtomicLong();

  ReleaseCheck(
      ClusterAccess cluster,
      ObjectCopies copies,
      ObjectCaller caller,
      RunningReleases running,
      Release next) {
    this.cluster = cluster;
    this.copies = copies;
    this.caller = caller;
    this.running = running;
    this.next = next;
    objects = new StoredObjects(cluster);
    handlers = new SuspendedHandlers(cluster, caller);
    removed = RemovedMethods.compareTypes(running.listTypes(), next.manifest());
  }

  /**
   * Returns the number of copies on which migrations ran.
   *
   * @throws ApiException with the first object of each problem
   */
  long requireCompatibility(DeploymentOptions.Checks checks) {
    if (checks == DeploymentOptions.Checks.NONE) {
      return 0;
    }
    boolean checksAll = checks == DeploymentOptions.Checks.ALL;
    Set<String> problems = new LinkedHashSet<>();
    new IndexChanges(running.base().manifest(), next).findCanaryConflict().ifPresent(problems::add);
    // Handlers come first, because one that ends meanwhile can leave a message or timer.
    if (!removed.methods().isEmpty()) {
      findHandlerConflict(handlers.fetchWorldRows())
          .ifPresent(
              conflict ->
                  problems.add(conflict + ". Keep the method until such handlers have ended"));
    }
    boolean checksTypes = checks != DeploymentOptions.Checks.MIGRATIONS_AND_METHODS;
    checkQueuedRequests(checksTypes).ifPresent(problems::add);
    running.listTypes().stream()
        .filter(type -> checksTypes || next.manifest().findType(type.name()) != null)
        .forEach(type -> checkRemovals(type).ifPresent(problems::add));
    for (TypeManifest type : next.manifest().types()) {
      checkRestoredType(type).ifPresent(problems::add);
      checkEarlierReversal(type).ifPresent(problems::add);
      checkMigrations(type, checksAll).ifPresent(problems::add);
    }
    listNewReversals()
        .forEach(
            (typeName, reversal) ->
                checkReversal(typeName, reversal, checksAll).ifPresent(problems::add));
    if (!problems.isEmpty()) {
      throw new ApiException(
          ErrorCode.REFUSED,
          String.join("\n", problems)
              + "\nNothing was deployed. With --force, deploy, promote and rollback skip these checks.",
          "incompatible_release",
          null);
    }
    return checkedObjectCount.get();
  }

  /**
   * Runs the reverse migrations of the activated release now, so that inactive objects do not keep
   * a version that a later release may define differently.
   *
   * @return a warning for each type whose objects did not all return
   */
  List<String> completeReversals() {
    List<String> warnings = new ArrayList<>();
    listNewReversals()
        .forEach(
            (typeName, reversal) -> {
              try {
                List<String> remainingIds = reverseObjects(typeName, reversal).toList();
                if (!remainingIds.isEmpty()) {
                  warnings.add(
                      "Objects still above stateVersion %d: %d, such as %s. They keep their state; 'leasehold inspect' shows what blocks them."
                          .formatted(
                              reversal.stateVersion(),
                              remainingIds.size(),
                              remainingIds.getFirst()));
                }
              } catch (ApiException error) {
                warnings.add(
                    "Some objects of type %s return to stateVersion %d only when they are next used: %s"
                        .formatted(typeName, reversal.stateVersion(), error.getMessage()));
              }
            });
    return warnings;
  }

  /**
   * Returns a warning if a handler of an earlier release could still use a removed method. Any of
   * them could, because a script can compute the name.
   *
   * @param activatedNumber null after a dry run
   */
  Optional<String> describeHandlerRisk(@Nullable Integer activatedNumber) {
    if (removed.methods().isEmpty()) {
      return Optional.empty();
    }
    String prefix =
        "This release removes "
            + removed.methods().stream().map(String::valueOf).collect(Collectors.joining(", "));
    try {
      List<ObjectNode> rows =
          handlers
              .fetchWorldRows()
              .filter(
                  row -> activatedNumber == null || row.path("release").asInt() < activatedNumber)
              .toList();
      if (rows.isEmpty()) {
        return Optional.empty();
      }
      String examples =
          rows.stream()
              .map(row -> row.path("object").asText())
              .distinct()
              .limit(MAX_EXAMPLE_COUNT)
              .collect(Collectors.joining(", "));
      return Optional.of(
          "%s, which handlers of earlier releases may still use: %s. See 'leasehold handlers list'."
              .formatted(
                  prefix,
                  findHandlerConflict(rows.stream())
                      .orElse("objects such as " + examples + " have open work")));
    } catch (ApiException error) {
      return Optional.of(
          prefix + ", and the suspended handlers could not be checked: " + error.getMessage());
    }
  }

  private Optional<String> findHandlerConflict(Stream<ObjectNode> rows) {
    return rows.flatMap(row -> checkHandler(row).stream()).findFirst();
  }

  /** An object that did not list its handlers is assumed to have one of the active release. */
  private Optional<String> checkHandler(ObjectNode row) {
    String objectId = row.path("object").asText();
    HandlerCode code =
        new HandlerCode(
            row.path("release").asInt(running.active().number()), ObjectIds.getType(objectId));
    String subject =
        row.has("error")
            ? "%s did not list its handlers (%s), and may run"
                .formatted(objectId, row.path("error").asText())
            : "the suspended handler %s of %s runs"
                .formatted(row.path("method").asText(), objectId);
    return possibleUses
        .computeIfAbsent(
            code,
            _ ->
                removed.findPossibleUse(
                    cluster.fetchRelease(code.release()).sources(), code.typeName()))
        .map(use -> "%s code of release %d that %s".formatted(subject, code.release(), use));
  }

  private Optional<String> checkQueuedRequests(boolean checksTypes) {
    List<String> methods =
        removed.methods().stream()
            .filter(method -> checksTypes || next.manifest().findType(method.typeName()) != null)
            .map(String::valueOf)
            .toList();
    if (methods.isEmpty()) {
      return Optional.empty();
    }
    // Deferred requests come first, because they move to the queues.
    return objects
        .readObjectsWithOpenWork()
        .flatMap(this::streamDeferredRequests)
        .filter(
            request ->
                methods.contains(ObjectIds.getType(request.target()) + "." + request.method()))
        .findFirst()
        .or(() -> QueuedRequests.findRequest(cluster, methods))
        .map(
            request ->
                "method %s.%s would be removed, but a queued message from %s to %s names it"
                    .formatted(
                        ObjectIds.getType(request.target()),
                        request.method(),
                        request.sender(),
                        request.target()));
  }

  /** Includes the timers of an object that does not exist yet, which no listing of its type has. */
  private Stream<ShardResponse.QueuedRequest> streamDeferredRequests(ObjectImage image) {
    String objectId = image.header().objectId();
    ObjectCopies.Summary summary = copies.summarizeObject(image);
    boolean exists = (image.header().flags() & ObjectFlags.EXISTS) != 0;
    return Stream.concat(
        summary.deferredRequests().stream(),
        summary.timerMethods().stream()
            .filter(_ -> !exists)
            .map(method -> new ShardResponse.QueuedRequest(objectId, objectId, method)));
  }

  private Optional<String> checkRemovals(TypeManifest current) {
    TypeManifest type = next.manifest().findType(current.name());
    if (type == null) {
      return objects
          .findFirstId(current.name())
          .map(
              objectId ->
                  "type %s would be removed, but %s exists".formatted(current.name(), objectId));
    }
    Set<String> removedMethods = new HashSet<>(current.methods());
    type.methods().forEach(removedMethods::remove);
    return removedMethods.isEmpty()
        ? Optional.empty()
        : findTimerConflict(type, removedMethods::contains);
  }

  /** The objects of a removed type keep their timers. */
  private Optional<String> checkRestoredType(TypeManifest type) {
    return running.active().number() == 0
            || running.listTypes().stream().anyMatch(current -> current.name().equals(type.name()))
        ? Optional.empty()
        : findTimerConflict(
            type, method -> !type.methods().contains(method) && !method.startsWith("leasehold:"));
  }

  private Optional<String> findTimerConflict(TypeManifest type, Predicate<String> isRemoved) {
    return objects
        .readObjects(type.name(), header -> header.wakeTimeMillis() != 0)
        .flatMap(
            image ->
                copies.summarizeObject(image).timerMethods().stream()
                    .filter(isRemoved)
                    .map(
                        method ->
                            "method %s.%s would be removed, but a pending timer of %s names it"
                                .formatted(type.name(), method, image.header().objectId())))
        .findFirst();
  }

  private Optional<String> checkMigrations(TypeManifest type, boolean checksAll) {
    TypeManifest baseType = running.base().manifest().findType(type.name());
    boolean isNew = baseType == null || baseType.stateVersion() < type.stateVersion();
    if (type.stateVersion() == 1) {
      return Optional.empty();
    }
    IntPredicate needsMigration = version -> version < type.stateVersion();
    if (isNew || checksAll) {
      return runMigrations(next, type.name(), type.stateVersion(), needsMigration, checksAll);
    }
    // Any file can change a migration. One that fails already must not block unrelated changes.
    if (next.sources().equals(running.base().sources())) {
      return Optional.empty();
    }
    // Both releases get the same sample, because another one would differ after any migration.
    List<ObjectImage> sample =
        selectByVersion(
                objects.readSample(type.name(), header -> mayHaveVersion(header, needsMigration)),
                needsMigration)
            .toList();
    if (copies
        .findMigrationFailure(
            next, type.stateVersion(), this::getOrFetchMaxTurnBytes, sample.stream())
        .isEmpty()) {
      checkedObjectCount.addAndGet(sample.size());
      return Optional.empty();
    }
    return copies.findNewMigrationFailure(
        next, running.base(), type.stateVersion(), this::getOrFetchMaxTurnBytes, sample.stream());
  }

  private Optional<String> checkReversal(
      String typeName, Release.Reversal reversal, boolean checksAll) {
    int targetVersion = reversal.stateVersion();
    if (hasReverseMigrations(typeName, reversal)) {
      return runMigrations(
          cluster.fetchRelease(reversal.release()),
          typeName,
          targetVersion,
          version -> version > targetVersion,
          checksAll);
    }
    return findObjectsAbove(typeName, reversal)
        .findFirst()
        .map(
            objectId ->
                "stateVersion of type %s would fall to %d, but %s is already above that, and release %d lacks the reverseMigrations. Deploy a release that adds them first, or keep the stateVersion"
                    .formatted(typeName, targetVersion, objectId, reversal.release()));
  }

  /**
   * An object that never returned from a withdrawn version would be mistaken for one of the new
   * version.
   */
  private Optional<String> checkEarlierReversal(TypeManifest type) {
    Release.Reversal earlier = running.active().reversals().get(type.name());
    if (earlier == null || earlier.stateVersion() == type.stateVersion()) {
      return Optional.empty();
    }
    return reverseObjects(type.name(), earlier)
        .findFirst()
        .map(
            objectId ->
                "stateVersion of type %s would change, but %s has not returned to version %d, and still has state of release %d"
                    .formatted(type.name(), objectId, earlier.stateVersion(), earlier.release()));
  }

  private Optional<String> runMigrations(
      Release release,
      String typeName,
      int targetVersion,
      IntPredicate needsMigration,
      boolean checksAll) {
    Predicate<ObjectHeader> filter = header -> mayHaveVersion(header, needsMigration);
    Stream<ObjectImage> images =
        checksAll ? objects.readObjects(typeName, filter) : objects.readSample(typeName, filter);
    return copies.findMigrationFailure(
        release,
        targetVersion,
        this::getOrFetchMaxTurnBytes,
        selectByVersion(images, needsMigration).peek(_ -> checkedObjectCount.incrementAndGet()));
  }

  /**
   * Activates the objects that need {@code reversal}, and returns those that still need it
   * afterwards.
   */
  private Stream<String> reverseObjects(String typeName, Release.Reversal reversal) {
    Stream<String> objectIds = findObjectsAbove(typeName, reversal);
    if (!hasReverseMigrations(typeName, reversal)) {
      return objectIds;
    }
    Stream<String> activatedIds =
        objectIds
            .gather(Gatherers.windowFixed(MAX_CONCURRENT_ACTIVATIONS))
            .flatMap(this::activateObjects);
    return selectIdsAbove(objects.readImages(activatedIds), reversal.stateVersion());
  }

  /**
   * Any request makes an object bind the active release, and is answered after that is committed.
   */
  private Stream<String> activateObjects(List<String> objectIds) {
    CompletableFuture.allOf(
            objectIds.stream()
                .map(
                    objectId ->
                        caller.callObject(
                            objectId,
                            new ObjectRequest.ListHandlers(),
                            GatewayMessage.CallMode.READ,
                            null))
                .toArray(CompletableFuture<?>[]::new))
        // The stored version shows the outcome, also of an object that was destroyed or overloaded.
        .exceptionally(_ -> null)
        .join();
    return objectIds.stream();
  }

  private Stream<String> findObjectsAbove(String typeName, Release.Reversal reversal) {
    int stateVersion = reversal.stateVersion();
    return selectIdsAbove(
        objects.readObjects(
            typeName,
            header ->
                !belongsToLostRelease(header, reversal)
                    && mayHaveVersion(header, version -> version > stateVersion)),
        stateVersion);
  }

  /**
   * The version of a lost release's object is not the withdrawn one. An unused import has no
   * release. If the latest scripts, which replace a copy, change the version, then a lost release
   * did, and its check found no import of the withdrawn version.
   */
  private boolean belongsToLostRelease(ObjectHeader header, Release.Reversal reversal) {
    return reversal.maxObjectRelease() != 0
        && (header.release() == 0
            ? running.active().copiedRelease() != 0
            : header.release() > reversal.maxObjectRelease());
  }

  private Stream<String> selectIdsAbove(Stream<ObjectImage> images, int stateVersion) {
    return selectByVersion(images, version -> version > stateVersion)
        .map(image -> image.header().objectId());
  }

  private Stream<ObjectImage> selectByVersion(Stream<ObjectImage> images, IntPredicate condition) {
    return images.filter(
        image -> {
          int version = copies.summarizeObject(image).stateVersion();
          return version > 0 && condition.test(version);
        });
  }

  /**
   * An object has the version of its header's release. Only its log has the version of a fresh
   * import, of a lost release's object, and of an object whose version was edited.
   */
  private boolean mayHaveVersion(ObjectHeader header, IntPredicate condition) {
    if (header.release() == 0
        || (header.flags() & ObjectFlags.VERSION_EDITED) != 0
        || getOrFetchTypes(header.release()).isCopy()) {
      return true;
    }
    TypeManifest type = findType(header.release(), ObjectIds.getType(header.objectId()));
    return type == null || condition.test(type.stateVersion());
  }

  private boolean hasReverseMigrations(String typeName, Release.Reversal reversal) {
    return requireNonNull(findType(reversal.release(), typeName))
        .canReverseTo(reversal.stateVersion());
  }

  private Map<String, Release.Reversal> listNewReversals() {
    Map<String, Release.Reversal> reversals = new TreeMap<>(next.reversals());
    running.active().reversals().forEach(reversals::remove);
    return reversals;
  }

  private @Nullable TypeManifest findType(int releaseNumber, String typeName) {
    return getOrFetchTypes(releaseNumber).manifest().findType(typeName);
  }

  private ReleaseTypes getOrFetchTypes(int releaseNumber) {
    return typesByRelease.computeIfAbsent(
        releaseNumber,
        _ -> {
          Release release = cluster.fetchRelease(releaseNumber);
          return new ReleaseTypes(release.manifest(), release.copiedRelease() != 0);
        });
  }

  private long getOrFetchMaxTurnBytes(String objectId) {
    return maxTurnBytesByShard.computeIfAbsent(
        cluster.getShardMap().getShardId(objectId),
        shardId ->
            cluster
                .queryShard(shardId, new ShardRequest.GetStatus(), ShardResponse.Status.class)
                .maxTurnBytes());
  }
}
