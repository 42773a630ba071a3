package dev.leasehold.script.graal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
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

    /** Identifies the next random value of the step. */
    default long getRandomPosition() {
      return 0;
    }

    /** Advances to {@code position}, a result of {@link #getRandomPosition} in an earlier run. */
    default void skipRandomValues(long position) {}
  }

  final Observer observer;
  private long changeStamp;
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
      changeStamp = stamp;
      changedSegments.add(current);
    }
  }

  /** Attributes the current segment and its ancestors to a cleanup that has awaited them. */
  void markAncestorsAsCleanup() {
    for (Segment segment = current; segment != null; segment = segment.parent) {
      segment.isCleanup = true;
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
    Set<Segment> failed = new HashSet<>();
    if (segmentsByRejection != null) {
      for (Object promise : rejectedPromises) {
        addAncestors(segmentsByRejection.get(promise), failed);
      }
    }
    return listExclusiveChanges(failed);
  }

  /** Like {@link #listChangesLeadingTo}, for {@code last}. */
  List<Long> listChangesBefore(Segment last) {
    Set<Segment> failed = new HashSet<>();
    addAncestors(last, failed);
    return listExclusiveChanges(failed);
  }

  private List<Long> listExclusiveChanges(Set<Segment> failed) {
    List<Segment> changes = listOrdinaryChanges();
    Set<Segment> kept = new HashSet<>();
    changes.stream()
        .filter(segment -> !failed.contains(segment))
        .forEach(segment -> addAncestors(segment, kept));
    return changes.stream()
        .filter(segment -> !kept.contains(segment))
        .map(segment -> segment.id)
        .toList();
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
