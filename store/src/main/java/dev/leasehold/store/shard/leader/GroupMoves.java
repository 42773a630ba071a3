package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Turns the planner's numbers into handoffs of whole groups. It finds a group by a scan of its
 * executor's objects, so that the leader keeps no index of them.
 */
final class GroupMoves {
  /** The sequencer scans this many objects, for about 0.1 ms, per step. */
  private static final int OBJECTS_PER_STEP = 1_024;

  /** A scan keeps this multiple of the objects to move, since not every group will fit. */
  private static final int SAMPLE_FACTOR = 3;

  private static final int MIN_SAMPLE_COUNT = 256;

  private final LeaderTerm term;
  private final Handoffs handoffs;
  private final CostlyObjects costly;
  private int scanCount;
  private int openScanCount;
  private long moveCount;

  GroupMoves(LeaderTerm term, Handoffs handoffs, CostlyObjects costly) {
    this.term = term;
    this.handoffs = handoffs;
    this.costly = costly;
  }

  long getMoveCount() {
    return moveCount;
  }

  /** Returns whether some requested moves have not begun, so that no count includes them. */
  boolean isScanning() {
    return openScanCount > 0;
  }

  /**
   * Moves the costly {@code object} at once, and then its group if that has at most {@code
   * maxCount} others.
   */
  void moveWithGroup(
      StoredObject object, WorkerSession source, WorkerSession destination, int maxCount) {
    handoffs.beginMove(object, source, destination, Handoffs.Reason.OPTIMIZATION);
    moveCount++;
    costly.recordMove(object, destination);
    int groupKey = object.getGroupKey();
    if (groupKey != 0) {
      scanGroups(
          source,
          key -> key == groupKey,
          groups ->
              groups.stream()
                  .filter(group -> group.size() <= maxCount)
                  .forEach(group -> moveObjects(group, source, destination)));
    }
  }

  /**
   * Moves about the given numbers of ordinary objects from {@code source} to the keys of {@code
   * counts}.
   */
  void transferObjects(WorkerSession source, Map<WorkerSession, Integer> counts) {
    int totalCount = counts.values().stream().mapToInt(Integer::intValue).sum();
    double sampleShare =
        Math.max(MIN_SAMPLE_COUNT, SAMPLE_FACTOR * totalCount)
            / Math.max(1.0, source.registration.objects.size());
    // Each scan takes another sample, so a group that cannot move blocks no other.
    int salt = HashCommon.murmurHash3(++scanCount);
    scanGroups(
        source,
        key -> Integer.toUnsignedLong(HashCommon.murmurHash3(key ^ salt)) * 0x1p-32 < sampleShare,
        groups ->
            counts.forEach((destination, count) -> moveGroups(groups, source, destination, count)));
  }

  /** Removes what it moves from {@code groups}. */
  private void moveGroups(
      List<List<StoredObject>> groups, WorkerSession source, WorkerSession destination, int count) {
    int remainingCount = count;
    List<StoredObject> largest = List.of();
    for (List<StoredObject> group : groups) {
      if (remainingCount <= 0 || !destination.hasCredit()) {
        return;
      }
      if (group.size() > remainingCount) {
        largest = group.size() > largest.size() ? group : largest;
      } else if (group.stream().allMatch(object -> isMovable(object, source))) {
        remainingCount -= group.size();
        moveObjects(group, source, destination);
        group.clear();
      }
    }
    // Smaller groups come with another sample. One with much of the executor's objects is split.
    if (remainingCount == count && largest.size() > count && destination.hasCredit()) {
      boolean isSplit =
          largest.size() > Math.max(2 * count, source.registration.objects.size() / 10);
      List<StoredObject> part =
          largest.subList(isSplit ? largest.size() - count : 0, largest.size());
      if (isSplit || largest.size() < 2 * count) {
        moveObjects(part, source, destination);
        part.clear();
      }
    }
  }

  private boolean isMovable(StoredObject object, WorkerSession source) {
    return source.registration.equals(object.getOwner()) && handoffs.mayMove(object);
  }

  private void moveObjects(
      List<StoredObject> objects, WorkerSession source, WorkerSession destination) {
    for (StoredObject object : objects) {
      if (source.isAttached() && destination.isAvailable() && isMovable(object, source)) {
        handoffs.beginMove(object, source, destination, Handoffs.Reason.OPTIMIZATION);
        moveCount++;
      }
    }
  }

  /** Collects the ordinary objects of {@code source} whose succession keys pass {@code filter}. */
  private void scanGroups(
      WorkerSession source, IntPredicate filter, Consumer<List<List<StoredObject>>> callback) {
    // Releases reorder the registration's list.
    StoredObject[] objects = source.registration.objects.toArray(StoredObject[]::new);
    Int2ObjectLinkedOpenHashMap<List<StoredObject>> groups = new Int2ObjectLinkedOpenHashMap<>();
    int[] cursor = {0};
    openScanCount++;
    term.runSteps(
        () -> {
          for (int end = Math.min(objects.length, cursor[0] + OBJECTS_PER_STEP);
              cursor[0] < end; ) {
            StoredObject object = objects[cursor[0]++];
            if (source.registration.equals(object.getOwner())) {
              int key = Destinations.getSuccessionKey(object);
              if (filter.test(key) && !handoffs.isMoving(object) && !costly.isCostly(object)) {
                groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(object);
              }
            }
          }
          if (cursor[0] < objects.length) {
            return true;
          }
          openScanCount--;
          callback.accept(List.copyOf(groups.values()));
          return false;
        });
  }
}
