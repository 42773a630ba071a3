package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.planner.PlacementPlan;
import dev.leasehold.store.planner.PlacementPlanner;
import dev.leasehold.store.planner.SuccessorTable;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Looks up in the latest {@link PlacementPlan} where an object goes that has no owner, or whose
 * owner fails. Unowned objects fill the emptiest executors up to the plan's quota, and beyond it
 * are spread by weight, because an empty executor is often a cold JVM.
 */
final class Destinations implements Successors {
  /** The number of executors with credit that one choice compares. */
  private static final int CANDIDATE_COUNT = 32;

  /** Objects that go to one executor together share a command and a request for logs. */
  private static final int MAX_BATCH_SIZE = 64;

  /** A batch may always add this fraction to an executor's objects, which keeps them even. */
  private static final int BATCH_SHARE_DIVISOR = 256;

  private static final long HEAVY_LOG_BYTES = 256 << 10;
  private static final int HEAVY_INPUT_COUNT = 64;

  /** The load that is assumed for a heavy object of which no executor has reported. */
  private static final double HEAVY_LOAD = 0.3;

  /** An executor without room still ranks above one that has given the object back. */
  private static final double FULL_PENALTY = 0.5;

  /**
   * For this long, a new executor leaves idle objects for the others that may be starting with it.
   */
  private static final long START_UP_NANOS = 6_000_000_000L;

  private static final double MAX_STARTING_SHARE = 0.8;

  private static final double MAX_SHARE_FACTOR = 1.2;
  private static final int MIN_SHARE_LIMIT = 1_000;

  /** How long a missing executor is expected to return, and a group to have unowned members. */
  private static final long RESTART_NANOS = 30_000_000_000L;

  /** An executor that is no longer planned keeps its successors for this long. */
  private static final long SUCCESSOR_RETENTION_NANOS = 20_000_000_000L;

  /** A plan with the sessions that its indexes name. */
  private record Round(PlacementPlan plan, List<WorkerSession> sessions, long startNanos)
      implements IntPredicate {
    @Override
    public boolean test(int index) {
      return sessions.get(index).isAvailable();
    }
  }

  private record Reservation(StoredObject object, WorkerSession session) {}

  /** The successors of one owner. They do not change during its failover or drain. */
  private static final class Succession {
    /** By {@link #getSuccessionKey}. */
    final Int2ObjectOpenHashMap<Reservation> reservations = new Int2ObjectOpenHashMap<>();

    Round round;
    @Nullable String zone;

    /** Whether the owner registered with an earlier leader, and no plan has contained it since. */
    boolean isFromEarlierTerm;

    Succession(Round round) {
      this.round = round;
    }
  }

  private final LeaderTerm term;
  private final ShardState state;
  private final ObjectQueues queues;
  private final List<WorkerSession> sessions;
  private final Map<Registration, Succession> successions = new LinkedHashMap<>();

  // By group key, where unowned members went in this and the previous period of RESTART_NANOS.
  private Int2ObjectOpenHashMap<WorkerSession> groupSessions = new Int2ObjectOpenHashMap<>();
  private Int2ObjectOpenHashMap<WorkerSession> olderGroupSessions = new Int2ObjectOpenHashMap<>();

  /**
   * By {@link #getReleaseKey}, how often an executor gave a heavy object back in this period, as it
   * does if it has no room.
   */
  private final Long2IntOpenHashMap releaseCounts = new Long2IntOpenHashMap();

  private long groupPeriodEndNanos;
  private Round round;
  private int sessionCursor;

  /** False while too few executors are past their first seconds to take the objects of the rest. */
  private boolean limitsInflow;

  private long shareLimit = MIN_SHARE_LIMIT;
  private int expectedExecutorCount;
  private long expectationEndNanos;

  Destinations(LeaderTerm term, ShardState state, ObjectQueues queues, AttachedSessions attached) {
    this.term = term;
    this.state = state;
    this.queues = queues;
    sessions = attached.listSessions();
    long nowNanos = term.loop.getNanoTime();
    round =
        new Round(PlacementPlanner.createPlan(term.shardId, List.of(), 0, 0), List.of(), nowNanos);
    expectedExecutorCount = state.registrations.size();
    state.registrations.values().forEach(owner -> getSuccession(owner).isFromEarlierTerm = true);
    expectationEndNanos = nowNanos + RESTART_NANOS;
    groupPeriodEndNanos = nowNanos + RESTART_NANOS;
  }

  /** Begins to use {@code plan}, whose executors are {@code planned}, for {@code objectCount}. */
  void applyPlan(PlacementPlan plan, List<WorkerSession> planned, long objectCount) {
    long nowNanos = term.loop.getNanoTime();
    round = new Round(plan, planned, nowNanos);
    for (WorkerSession session : sessions) {
      session.recentObjectCount = 0;
      session.recentHeavyCount = 0;
      session.reservedCount = 0;
    }
    successions.keySet().removeIf(owner -> !state.registrations.containsKey(owner.id));
    for (int index = 0; index < planned.size(); index++) {
      WorkerSession session = planned.get(index);
      session.allowance = plan.allowances().get(index);
      Succession succession = getSuccession(session.registration);
      succession.round = round;
      succession.zone = session.zone;
      succession.isFromEarlierTerm = false;
    }
    successions.forEach(this::updateSuccession);
    updateShareLimit(planned.size(), objectCount);
    long startingCount =
        planned.stream().filter(session -> session.getInflowLimit(nowNanos) < plan.quota()).count();
    limitsInflow = startingCount < MAX_STARTING_SHARE * planned.size();
    if (nowNanos - groupPeriodEndNanos >= 0) {
      groupPeriodEndNanos = nowNanos + RESTART_NANOS;
      releaseCounts.clear();
      olderGroupSessions = groupSessions;
      groupSessions = new Int2ObjectOpenHashMap<>();
    }
  }

  /** Returns how many objects {@code session} should get in this round of planning, at most. */
  int getInflowLimit(WorkerSession session) {
    return limitsInflow ? session.getInflowLimit(term.loop.getNanoTime()) : Integer.MAX_VALUE;
  }

  private void updateSuccession(Registration owner, Succession succession) {
    if (round.startNanos() - succession.round.startNanos() > SUCCESSOR_RETENTION_NANOS) {
      succession.round = round;
    }
    if (!succession.reservations.isEmpty()) {
      succession
          .reservations
          .values()
          .removeIf(reservation -> !owner.equals(reservation.object().getOwner()));
      succession
          .reservations
          .values()
          .forEach(reservation -> reservation.session().reservedCount++);
    }
  }

  private void updateShareLimit(int executorCount, long objectCount) {
    if (executorCount >= expectedExecutorCount || round.startNanos() - expectationEndNanos >= 0) {
      expectedExecutorCount = executorCount;
      expectationEndNanos = round.startNanos() + RESTART_NANOS;
    }
    shareLimit =
        expectedExecutorCount <= 1
            ? Long.MAX_VALUE
            : (long)
                Math.max(MIN_SHARE_LIMIT, MAX_SHARE_FACTOR * objectCount / expectedExecutorCount);
  }

  @Override
  public boolean needsIdleExecutor(StoredObject object) {
    return object.getLogLength() >= HEAVY_LOG_BYTES
        || queues.table.getSize(object.getHandle()) >= HEAVY_INPUT_COUNT;
  }

  @Override
  public @Nullable WorkerSession findSuccessor(StoredObject object) {
    Registration owner = requireNonNull(object.getOwner());
    Succession succession = getSuccession(owner);
    int key = getSuccessionKey(object);
    Reservation reservation = succession.reservations.get(key);
    if (reservation != null && reservation.session().isAvailable()) {
      return reservation.session();
    }
    Round planned = succession.round;
    int index = planned.plan().successors().findSuccessor(key, owner.workerName, planned);
    WorkerSession session =
        index == SuccessorTable.NO_EXECUTOR
            ? findUnplanned(key, owner)
            : planned.sessions().get(index);
    // After a restart of everything, a failover would give all objects to the first workers, and
    // calls would wait for all their loads. Placement limits both.
    return session != null && session.isNewRegistration() && succession.isFromEarlierTerm
        ? null
        : session;
  }

  @Override
  public @Nullable WorkerSession reserveSuccessor(StoredObject object) {
    Registration owner = requireNonNull(object.getOwner());
    Succession succession = getSuccession(owner);
    int key = getSuccessionKey(object);
    Reservation reservation = succession.reservations.get(key);
    if (reservation != null && reservation.session().isAvailable()) {
      return reservation.session();
    }
    int index =
        round
            .plan()
            .successors()
            .findIdleSuccessor(
                owner.workerName,
                succession.zone,
                round,
                candidate -> HEAVY_LOAD * round.sessions().get(candidate).reservedCount);
    WorkerSession session =
        index == SuccessorTable.NO_EXECUTOR
            ? findUnplanned(key, owner)
            : round.sessions().get(index);
    if (session != null) {
      session.reservedCount++;
      succession.reservations.put(key, new Reservation(object, session));
    }
    return session;
  }

  /** Returns a number that all objects of a group share, and most likely no other object. */
  static int getSuccessionKey(StoredObject object) {
    int groupKey = object.getGroupKey();
    return groupKey != 0 ? groupKey : object.getHandle();
  }

  /** Records that the lease of {@code session} on {@code object} has ended. */
  void recordRelease(StoredObject object, WorkerSession session) {
    if (needsIdleExecutor(object)) {
      releaseCounts.addTo(getReleaseKey(object, session), 1);
    }
  }

  private static long getReleaseKey(StoredObject object, WorkerSession session) {
    return ((long) object.getHandle() << Integer.SIZE) + session.number;
  }

  private int countReleases(StoredObject object, WorkerSession session) {
    return releaseCounts.get(getReleaseKey(object, session));
  }

  private Succession getSuccession(Registration owner) {
    return successions.computeIfAbsent(owner, _ -> new Succession(round));
  }

  /** Finds an executor that has attached since the plan was made. */
  private @Nullable WorkerSession findUnplanned(int key, Registration owner) {
    for (int offset = 0; offset < sessions.size(); offset++) {
      WorkerSession session = sessions.get(Math.floorMod((long) key + offset, sessions.size()));
      if (session.isAvailable() && !session.registration.workerName.equals(owner.workerName)) {
        return session;
      }
    }
    return null;
  }

  /** Begins a series of choices, for some of {@code waitingCount} objects. */
  Selection beginSelection(long waitingCount) {
    return new Selection(waitingCount, /* isForIdleObjects= */ false);
  }

  /** As {@link #beginSelection}, for unowned objects without a waiting input. */
  Selection beginIdleSelection(long waitingCount) {
    return new Selection(waitingCount, /* isForIdleObjects= */ true);
  }

  /** Valid during one task of the sequencer. */
  final class Selection {
    private final long nowNanos = term.loop.getNanoTime();
    private final int batchSize;
    private final boolean isBulk;
    private final boolean isForIdleObjects;
    private @Nullable WorkerSession batchSession;
    private int remainingCount;

    private Selection(long waitingCount, boolean isForIdleObjects) {
      this.isForIdleObjects = isForIdleObjects;
      batchSize = Math.clamp(waitingCount / (2L * sessions.size() + 1), 1, MAX_BATCH_SIZE);
      isBulk = isForIdleObjects && waitingCount >= MIN_SHARE_LIMIT;
    }

    /** Chooses the executor of {@code object}. Returns null if none can take it now. */
    @Nullable WorkerSession selectSession(StoredObject object) {
      int groupKey = object.getGroupKey();
      boolean isHeavy = needsIdleExecutor(object);
      WorkerSession session = groupKey == 0 ? null : findGroupSession(groupKey);
      if (isHeavy && (session == null || countReleases(object, session) > 0)) {
        session =
            findBestSession(candidate -> countReleases(object, candidate) + rankByLoad(candidate));
      } else if (session == null) {
        session = continueBatch();
      }
      if (session != null) {
        remainingCount--;
        session.recentObjectCount++;
        session.recentHeavyCount += isHeavy ? 1 : 0;
        if (groupKey != 0) {
          groupSessions.put(groupKey, session);
        }
      }
      return session;
    }

    private @Nullable WorkerSession findGroupSession(int groupKey) {
      WorkerSession session =
          groupSessions.getOrDefault(groupKey, olderGroupSessions.get(groupKey));
      return session != null
              && session.isAvailable()
              && session.allowance.weight() > 0
              && session.hasCreditForGroup()
              && session.getObjectCount() < shareLimit
          ? session
          : null;
    }

    private @Nullable WorkerSession continueBatch() {
      if (batchSession == null || remainingCount <= 0 || !canTakeObject(batchSession)) {
        batchSession = findBestSession(this::rankByCount);
        long objectCount = batchSession == null ? 0 : batchSession.getObjectCount();
        remainingCount = Math.clamp(objectCount / BATCH_SHARE_DIVISOR, batchSize, MAX_BATCH_SIZE);
        int roomCount = batchSession == null ? 0 : countInflowRoom(batchSession);
        remainingCount = roomCount > 0 ? Math.min(remainingCount, roomCount) : remainingCount;
      }
      return batchSession;
    }

    /** Counts an object against the inflow limit of {@code session}, if it has room for one. */
    boolean tryAddInflow(WorkerSession session) {
      if (countInflowRoom(session) <= 0) {
        return false;
      }
      session.recentObjectCount += getInflowLimit(session) < round.plan().quota() ? 1 : 0;
      return true;
    }

    private int countInflowRoom(WorkerSession session) {
      return getInflowLimit(session) - session.recentObjectCount;
    }

    private @Nullable WorkerSession findBestSession(ToDoubleFunction<WorkerSession> getRank) {
      WorkerSession best = null;
      double bestRank = Double.MAX_VALUE;
      int candidateCount = 0;
      for (int visited = 0;
          visited < sessions.size() && candidateCount < CANDIDATE_COUNT;
          visited++) {
        sessionCursor = (sessionCursor + 1) % sessions.size();
        WorkerSession session = sessions.get((sessionCursor + term.shardId) % sessions.size());
        if (canTakeObject(session)) {
          double rank = getRank.applyAsDouble(session);
          candidateCount += rank < Double.MAX_VALUE ? 1 : 0;
          if (rank < bestRank) {
            best = session;
            bestRank = rank;
          }
        }
      }
      return best;
    }

    private double rankByLoad(WorkerSession session) {
      return session.recentHeavyCount
          + (session.allowance.weight() == 0 ? FULL_PENALTY : 0)
          + (session.isCold(nowNanos) ? 1 : 0)
          + Math.max(session.allowance.load(), session.getMemoryUsage());
    }

    /** The objects beyond the quota are the first criterion, and all objects the second. */
    private double rankByCount(WorkerSession session) {
      double weight = session.allowance.weight();
      if (weight == 0) {
        return Double.MAX_VALUE;
      }
      int quota = Math.min(round.plan().quota(), getInflowLimit(session));
      double excessCount =
          Math.max(0, (session.recentObjectCount + 1) / weight - quota)
              * round.plan().quota()
              / quota;
      return Math.floor(excessCount) * Integer.MAX_VALUE + (session.getObjectCount() + 1) / weight;
    }

    private boolean canTakeObject(WorkerSession session) {
      return session.isAvailable()
          && (isForIdleObjects ? session.hasCreditForIdleObject(nowNanos) : session.hasCredit())
          && (!isBulk
              || session.getObjectCount() < shareLimit
              || !session.isNewerThan(nowNanos - START_UP_NANOS));
    }
  }
}
