package dev.leasehold.script.graal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records which parts of a step changed the state or had effects. A <b>segment</b> begins with each
 * promise job, and at the entry and exit of an earlier step's {@link Cleanup}. Its parent is the
 * segment that enqueued the job, or that precedes it in the job.
 */
public final class StepTrace {
  static final class Segment {
    private final @Nullable Segment parent;

    /** A hash of the path from the root, so it does not depend on other branches. */
    final long id;

    private int childCount;
    boolean isCleanup;
    boolean isUnwinding;

    /** The innermost cleanup that was running at its start, or null. */
    @Nullable Cleanup cleanup;

    /** Whether all its changes are those of cleanups that an error has passed through. */
    private boolean hasOnlyPassedChanges;

    /** How many cleanups of earlier steps were entered on the path from the root. */
    int cleanupDepth;

    private Segment(@Nullable Segment parent) {
      this.parent = parent;
      id = parent == null ? 0 : (parent.id + ++parent.childCount) * 0x9E3779B97F4A7C15L;
      cleanupDepth = parent == null ? 0 : parent.cleanupDepth;
      isUnwinding = parent != null && parent.isUnwinding;
    }
  }

  /** The step that is traced. */
  public interface Observer {
    /** Returns 0 at first, and another value after each state change or effect. */
    long getChangeStamp();

    /** {@code isLateCleanup} if the segment is in a cleanup that follows a change or unwinds. */
    default void onSegment(boolean isLateCleanup) {}

    /** Like {@link #getChangeStamp}, but has no influence on a replay. */
    default long peekChangeStamp() {
      return 0;
    }

    /** Precedes a {@code try} block whose cleanup contains an {@code await}. */
    default void onNumberedTry() {}

    /** {@code cleanup} is the innermost one that the code from now on belongs to, or null. */
    default void onRunningCleanup(@Nullable Cleanup cleanup) {}

    /** Identifies the next random value of the step. */
    default long getRandomPosition() {
      return 0;
    }

    /** Advances to {@code position}, a result of {@link #getRandomPosition} in an earlier run. */
    default void skipRandomValues(long position) {}
  }

  final Observer observer;
  private long changeStamp;

  /** What cleanups that an error has passed through have added to the current segment's stamp. */
  long passedStamp;

  Segment current = new Segment(null);
  private final ArrayDeque<Segment> queuedJobs = new ArrayDeque<>(2);
  private final List<Segment> changedSegments = new ArrayList<>(0);

  /** This many of {@link #changedSegments}, from the first, are known to be cleanups. */
  private int cleanupChangeCount;

  private @Nullable IdentityHashMap<Object, Segment> segmentsByRejection;

  public StepTrace(Observer observer) {
    this.observer = observer;
  }

  public long getSegmentId() {
    return current.id;
  }

  /** Returns whether an ended segment outside cleanups has made a change. */
  boolean hasOrdinaryChange() {
    while (cleanupChangeCount < changedSegments.size()
        && changedSegments.get(cleanupChangeCount).isCleanup) {
      cleanupChangeCount++;
    }
    return cleanupChangeCount < changedSegments.size();
  }

  /** {@code queuedJobCount} excludes the job that begins. */
  void beginJob(int queuedJobCount) {
    endSegment(queuedJobCount + 1);
    current = queuedJobs.removeFirst();
  }

  void splitJob(int queuedJobCount) {
    endSegment(queuedJobCount);
    current = new Segment(current);
  }

  private void endSegment(int queuedJobCount) {
    while (queuedJobs.size() < queuedJobCount) {
      queuedJobs.add(new Segment(current));
    }
    // The root only settles a promise.
    long stamp = current.parent == null ? changeStamp : observer.getChangeStamp();
    if (stamp != changeStamp) {
      current.hasOnlyPassedChanges = stamp - changeStamp == passedStamp;
      changeStamp = stamp;
      changedSegments.add(current);
    }
    passedStamp = 0;
  }

  /** Attributes the current segment and its ancestors to a cleanup that has awaited them. */
  void markAncestorsAsCleanup() {
    for (Segment segment = current; segment != null; segment = segment.parent) {
      segment.isCleanup = true;
    }
  }

  /** Attributes each changed segment to a cleanup if it ran within one that {@code isSaved}. */
  void markResumedCleanups(Predicate<Cleanup> isSaved) {
    endSegment(0);
    for (Segment segment : changedSegments) {
      segment.isCleanup |= segment.cleanup != null && segment.cleanup.isWithin(isSaved);
    }
  }

  void recordRejection(Object promise) {
    if (segmentsByRejection == null) {
      segmentsByRejection = new IdentityHashMap<>(2);
    }
    segmentsByRejection.put(promise, current);
  }

  /** Lists the IDs of the segments outside cleanups that made changes, in order of execution. */
  public List<Long> listChanges() {
    return listOrdinaryChanges().stream().map(segment -> segment.id).toList();
  }

  /**
   * Lists those of {@link #listChanges} that led to one of {@code rejectedPromises}, and to no
   * change in another branch.
   */
  public List<Long> listChangesLeadingTo(List<?> rejectedPromises) {
    return listExclusiveChanges(findAncestors(rejectedPromises))
        .map(segment -> segment.id)
        .toList();
  }

  private Set<Segment> findAncestors(List<?> rejectedPromises) {
    Set<Segment> failed = new HashSet<>();
    if (segmentsByRejection != null) {
      for (Object promise : rejectedPromises) {
        addAncestors(segmentsByRejection.get(promise), failed);
      }
    }
    return failed;
  }

  /**
   * Like {@link #listChangesLeadingTo}, also for {@code last}. A cleanup that the error has passed
   * through is no failed code.
   */
  List<Long> listChangesBefore(Segment last, List<?> rejectedPromises) {
    Set<Segment> failed = findAncestors(rejectedPromises);
    addAncestors(last, failed);
    return listTopmostIds(
        listExclusiveChanges(failed).filter(segment -> !segment.hasOnlyPassedChanges).toList());
  }

  /**
   * Omits the descendants among {@code segments}, which are in order of execution. After an
   * unwinding, their IDs would belong to other code.
   */
  private static List<Long> listTopmostIds(List<Segment> segments) {
    Map<Segment, Boolean> isUnwound = new HashMap<>();
    List<Long> ids = new ArrayList<>();
    for (Segment segment : segments) {
      List<Segment> path = new ArrayList<>();
      Segment ancestor = segment.parent;
      for (; ancestor != null && !isUnwound.containsKey(ancestor); ancestor = ancestor.parent) {
        path.add(ancestor);
      }
      boolean isDescendant = ancestor != null && isUnwound.getOrDefault(ancestor, false);
      path.forEach(visited -> isUnwound.put(visited, isDescendant));
      isUnwound.put(segment, true);
      if (!isDescendant) {
        ids.add(segment.id);
      }
    }
    return ids;
  }

  private Stream<Segment> listExclusiveChanges(Set<Segment> failed) {
    List<Segment> changes = listOrdinaryChanges();
    Set<Segment> kept = new HashSet<>();
    changes.stream()
        .filter(segment -> !failed.contains(segment))
        .forEach(segment -> addAncestors(segment, kept));
    return changes.stream().filter(segment -> !kept.contains(segment));
  }

  /** Omits unwinding segments: a rerun has nothing more to skip there, whatever the stamp says. */
  private List<Segment> listOrdinaryChanges() {
    endSegment(0);
    return changedSegments.stream()
        .filter(segment -> !segment.isCleanup && !segment.isUnwinding)
        .toList();
  }

  private static void addAncestors(@Nullable Segment first, Set<Segment> segments) {
    Segment segment = first;
    while (segment != null && segments.add(segment)) {
      segment = segment.parent;
    }
  }
}
