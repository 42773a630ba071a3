package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the executor for unowned objects. It is a policy; no promise depends on it.
 *
 * <p>An executor with few objects is often a cold JVM, which runs turns many times slower. So it is
 * preferred only up to a quota per round, and more objects than that, as from a failover or a
 * drain, are spread evenly.
 */
final class ExecutorSelector implements Successors {
  /** The number of executors with credit that one decision compares. */
  private static final int CANDIDATE_COUNT = 32;

  /** Objects that go to one executor together share a command and a request for logs. */
  private static final int MAX_GROUP_SIZE = 64;

  /** At two rounds a second, a new executor gets its share over 50 s. */
  private static final double QUOTA_PER_SHARE = 0.01;

  private static final int MIN_QUOTA = 50;
  private static final long HEAVY_LOG_BYTES = 256 << 10;
  private static final int HEAVY_INPUT_COUNT = 64;

  /** For this long, a new executor leaves objects for the others that may be starting with it. */
  private static final long START_UP_NANOS = 6_000_000_000L;

  private static final double START_UP_SHARE_FACTOR = 1.2;
  private static final int MIN_START_UP_LIMIT = 1_000;

  /** How long an executor counts as cold, and a missing one as expected to return. */
  private static final long RESTART_NANOS = 30_000_000_000L;

  private final LeaderTerm term;
  private final ShardState state;
  private final ObjectQueues queues;

  private final List<WorkerSession> sessions;
  private final Map<StoredObject, WorkerSession> reservations = new WeakHashMap<>();
  private int sessionCursor;
  private int quota = MIN_QUOTA;
  private long startUpLimit = MIN_START_UP_LIMIT;
  private int expectedExecutorCount;
  private long expectationEndNanos;

  ExecutorSelector(
      LeaderTerm term, ShardState state, ObjectQueues queues, AttachedSessions attached) {
    this.term = term;
    this.state = state;
    this.queues = queues;

    sessions = attached.listSessions();
    expectedExecutorCount = state.registrations.size();
    expectationEndNanos = term.loop.getNanoTime() + RESTART_NANOS;
  }

  /** Returns how many objects per round an executor may get more than its peers. */
  int getQuota() {
    return quota;
  }

  void startRound(List<WorkerSession> available, long unownedCount) {
    long now = term.loop.getNanoTime();
    if (available.size() >= expectedExecutorCount || now - expectationEndNanos >= 0) {
      expectedExecutorCount = available.size();
      expectationEndNanos = now + RESTART_NANOS;
    }
    long objectCount =
        unownedCount
            + state.registrations.values().stream()
                .mapToLong(registration -> registration.objects.size())
                .sum();
    double share = (double) objectCount / Math.max(1, expectedExecutorCount);
    quota = (int) Math.max(MIN_QUOTA, share * QUOTA_PER_SHARE);
    startUpLimit =
        expectedExecutorCount <= 1
            ? Long.MAX_VALUE
            : (long) Math.max(MIN_START_UP_LIMIT, share * START_UP_SHARE_FACTOR);
    for (WorkerSession session : sessions) {
      session.recentObjectCount = 0;
      session.recentHeavyCount = 0;
    }
  }

  /** Returns whether {@code object} is so large or busy that it should get an idle executor. */
  boolean needsIdleExecutor(StoredObject object) {

    return object.getLogLength() >= HEAVY_LOG_BYTES
        || queues.table.getSize(object.getHandle()) >= HEAVY_INPUT_COUNT;
  }

  @Override
  public @Nullable WorkerSession findSuccessor(StoredObject object) {
    WorkerSession reserved = reservations.get(object);
    if (reserved != null && isSuccessor(reserved, object)) {
      return reserved;
    }
    long nowNanos = term.loop.getNanoTime();
    WorkerSession cold = null;
    for (int offset = 0; offset < sessions.size(); offset++) {
      WorkerSession session =
          sessions.get(Math.floorMod(HashCommon.mix(object.getHandle()) + offset, sessions.size()));
      if (isSuccessor(session, object)) {
        if (!session.isNewerThan(nowNanos - RESTART_NANOS)) {
          return session;
        }
        cold = cold == null ? session : cold;
      }
    }
    return cold;
  }

  @Override
  public @Nullable WorkerSession reserveSuccessor(StoredObject object) {
    return reservations.compute(object, (_, _) -> findSuccessor(object));
  }

  private static boolean isSuccessor(WorkerSession session, StoredObject object) {
    return session.isAvailable()
        && !session.registration.workerName.equals(requireNonNull(object.getOwner()).workerName);
  }

  /** Begins a series of choices, for some of {@code waitingCount} objects. */
  Selection beginSelection(long waitingCount) {
    return new Selection(waitingCount, null);
  }

  /** As {@link #beginSelection(long)}, for objects that leave {@code source}. */
  Selection beginSelection(long waitingCount, WorkerSession source) {
    return new Selection(waitingCount, source);
  }

  /**
   * As {@link #beginSelection(long)}, for the objects of a failed executor. They all wait, and a
   * cold JVM would be the last to finish, so it gets none if most executors are warm.
   */
  Selection beginFailoverSelection(long waitingCount) {
    Selection selection = new Selection(waitingCount, null);
    int warmCount = 0;
    int coldCount = 0;
    for (WorkerSession session : sessions) {
      if (selection.canTakeObject(session)) {
        warmCount += selection.isCold(session) ? 0 : 1;
        coldCount += selection.isCold(session) ? 1 : 0;
      }
    }
    selection.skipsColdExecutors = warmCount > coldCount;
    return selection;
  }

  /** Valid during one task of the sequencer. */
  final class Selection {
    private final long nowNanos = term.loop.getNanoTime();
    private final int groupSize;
    private final boolean isBulk;
    private final @Nullable WorkerSession source;
    private boolean skipsColdExecutors;
    private @Nullable WorkerSession groupSession;
    private int remainingCount;

    private Selection(long waitingCount, @Nullable WorkerSession source) {
      this.source = source;
      groupSize = Math.clamp(waitingCount / (2L * sessions.size() + 1), 1, MAX_GROUP_SIZE);
      isBulk = waitingCount >= MIN_START_UP_LIMIT;
    }

    /**
     * Chooses an executor that has credit for {@code object}. Returns null if none can take it now.
     */
    @Nullable WorkerSession selectSession(StoredObject object) {
      return selectSession(needsIdleExecutor(object));
    }

    /** As {@link #selectSession(StoredObject)}, to even out the numbers of objects of any size. */
    @Nullable WorkerSession selectByCount() {
      return selectSession(/* needsIdleExecutor= */ false);
    }

    private @Nullable WorkerSession selectSession(boolean needsIdleExecutor) {
      WorkerSession session = needsIdleExecutor ? findBestSession(true) : continueGroup();
      if (session != null) {

        session.recentObjectCount++;
        session.recentHeavyCount += needsIdleExecutor ? 1 : 0;
      }
      return session;
    }

    private @Nullable WorkerSession continueGroup() {
      if (groupSession == null || --remainingCount == 0 || !canTakeObject(groupSession)) {
        groupSession = findBestSession(false);
        remainingCount = groupSize;
      }
      return groupSession;
    }

    private @Nullable WorkerSession findBestSession(boolean needsIdleExecutor) {
      WorkerSession best = null;
      long bestCost = Long.MAX_VALUE;
      int candidateCount = 0;
      for (int visited = 0;
          visited < sessions.size() && candidateCount < CANDIDATE_COUNT;
          visited++) {
        sessionCursor = (sessionCursor + 1) % sessions.size();
        WorkerSession session = sessions.get((sessionCursor + term.shardId) % sessions.size());
        if (canTakeObject(session)) {
          candidateCount++;
          long cost = computeCost(session, needsIdleExecutor);
          if (cost < bestCost) {
            best = session;
            bestCost = cost;
          }
        }
      }
      return best;
    }

    /** The upper half of the result is the first criterion, and the lower half the second. */
    private long computeCost(WorkerSession session, boolean needsIdleExecutor) {
      if (needsIdleExecutor) {
        long rank = session.recentHeavyCount + (isCold(session) ? 1L : 0L);
        return (rank << Integer.SIZE) + session.loadPermille;
      }
      long excessCount = Math.max(0, session.recentObjectCount + 1 - quota);
      return (excessCount << Integer.SIZE) + session.getObjectCount();
    }

    private boolean isCold(WorkerSession session) {
      return session.isNewerThan(nowNanos - RESTART_NANOS);
    }

    private boolean canTakeObject(WorkerSession session) {
      return session.isAvailable()
          && !session.equals(source)
          && !(skipsColdExecutors && isCold(session))
          && !session.isBusy
          && session.hasCredit()
          && (!isBulk
              || session.getObjectCount() < startUpLimit
              || !session.isNewerThan(nowNanos - START_UP_NANOS));
    }
  }
}
