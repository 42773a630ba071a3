package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.planner.Backoff;
import dev.leasehold.store.planner.CostTracker;
import dev.leasehold.store.planner.ExecutorState.CostlyObject;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tracks the objects that executors report as hot or large, across their moves. */
final class CostlyObjects {
  /** The reports of the new owner need this long to replace those of the old one. */
  private static final long MIN_REST_NANOS = 4_000_000_000L;

  /** Leaders of different shards that have made the same move then do not repeat it together. */
  private static final long REST_NANOS_PER_SHARD = 700_000_000L;

  private static final int DISTINCT_REST_COUNT = 4;

  private final class Entry {
    final CostTracker cost = new CostTracker();
    final Backoff rest =
        new Backoff(MIN_REST_NANOS + term.shardId % DISTINCT_REST_COUNT * REST_NANOS_PER_SHARD);

    /** The owner, or the destination of a planned move. */
    WorkerSession session;

    Entry(WorkerSession session) {
      this.session = session;
    }
  }

  private final LeaderTerm term;
  private final ObjectTable objects;
  private final ObjectQueues queues;
  private final Handoffs handoffs;
  private final Map<StoredObject, Entry> entries = new LinkedHashMap<>();

  /** The entries that each session's next report must update. */
  private final Map<WorkerSession, Set<Entry>> expectedEntries = new HashMap<>();

  CostlyObjects(LeaderTerm term, ObjectTable objects, ObjectQueues queues, Handoffs handoffs) {
    this.term = term;
    this.objects = objects;
    this.queues = queues;
    this.handoffs = handoffs;
  }

  /** Returns the part of the load of {@code session} that costly objects have caused. */
  double acceptReport(WorkerSession session, List<WorkerMessage.ObjectCost> costs) {
    Set<Entry> unreported = new HashSet<>(expectedEntries.getOrDefault(session, Set.of()));
    double costlyLoad = 0;
    for (WorkerMessage.ObjectCost cost : costs) {
      StoredObject object = objects.getCached(cost.objectId());
      if (object != null) {
        Entry entry = entries.computeIfAbsent(object, _ -> new Entry(session));
        double load = cost.loadPermille() / 1000.0;
        unreported.remove(entry);
        if (entry.session.equals(session)) {
          entry.cost.addReport(load, cost.heapBytes());
        }
        costlyLoad += entry.cost.getLoad() > 0 ? load : 0;
      }
    }
    for (Entry entry : unreported) {
      if (entry.session.equals(session)) {
        entry.cost.addReport(0, 0);
      }
    }
    return costlyLoad;
  }

  boolean isCostly(StoredObject object) {
    Entry entry = entries.get(object);
    return entry != null && entry.cost.isCostly();
  }

  /** Returns the load of {@code object}, or 0 unless it is hot. */
  double getLoad(StoredObject object) {
    Entry entry = entries.get(object);
    return entry == null ? 0 : entry.cost.getLoad();
  }

  /** Lists the objects with at least {@code minLoad} that stay with their owner. */
  List<StoredObject> listOwnedAbove(double minLoad) {
    return entries.keySet().stream()
        .filter(
            object ->
                getLoad(object) >= minLoad
                    && !object.isEvicted()
                    && object.getOwner() != null
                    && !handoffs.isMoving(object))
        .toList();
  }

  /** Counts {@code object} for {@code destination} from now on, and lets it rest there. */
  void recordMove(StoredObject object, WorkerSession destination) {
    Entry entry = entries.get(object);
    if (entry != null) {
      entry.session = destination;
      entry.rest.beginPeriod(term.loop.getNanoTime());
    }
  }

  /** Forgets the objects that are no longer of interest, and lists the costly ones. */
  Map<WorkerSession, List<CostlyObject>> listBySession() {
    entries
        .entrySet()
        .removeIf(entry -> entry.getValue().cost.isNegligible() || isInactive(entry.getKey()));
    expectedEntries.clear();
    long nowNanos = term.loop.getNanoTime();
    Map<WorkerSession, List<CostlyObject>> costly = new HashMap<>();
    entries.forEach(
        (object, entry) -> {
          WorkerSession owner = handoffs.isMoving(object) ? null : queues.findSession(object);
          if (owner != null) {
            entry.session = owner;
            expectedEntries.computeIfAbsent(owner, _ -> new HashSet<>()).add(entry);
          }
          if (entry.cost.isCostly()) {
            boolean isMovable =
                owner != null && !entry.rest.isWaiting(nowNanos) && handoffs.mayMove(object);
            costly
                .computeIfAbsent(entry.session, _ -> new ArrayList<>())
                .add(
                    new CostlyObject(
                        object.id, entry.cost.getLoad(), entry.cost.getHeapBytes(), isMovable));
          }
        });
    return costly;
  }

  private boolean isInactive(StoredObject object) {
    return object.isEvicted()
        || (object.getOwner() == null
            && queues.table.getPlacementState(object.getHandle()) == PlacementState.NONE);
  }
}
