package dev.leasehold.store.shard.leader;

import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds an owner for each unowned object shortly before its earliest timer is due. Only timers
 * within a short horizon are held in memory.
 */
final class TimerScanner {
  private static final long SCAN_INTERVAL_MILLIS = 2_000;
  private static final long HORIZON_MILLIS = 5_000;
  private static final long CHECK_INTERVAL_MILLIS = 100;
  private static final int MAX_TIMERS_PER_SCAN = 300_000;

  private static final int MAX_TIMERS_PER_STEP = 256;

  private final LeaderTerm term;
  private final ShardState state;
  private final ReplicatedLog log;
  private final Placement placement;
  private final TreeSet<DueTimer> timers =
      new TreeSet<>(
          Comparator.comparingLong(DueTimer::timeMillis).thenComparing(DueTimer::objectId));

  /** The rest of the latest scan of storage, earliest first. */
  private ArrayDeque<DueTimer> storedTimers = new ArrayDeque<>();

  /**
   * The time at the latest check. A slow local clock must not delay timers; a fast one only
   * activates objects early.
   */
  private long nowMillis;

  // A scan under an earlier map must not replace the result of a later one.
  private long lastScanNumber;
  private long storedScanNumber;

  private record DueTimer(long timeMillis, String objectId) {}

  TimerScanner(LeaderTerm term, ShardState state, ReplicatedLog log, Placement placement) {
    this.term = term;
    this.state = state;
    this.log = log;
    this.placement = placement;
    activateDueObjects();
    scanTimers();
    term.scheduleRepeating(SCAN_INTERVAL_MILLIS, this::scanTimers);
  }

  void addUnowned(StoredObject object) {
    if (object.getWakeTimeMillis() != 0
        && object.getWakeTimeMillis() < nowMillis + HORIZON_MILLIS
        && term.getRouting().isLocal(object.id)) {
      timers.add(new DueTimer(object.getWakeTimeMillis(), object.id));
    }
  }

  /** Call this also when the shard may grant further objects. */
  void scanTimers() {
    ShardRouting routing = term.getRouting();
    long scanNumber = ++lastScanNumber;
    state.objects.getUnownedWithTimers().forEach(this::addUnowned);
    byte[] endKey =
        StorageKeys.encodeTimedKey(
            StorageKeys.TIMER, nowMillis + HORIZON_MILLIS, StorageKeys.EMPTY);
    term.readInBackground(
        state.objects.getView(),
        view -> {
          ArrayDeque<DueTimer> found = new ArrayDeque<>();
          view.scan(
              StorageKeys.getFirstKey(StorageKeys.TIMER),
              endKey,
              (key, _) -> {
                String objectId = StorageKeys.decodeTimedKeyId(key);
                if (routing.isLocal(objectId)) {
                  found.add(new DueTimer(StorageKeys.decodeTimedKeyTime(key), objectId));
                }
                return found.size() < MAX_TIMERS_PER_SCAN;
              });
          return found;
        },
        found -> {
          if (scanNumber > storedScanNumber) {
            storedScanNumber = scanNumber;
            storedTimers = found;
          }
        });
  }

  private void activateDueObjects() {
    nowMillis = Math.max(term.loop.getTimeMillis(), log.getMajorityTimeMillis());
    List<DueTimer> due =
        Stream.generate(() -> takeDueTimer(nowMillis + CHECK_INTERVAL_MILLIS))
            .takeWhile(Objects::nonNull)
            .limit(MAX_TIMERS_PER_STEP)
            .toList();
    if (due.isEmpty()) {
      term.schedule(TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS), this::activateDueObjects);
    } else {
      term.runInBackground(
          () ->
              state.objects.prepareLoads(
                  ObjectKeys.of(due.stream().map(DueTimer::objectId).toList())),
          keys -> requestOwners(due, keys));
    }
  }

  private void requestOwners(List<DueTimer> due, ObjectKeys keys) {
    for (int index = 0; index < due.size(); index++) {
      StoredObject object = state.objects.load(keys, index);
      if (object.getWakeTimeMillis() == due.get(index).timeMillis()) {
        placement.requestOwner(object.getHandle());
      }
      state.objects.evictIfUnused(object);
    }
    activateDueObjects();
  }

  private @Nullable DueTimer takeDueTimer(long dueMillis) {
    if (!timers.isEmpty() && timers.getFirst().timeMillis() <= dueMillis) {
      return timers.removeFirst();
    }
    return !storedTimers.isEmpty() && storedTimers.getFirst().timeMillis() <= dueMillis
        ? storedTimers.removeFirst()
        : null;
  }
}
