package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.script.LoadedRelease;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The releases that an executor has compiled: the active one, the base of a canary, preloaded ones,
 * and those of suspended handlers.
 */
final class ReleaseCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseCache.class);
  private static final long RETRY_DELAY_NANOS = 500_000_000L;

  private record Entry(LoadedRelease scripts, Map<String, TypeBinding> types) {}

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Scheduler scheduler;
  private final NavigableMap<Integer, Entry> entries = new TreeMap<>();

  /** The keys of {@link #entries}, for other threads. */
  private volatile List<Integer> loadedNumbers = List.of();

  private final Map<Integer, CompletableFuture<?>> pendingLoads = new HashMap<>();
  private final Set<Integer> retainedNumbers = new HashSet<>();
  private final Set<Activation> waitingActivations = new LinkedHashSet<>();
  private final Map<Object, Runnable> waitingRegistrations = new LinkedHashMap<>();

  /** The highest release known to be active in any shard; 0 before the first deployment. */
  private volatile int activeNumber;

  ReleaseCache(ExecutorContext context, TurnClock clock, Scheduler scheduler) {
    this.context = context;
    this.clock = clock;
    this.scheduler = scheduler;
  }

  /** Callable from any thread. */
  int getActiveNumber() {
    return activeNumber;
  }

  /** Callable from any thread. */
  List<Integer> listLoadedNumbers() {
    return loadedNumbers;
  }

  void activateRelease(int number) {
    if (number > activeNumber) {
      activeNumber = number;
      loadRelease(number);
    }
  }

  boolean isLoaded(int number) {
    return number == 0 || entries.containsKey(number);
  }

  /** Returns whether the release is loaded. If not, loads it and then wakes {@code activation}. */
  boolean requireRelease(int number, Activation activation) {
    if (isLoaded(number)) {
      return true;
    }
    waitingActivations.add(activation);
    loadRelease(number);
    return false;
  }

  /**
   * Runs {@code action} once the active release is loaded. It replaces an earlier waiting action of
   * {@code owner}.
   */
  void runWhenActiveIsLoaded(Object owner, Runnable action) {
    waitingRegistrations.put(owner, action);
    resumeRegistrations();
  }

  /**
   * Returns whether the release is loaded. If so, it survives the next {@link #unloadOldReleases}.
   */
  boolean retainRelease(int number) {
    retainedNumbers.add(number);
    return isLoaded(number);
  }

  /** Returns the context in which handlers of the release are replayed. */
  LoadedRelease getScripts(int number) {
    Entry entry = entries.get(number);
    if (entry == null) {
      throw new IllegalStateException(
          "Release " + number + " is not among the loaded releases " + entries.keySet());
    }
    return context.limits().reloadsAtEveryAwait()
        ? context.engine().loadRelease(entry.scripts().getRelease())
        : entry.scripts();
  }

  @Nullable TypeBinding findType(int number, String objectId) {
    Entry entry = entries.get(number);
    return entry == null ? null : entry.types().get(ObjectIds.getType(objectId));
  }

  /**
   * Returns the latest release for the state version of {@code activation}, which it runs while its
   * migration waits. Its header names only the release of its last record. If the result is not
   * loaded, it is preliminary.
   */
  int selectReleaseBeforeMigration(Activation activation) {
    int stateVersion = activation.getScript().getStateVersion();
    Release active = findActiveRelease();
    int lastNumber =
        active == null
            ? 0
            : active.findLastRelease(ObjectIds.getType(activation.objectId), stateVersion);
    Entry last = entries.get(lastNumber);
    if (last != null) {
      TypeBinding type = findType(lastNumber, activation.objectId);
      Release release = last.scripts().getRelease();
      lastNumber =
          type != null && type.manifest.stateVersion() == stateVersion
              ? release.selectRelease(activation.objectId)
              : release.getBaseNumber();
    }
    TypeBinding selected = findType(lastNumber, activation.objectId);
    return isLoaded(lastNumber)
            && (selected == null || selected.manifest.stateVersion() != stateVersion)
        ? activation.getReleaseNumber()
        : Math.max(lastNumber, activation.getReleaseNumber());
  }

  /** Returns the active release, or null unless it is loaded. */
  @Nullable Release findActiveRelease() {
    return findRelease(activeNumber);
  }

  @Nullable Release findRelease(int number) {
    Entry entry = entries.get(number);
    return entry == null ? null : entry.scripts().getRelease();
  }

  /** Returns the world's setting, which also applies to objects that run an earlier release. */
  boolean publishesLedger() {
    Map.Entry<Integer, Entry> active = entries.floorEntry(activeNumber);
    return active != null && active.getValue().scripts().publishesLedger();
  }

  /** Like {@link #publishesLedger}. */
  int getMaxQueueCount() {
    Map.Entry<Integer, Entry> active = entries.floorEntry(activeNumber);
    return active == null
        ? RuntimeTypes.DEFAULT_MAX_QUEUE_COUNT
        : active.getValue().scripts().getMaxQueueCount();
  }

  /** Lists the types of the active release, and of its base if it is a canary. */
  List<TypeBinding> listActiveTypes() {
    return Stream.of(activeNumber, getBaseNumber())
        .distinct()
        .map(entries::get)
        .filter(Objects::nonNull)
        .flatMap(entry -> entry.types().values().stream())
        .toList();
  }

  /** Lists the indexes that all objects have. Those that a canary changes are not among them. */
  WorkerMessage.DeclareIndexes declareIndexes() {
    Map<String, List<Long>> indexIdsByType = new TreeMap<>();
    for (TypeBinding type : listActiveTypes()) {
      indexIdsByType.merge(
          type.manifest.name(),
          type.manifest.indexes().stream().map(IndexManifest::id).toList(),
          (activeIds, baseIds) -> activeIds.stream().filter(baseIds::contains).toList());
    }
    indexIdsByType.values().removeIf(List::isEmpty);
    return new WorkerMessage.DeclareIndexes(activeNumber, indexIdsByType);
  }

  private int getBaseNumber() {
    Release active = findActiveRelease();
    return active == null ? activeNumber : active.getBaseNumber();
  }

  CompletableFuture<?> loadRelease(int number) {
    if (isLoaded(number)) {
      return CompletableFuture.completedFuture(number);
    }
    return pendingLoads.computeIfAbsent(
        number,
        _ ->
            context
                .releaseSource()
                .fetchRelease(number)
                .thenApply(RuntimeScripts::addToRelease)
                .thenApplyAsync(context.engine()::loadRelease, context.backgroundExecutor())
                .whenCompleteAsync(
                    (scripts, failure) -> {
                      if (failure == null) {
                        addEntry(number, scripts);
                        finishLoad(number);
                      } else {
                        LOGGER.warn("Cannot load release {}", number, failure);
                        context.getLoop().schedule(RETRY_DELAY_NANOS, () -> finishLoad(number));
                      }
                    },
                    context.getLoop()));
  }

  boolean hasOldReleases() {
    return !entries.isEmpty() && entries.firstKey() < activeNumber;
  }

  /** Closes the releases below the active one, except its base and {@code usedNumbers}. */
  void unloadOldReleases(Set<Integer> usedNumbers) {
    for (int number : List.copyOf(entries.headMap(activeNumber).keySet())) {
      if (!usedNumbers.contains(number)
          && !retainedNumbers.contains(number)
          && number != getBaseNumber()) {
        requireNonNull(entries.remove(number)).scripts().close();
      }
    }
    retainedNumbers.clear();
    loadedNumbers = List.copyOf(entries.keySet());
  }

  private void addEntry(int number, LoadedRelease scripts) {
    Map<String, TypeBinding> types = new HashMap<>();
    for (TypeManifest type : scripts.getRelease().manifest().types()) {
      types.put(type.name(), new TypeBinding(scripts, type));
    }
    entries.put(number, new Entry(scripts, types));
    loadedNumbers = List.copyOf(entries.keySet());
  }

  private void finishLoad(int number) {
    pendingLoads.remove(number);
    loadRelease(activeNumber);
    clock.refresh();
    for (Activation activation : waitingActivations) {
      activation.markRunnable(clock.getNanoTime());
      scheduler.wakeNow(activation);
    }
    waitingActivations.clear();
    resumeRegistrations();
  }

  private void resumeRegistrations() {
    loadRelease(getBaseNumber());
    if (isLoaded(activeNumber) && isLoaded(getBaseNumber())) {
      waitingRegistrations.values().forEach(Runnable::run);
      waitingRegistrations.clear();
    }
  }
}
