package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ShardIndexes;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Completes the indexes that executors declare, by having an owner write the keys of each object
 * that lacks them. See {@link ShardIndexes}. A new leader lists the objects again, and skips those
 * with keys.
 */
final class IndexBuilder {
  private static final long CHECK_INTERVAL_MILLIS = 100;
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  /** A request is lost with its link, and has no effect while a migration waits. */
  private static final long REPEAT_INTERVAL_NANOS = 1_000_000_000;

  private static final int PAGE_SIZE = 512;

  /** Objects of one type whose keys are awaited. */
  private static final int WINDOW_SIZE = 2_048;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;
  private final ObjectQueues queues;
  private final Placement placement;
  private final Set<String> buildingTypes = new HashSet<>();
  private WorkerMessage.DeclareIndexes declared = new WorkerMessage.DeclareIndexes(0, Map.of());
  private boolean isChecking;

  IndexBuilder(
      LeaderTerm term,
      ShardState state,
      Proposer proposer,
      ObjectQueues queues,
      Placement placement) {
    this.term = term;
    this.state = state;
    this.proposer = proposer;
    this.queues = queues;
    this.placement = placement;
  }

  void acceptDeclaration(WorkerMessage.DeclareIndexes declaration) {
    if (declaration.release() > declared.release()) {
      declared = declaration;
      if (!isChecking && !declared.indexIdsByType().isEmpty()) {
        isChecking = true;
        term.scheduleRepeating(CHECK_INTERVAL_MILLIS, this::startBuilds);
      }
      startBuilds();
    }
  }

  private List<Long> getDeclaredIds(String type) {
    return declared.indexIdsByType().getOrDefault(type, List.of());
  }

  private void startBuilds() {
    // Each imported object would end the build.
    if (!state.importPhases.isEmpty() || declared.release() < state.getSettings().activeRelease()) {
      return;
    }
    Set<String> types = new TreeSet<>();
    declared
        .indexIdsByType()
        .forEach(
            (type, indexIds) -> {
              if (!indexIds.stream().allMatch(state.indexes::isComplete)) {
                types.add(type);
              }
            });
    for (ShardIndexes.Row row : state.indexes.toRows()) {
      if (!getDeclaredIds(row.type()).contains(row.indexId())) {
        types.add(row.type());
      }
    }
    for (String type : types) {
      if (buildingTypes.add(type)) {
        new Build(type).start();
      }
    }
  }

  /** An object that lacks keys. */
  private static final class Candidate {
    StoredObject object;
    long requestedEpoch;
    long requestNanos;

    Candidate(StoredObject object) {
      this.object = object;
    }
  }

  /** One pass over the objects of a type. */
  private final class Build {
    private final String type;
    private final List<Long> indexIds;
    private final List<Candidate> candidates = new ArrayList<>();
    private byte @Nullable [] nextId = {};
    private boolean isReading;
    private boolean isAborted;

    Build(String type) {
      this.type = type;
      indexIds = getDeclaredIds(type);
    }

    void start() {
      proposer.propose(
          new Command.BeginIndexBuild(type, indexIds),
          _ -> {
            if (indexIds.stream().allMatch(state.indexes::isComplete)) {
              buildingTypes.remove(type);
            } else {
              TypeListing.createListing(term, state.objects, type, this::poll);
            }
          });
    }

    private void poll(TypeListing listing) {
      if (!indexIds.equals(getDeclaredIds(type))) {
        isAborted = true;
        buildingTypes.remove(type);
        startBuilds();
        return;
      }
      requestKeys();
      if (nextId == null && candidates.isEmpty()) {
        proposer.propose(new Command.CompleteIndexBuild(indexIds), _ -> buildingTypes.remove(type));
      } else {
        readNextPage(listing);
        term.schedule(POLL_INTERVAL_NANOS, () -> term.runWithSpareCapacity(() -> poll(listing)));
      }
    }

    private void readNextPage(TypeListing listing) {
      byte[] fromId = nextId;
      if (fromId == null
          || isReading
          || candidates.size() + PAGE_SIZE > WINDOW_SIZE
          || placement.getUnownedCount() > PAGE_SIZE) {
        return;
      }
      isReading = true;
      record LoadedPage(ObjectKeys keys, byte @Nullable [] nextId) {}
      term.readInBackground(
          state.objects.getView(),
          view -> {
            TypeListing.Page page =
                listing.readPage(view, fromId, PAGE_SIZE, row -> !coversIndexes(row.indexKeys()));
            return new LoadedPage(
                state.objects.prepareLoads(ObjectKeys.of(page.objectIds())), page.nextId());
          },
          page -> {
            isReading = false;
            nextId = page.nextId();
            for (int index = 0; index < page.keys().size(); index++) {
              StoredObject object = state.objects.load(page.keys(), index);
              if (lacksKeys(object)) {
                candidates.add(new Candidate(object));
                placement.requestOwner(object.getHandle());
              }
              state.objects.evictIfUnused(object);
            }
            if (!isAborted && candidates.isEmpty()) {
              readNextPage(listing);
            }
          });
    }

    private void requestKeys() {
      Map<WorkerSession, List<WorkerMessage.Lease>> requests = new LinkedHashMap<>();
      candidates.removeIf(candidate -> !awaitKeys(candidate, requests));
      requests.forEach(
          (session, leases) ->
              session.send(new WorkerMessage.RefreshIndexKeys(declared.release(), leases)));
    }

    /** Returns false if the object no longer lacks keys. */
    private boolean awaitKeys(
        Candidate candidate, Map<WorkerSession, List<WorkerMessage.Lease>> requests) {
      if (candidate.object.isEvicted()) {
        candidate.object = state.objects.load(candidate.object.id);
      }
      StoredObject object = candidate.object;
      if (!lacksKeys(object)) {
        state.objects.evictIfUnused(object);
        return false;
      }
      WorkerSession session = queues.findSession(object);
      long nowNanos = term.loop.getNanoTime();
      if (session == null || !session.isAttached()) {
        placement.requestOwner(object.getHandle());
      } else if (candidate.requestedEpoch != object.getEpoch()
          || nowNanos - candidate.requestNanos >= REPEAT_INTERVAL_NANOS) {
        candidate.requestedEpoch = object.getEpoch();
        candidate.requestNanos = nowNanos;
        requests
            .computeIfAbsent(session, _ -> new ArrayList<>())
            .add(new WorkerMessage.Lease(object.id, object.getEpoch()));
      }
      return true;
    }

    private boolean lacksKeys(StoredObject object) {
      return object.hasAnyFlag(ObjectFlags.EXISTS)
          && !coversIndexes(state.objects.indexKeys.getKeys(object.getHandle()))
          && term.getRouting().isLocal(object.id);
    }

    private boolean coversIndexes(byte[] keys) {
      for (long indexId : indexIds) {
        if (!IndexKeys.coversIndex(keys, indexId)) {
          return false;
        }
      }
      return true;
    }
  }
}
