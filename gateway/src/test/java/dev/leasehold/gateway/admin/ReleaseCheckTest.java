package dev.leasehold.gateway.admin;

import static dev.leasehold.gateway.admin.DeploymentOptions.Checks.MIGRATIONS_AND_METHODS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A release's only source names the objects on which its migrations fail. */
class ReleaseCheckTest {
  private static final String SOURCE_PATH = "scripts/orc.js";
  private static final Quarantine QUARANTINE =
      new Quarantine(1, "test", 0, false, Quarantine.Origin.OPERATOR);

  private record StoredObject(ObjectHeader header, int stateVersion) {}

  private final List<Release> releases = new ArrayList<>();
  private final TreeMap<String, StoredObject> objects = new TreeMap<>();
  private final List<String> readObjectIds = new ArrayList<>();
  private Runnable migrationListener = () -> {};

  @Test
  void comparesBothReleasesOnOneSample() {
    addRelease(1, "");
    addObject("orc/a", 1, 1, null);
    addRelease(2, "orc/a");
    // The next sample would lack the object, as one under load does.
    migrationListener = objects::clear;

    assertThatCode(() -> checkRelease(2, "orc/a, unrelated change")).doesNotThrowAnyException();
  }

  @Test
  void blockedObjectHidesNoNewFailure() {
    addRelease(1, "");
    addObject("orc/a", 1, 1, null);
    addObject("orc/b", 1, 1, null);
    addRelease(2, "orc/a");

    assertThatThrownBy(() -> checkRelease(2, "orc/a, orc/b")).hasMessageStartingWith("orc/b");
  }

  @Test
  void checksForwardMigrationsOfLowerStateVersion() {
    addRelease(1, "");
    addObject("orc/a", 1, 1, null);
    addRelease(3, "");

    assertThatThrownBy(() -> checkRelease(2, "orc/a")).hasMessageStartingWith("orc/a");
  }

  @Test
  void readsRaisedStateVersionOfEditedObjectFromItsLog() {
    addRelease(1, "");
    addObject("orc/a", 1, 2, QUARANTINE, ObjectFlags.VERSION_EDITED);
    addRelease(2, "");

    assertThatThrownBy(() -> checkRelease(1, "")).hasMessageContaining("orc/a is already above");
  }

  @Test
  void checksPendingMigrationOfEditedObjectAfterItsQuarantine() {
    addRelease(3, "");
    addObject("orc/a", 1, 2, null, ObjectFlags.VERSION_EDITED);

    assertThatThrownBy(() -> checkRelease(3, "orc/a")).hasMessageStartingWith("orc/a");
  }

  @Test
  void readsNoLogOfQuarantinedObjectThatNeedsNoMigration() {
    addRelease(1, "");
    addObject("orc/old", 1, 1, null);
    addRelease(2, "");
    addObject("orc/large", 2, 2, QUARANTINE);

    checkRelease(2, "unrelated change");

    assertThat(readObjectIds).containsExactly("orc/old");
  }

  @Test
  void onlyFirstDeploymentAfterRecoveryAttributesUnusedImportToLostRelease() {
    addRelease(2, "");
    addRelease(1, "");
    releases.add(releases.getLast().createSubstitute().withNumber(3));
    addObject("orc/imported", 0, 2, null);

    assertThatCode(() -> checkRelease(2, "")).doesNotThrowAnyException();
    // The latest scripts have version 1, so the import may be one of the withdrawn release.
    addRelease(1, "");
    assertThatThrownBy(() -> checkRelease(2, ""))
        .hasMessageContaining("orc/imported has not returned");
  }

  @Test
  void refusesRollbackFromCopyOfLostReleaseIfStateVersionsMayDiffer() {
    addRelease(1, "");
    releases.add(releases.getLast().createSubstitute().withNumber(2));
    assertThatCode(() -> checkRollback(1, MIGRATIONS_AND_METHODS)).doesNotThrowAnyException();

    addRelease(2, "");
    assertThatCode(() -> checkRollback(1, MIGRATIONS_AND_METHODS)).doesNotThrowAnyException();

    releases.add(releases.getLast().createSubstitute().withNumber(4));
    for (int targetNumber : List.of(1, 3)) {
      assertThatThrownBy(() -> checkRollback(targetNumber, MIGRATIONS_AND_METHODS))
          .hasMessageContaining("release 4 replaces a lost release");
    }
    assertThatCode(() -> checkRollback(3, DeploymentOptions.Checks.NONE))
        .doesNotThrowAnyException();

    addRelease(2, "");
    for (int targetNumber : List.of(3, 4)) {
      assertThatThrownBy(() -> checkRollback(targetNumber, MIGRATIONS_AND_METHODS))
          .hasMessageContaining("release 4 replaces a lost release");
    }
    addRelease(2, "");
    assertThatCode(() -> checkRollback(5, MIGRATIONS_AND_METHODS)).doesNotThrowAnyException();
  }

  @Test
  void readsStateVersionOfLostReleasesObjectFromItsLog() {
    addRelease(2, "");
    releases.add(releases.getLast().createSubstitute().withNumber(2));
    addObject("orc/a", 2, 1, null);

    assertThatThrownBy(() -> checkRelease(2, "orc/a")).hasMessageStartingWith("orc/a");
  }

  @Test
  void earlierRollbackDoesNotWaitForObjectsOfLostRelease() {
    addRelease(2, "");
    addRelease(1, "");
    releases.add(releases.getLast().createSubstitute().withNumber(3));
    addObject("orc/lost", 3, 2, null);

    assertThatCode(() -> checkRelease(2, "")).doesNotThrowAnyException();
    addObject("orc/unreversed", 1, 2, null);
    assertThatThrownBy(() -> checkRelease(2, ""))
        .hasMessageContaining("orc/unreversed has not returned");
  }

  private void addObject(
      String objectId, int release, int stateVersion, @Nullable Quarantine quarantine) {
    addObject(objectId, release, stateVersion, quarantine, 0);
  }

  private void addObject(
      String objectId, int release, int stateVersion, @Nullable Quarantine quarantine, int flags) {
    var header =
        new ObjectHeader(
            objectId, 1, 1, release, 0, ObjectFlags.EXISTS | flags, 0, 0, 0, quarantine);
    objects.put(objectId, new StoredObject(header, stateVersion));
  }

  private void addRelease(int stateVersion, String source) {
    Release scripts = createScripts(stateVersion, source);
    releases.add(
        (releases.isEmpty() ? scripts : getRunningReleases().createSuccessor(scripts, null))
            .withNumber(releases.size() + 1));
  }

  private void checkRelease(int stateVersion, String source) {
    RunningReleases running = getRunningReleases();
    new ReleaseCheck(
            new FakeCluster(),
            new FakeCopies(),
            (_, _, _, _) -> CompletableFuture.failedFuture(new IllegalStateException("blocked")),
            running,
            running.createSuccessor(createScripts(stateVersion, source), null))
        .requireCompatibility(DeploymentOptions.Checks.MIGRATIONS_AND_METHODS);
  }

  @SuppressWarnings("NullAway") // There is no object to call.
  private void checkRollback(int targetNumber, DeploymentOptions.Checks checks) {
    ReleaseCompiler compiler =
        new ReleaseCompiler() {
          @Override
          public Release compileRelease(SortedMap<String, String> sources) {
            throw new AssertionError("A rollback compiles nothing");
          }

          @Override
          public void checkStoredRelease(Release release) {}
        };
    new Deployer(new FakeCluster(), compiler, new FakeCopies(), null)
        .rollBack(targetNumber, new DeploymentOptions(checks, null, /* isDryRun= */ true));
  }

  private RunningReleases getRunningReleases() {
    return new RunningReleases(releases.getLast(), releases.getLast());
  }

  private static Release createScripts(int stateVersion, String source) {
    var type =
        new TypeManifest("orc", List.of(), List.of(), stateVersion, 0, true, Map.of(), List.of());
    return new Release(0, Map.of(SOURCE_PATH, source), new ReleaseManifest(List.of(type)));
  }

  private final class FakeCluster extends ClusterAccess {
    @SuppressWarnings("NullAway") // The overridden methods are the only users of the client here.
    FakeCluster() {
      super(null, () -> 0);
    }

    @Override
    public ShardMap getShardMap() {
      return ShardMap.createUniform(1, false);
    }

    @Override
    public <T> T runWithStableMap(String holder, Supplier<T> operation) {
      return operation.get();
    }

    @Override
    public WorldSettings fetchSettings() {
      return new WorldSettings(1, releases.size(), false, List.of());
    }

    @Override
    <T extends ControlResponse> T queryControl(ControlRequest request, Class<T> responseType) {
      return responseType.cast(new ControlResponse.Done());
    }

    @Override
    public Release fetchRelease(int number) {
      return releases.get(number - 1);
    }

    @Override
    <T extends ShardResponse> T queryShard(
        int shardId, ShardRequest request, Class<T> responseType) {
      return responseType.cast(
          switch (request) {
            case ShardRequest.ListObjects list ->
                new ShardResponse.ObjectPage(
                    objects.tailMap(list.afterObjectId(), false).values().stream()
                        .map(object -> new ShardResponse.ObjectSummary(object.header(), null))
                        .toList());
            case ShardRequest.ReadObjects read ->
                new ShardResponse.ImagePage(
                    read.objectIds().stream()
                        .peek(readObjectIds::add)
                        .map(objectId -> new ObjectImage(getObject(objectId).header(), List.of()))
                        .toList(),
                    0);
            default -> throw new UnsupportedOperationException(request.toString());
          });
    }
  }

  private final class FakeCopies implements ObjectCopies {
    @Override
    public Summary summarizeObject(ObjectImage image) {
      return new Summary(getObject(image.header().objectId()).stateVersion(), List.of(), List.of());
    }

    @Override
    public Optional<String> findMigrationFailure(
        Release release,
        int targetVersion,
        ToLongFunction<String> getMaxTurnBytes,
        Stream<ObjectImage> images) {
      Optional<String> failure =
          images
              .filter(image -> hasFailure(release, image))
              .map(image -> image.header().objectId())
              .findFirst();
      migrationListener.run();
      return failure;
    }

    @Override
    public Optional<String> findNewMigrationFailure(
        Release release,
        Release baseline,
        int targetVersion,
        ToLongFunction<String> getMaxTurnBytes,
        Stream<ObjectImage> images) {
      return findMigrationFailure(
          release,
          targetVersion,
          getMaxTurnBytes,
          images.filter(image -> !hasFailure(baseline, image)));
    }
  }

  private static boolean hasFailure(Release release, ObjectImage image) {
    return requireNonNull(release.sources().get(SOURCE_PATH)).contains(image.header().objectId());
  }

  private StoredObject getObject(String objectId) {
    return requireNonNull(objects.get(objectId));
  }
}
