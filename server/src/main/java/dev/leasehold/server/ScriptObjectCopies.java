package dev.leasehold.server;

import dev.leasehold.gateway.admin.ObjectCopies;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.MigrationHost;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.StoreConstraints;
import dev.leasehold.worker.executor.DeferredRequests;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes copies of objects, and migrates them on a temporary engine with the executors' limits.
 */
final class ScriptObjectCopies implements ObjectCopies {
  /** A migration that passes its CPU limit takes 10 s on each copy of a sample. */
  private static final Duration MAX_BASELINE_FAILURE_TIME = Duration.ofSeconds(20);

  @Override
  public Summary summarizeObject(ObjectImage image) {
    try {
      ObjectLog log = ObjectLog.load(image.header().objectId(), image.log());
      return new Summary(
          log.getScript().getStateVersion(),
          log.getSchedule().listTimers().stream().map(ObjectTimer::method).toList(),
          DeferredRequests.listRequests(image.header().objectId(), log));
    } catch (DecodingException _) {
      // No release can run this object, so it must not prevent a deployment.
      return new Summary(0, List.of(), List.of());
    }
  }

  @Override
  public Optional<String> findMigrationFailure(
      Release release,
      int targetVersion,
      ToLongFunction<String> getMaxTurnBytes,
      Stream<ObjectImage> images) {
    return migrateCopies(release, null, targetVersion, getMaxTurnBytes, images);
  }

  @Override
  public Optional<String> findNewMigrationFailure(
      Release release,
      Release baseline,
      int targetVersion,
      ToLongFunction<String> getMaxTurnBytes,
      Stream<ObjectImage> images) {
    return migrateCopies(release, baseline, targetVersion, getMaxTurnBytes, images);
  }

  /** Uses a thread of its own, because the watchdog may stop the thread that runs a script. */
  private static Optional<String> migrateCopies(
      Release release,
      @Nullable Release baseline,
      int targetVersion,
      ToLongFunction<String> getMaxTurnBytes,
      Stream<ObjectImage> images) {
    CompletableFuture<Optional<String>> outcome = new CompletableFuture<>();
    AtomicBoolean isRunningBaseline = new AtomicBoolean();
    Consumer<String> onUnstoppableStep =
        objectId ->
            outcome.complete(
                isRunningBaseline.get()
                    ? Optional.empty()
                    : Optional.of("the migration of " + objectId + " does not end"));
    try {
      return outcome
          .completeAsync(
              () -> {
                try (ScriptEngine engine =
                    ScriptEngine.create(ScriptLimits.DEFAULT, onUnstoppableStep)) {
                  // Compiles a release only if there is an object to check.
                  IdentityHashMap<Release, LoadedRelease> loaded = new IdentityHashMap<>();
                  BiFunction<Release, ObjectImage, Optional<String>> migrate =
                      (scripts, image) -> {
                        isRunningBaseline.set(scripts.equals(baseline));
                        return migrateCopy(
                            loaded.computeIfAbsent(scripts, engine::loadRelease),
                            targetVersion,
                            getMaxTurnBytes.applyAsLong(image.header().objectId()),
                            image);
                      };
                  return (baseline == null
                          ? images
                          : skipFailures(images, image -> migrate.apply(baseline, image)))
                      .flatMap(image -> migrate.apply(release, image).stream())
                      .findFirst();
                }
              },
              task ->
                  Thread.ofPlatform()
                      .name("migration-check")
                      .stackSize(ScriptEngine.THREAD_STACK_BYTES)
                      .daemon()
                      .start(task))
          .join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof RuntimeException cause ? cause : error;
    }
  }

  /** Ends once the failures have taken {@link #MAX_BASELINE_FAILURE_TIME}. */
  private static Stream<ObjectImage> skipFailures(
      Stream<ObjectImage> images, Function<ObjectImage, Optional<String>> findFailure) {
    AtomicLong failureNanos = new AtomicLong();
    return images
        .takeWhile(_ -> failureNanos.get() < MAX_BASELINE_FAILURE_TIME.toNanos())
        .filter(
            image -> {
              long startNanos = System.nanoTime();
              boolean hasFailed = findFailure.apply(image).isPresent();
              failureNanos.addAndGet(hasFailed ? System.nanoTime() - startNanos : 0);
              return !hasFailed;
            });
  }

  private static Optional<String> migrateCopy(
      LoadedRelease scripts, int targetVersion, long maxTurnBytes, ObjectImage image) {
    String objectId = image.header().objectId();
    ScriptInstance copy = ObjectLog.load(objectId, image.log()).getScript();
    copy.setStoreConstraints(
        new StoreConstraints() {
          @Override
          public long getMaxTurnBytes() {
            return maxTurnBytes;
          }
        });
    int stateVersion = copy.getStateVersion();
    // The real migration waits for these handlers, whose replay would need their releases.
    copy.listHandlers()
        .forEach(
            handler ->
                copy.terminateHandler(
                    handler.id(), ObjectReply.Failure.createScriptError("cancelled")));
    Invocation migration =
        targetVersion > stateVersion
            ? Invocation.MIGRATION
            : Invocation.createReverseMigration(targetVersion);
    Optional<String> message;
    try {
      message =
          Optional.ofNullable(copy.start(scripts, migration, new MigrationHost()).failure())
              .map(ObjectReply.Failure::message);
    } catch (AbandonedStepError | DecodingException error) {
      message = Optional.of(String.valueOf(error.getMessage()));
    }
    return message.map(
        cause ->
            "%s cannot be migrated from stateVersion %d to %d: %s"
                .formatted(objectId, stateVersion, targetVersion, cause));
  }
}
