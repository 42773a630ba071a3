package dev.leasehold.script.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the operations of a JSON Patch (RFC 6902) between two values of a view. It skips the
 * containers that both share, and takes linear time in the others.
 */
@SuppressWarnings("ReferenceEquality") // Unchanged containers keep their identity.
final class JsonDiff {
  /** The length of an operation without its path and value. */
  private static final int OPERATION_BYTES = 36;

  /** With more operations than this, a container is replaced if that is shorter. */
  private static final int MAX_UNMERGED_COUNT = 16;

  /** Two arrays count as aligned where this many of their elements are equal in a row. */
  private static final int ALIGNED_RUN_LENGTH = 16;

  /** {@code value} is null in a {@code remove}. */
  record Operation(String name, String path, @Nullable Object value) {}

  /** {@code token} is a key or an index. Only the path of an operation is ever formatted. */
  private record Path(@Nullable Path parent, Object token) {
    static final Path ROOT = new Path(null, "");

    /** Returns a JSON Pointer (RFC 6901). */
    String formatPointer() {
      return parent == null
          ? ""
          : parent.formatPointer() + "/" + token.toString().replace("~", "~0").replace("/", "~1");
    }
  }

  private final List<Operation> operations = new ArrayList<>();
  private long byteCount;

  private JsonDiff() {}

  static List<Operation> compareValues(Object source, Object target) {
    JsonDiff diff = new JsonDiff();
    diff.compareAt(Path.ROOT, source, target);
    return diff.operations;
  }

  private void compareAt(Path path, Object source, Object target) {
    if (!(source instanceof JsonContainer from
        && target instanceof JsonContainer to
        && (from.keys == null) == (to.keys == null))) {
      if (!source.equals(target)) {
        addOperation("replace", path, target);
      }
      return;
    }
    int startCount = operations.size();
    long startBytes = byteCount;
    if (from.keys != null && to.keys != null) {
      compareObjects(path, from.keys, from.values, to.keys, to.values);
    } else {
      compareArrays(path, from.values, to.values);
    }
    if (operations.size() - startCount > MAX_UNMERGED_COUNT
        && byteCount - startBytes > JsonContainer.measureValue(to)) {
      operations.subList(startCount, operations.size()).clear();
      byteCount = startBytes;
      addOperation("replace", path, to);
    }
  }

  private void addOperation(String name, Path path, @Nullable Object value) {
    String pointer = path.formatPointer();
    operations.add(new Operation(name, pointer, value));
    byteCount +=
        OPERATION_BYTES
            + pointer.length()
            + (value == null ? 0L : JsonContainer.measureValue(value));
  }

  private void compareObjects(
      Path path, String[] sourceKeys, Object[] sources, String[] targetKeys, Object[] targets) {
    int mismatch = Arrays.mismatch(sourceKeys, targetKeys);
    int commonCount = mismatch < 0 ? sourceKeys.length : mismatch;
    Map<String, Object> remaining = new LinkedHashMap<>();
    for (int index = commonCount; index < sourceKeys.length; index++) {
      remaining.put(sourceKeys[index], sources[index]);
    }
    for (int index = 0; index < targetKeys.length; index++) {
      Object source = index < commonCount ? sources[index] : remaining.remove(targetKeys[index]);
      if (source == null) {
        addOperation("add", new Path(path, targetKeys[index]), targets[index]);
      } else if (source != targets[index]) {
        compareAt(new Path(path, targetKeys[index]), source, targets[index]);
      }
    }
    remaining.keySet().forEach(key -> addOperation("remove", new Path(path, key), null));
  }

  /**
   * At each mismatch, changes one element, removes elements or inserts elements, whichever the
   * following ones support best. A shortest edit script would take quadratic time.
   */
  private void compareArrays(Path path, Object[] sources, Object[] targets) {
    int sourceEnd = sources.length;
    int targetEnd = targets.length;
    while (sourceEnd > 0
        && targetEnd > 0
        && Objects.equals(sources[sourceEnd - 1], targets[targetEnd - 1])) {
      sourceEnd--;
      targetEnd--;
    }
    Cursor source = new Cursor(sources, sourceEnd);
    Cursor target = new Cursor(targets, targetEnd);
    while (source.countRemaining() > 0 && target.countRemaining() > 0) {
      if (Objects.equals(source.peekElement(0), target.peekElement(0))) {
        source.index++;
        target.index++;
      } else {
        resolveMismatch(path, source, target);
      }
    }
    removeElements(path, source, target, source.countRemaining());
    insertElements(path, target, target.countRemaining());
  }

  private void resolveMismatch(Path path, Cursor source, Cursor target) {
    long changeScore = scoreSkip(source, 1, target, 1);
    if (changeScore <= ALIGNED_RUN_LENGTH) {
      int removedCount = source.findOffset(target.peekElement(0));
      int insertedCount = target.findOffset(source.peekElement(0));
      long removalScore =
          removedCount < 0 ? Long.MIN_VALUE : scoreSkip(source, removedCount, target, 0);
      long insertionScore =
          insertedCount < 0 ? Long.MIN_VALUE : scoreSkip(source, 0, target, insertedCount);
      if (removalScore > changeScore && removalScore >= insertionScore) {
        removeElements(path, source, target, removedCount);
        return;
      } else if (insertionScore > changeScore) {
        insertElements(path, target, insertedCount);
        return;
      }
    }
    compareAt(new Path(path, target.index), source.peekElement(0), target.peekElement(0));
    source.index++;
    target.index++;
  }

  /**
   * Returns the equal elements after the skipped ones, less those. An aligned run outweighs all.
   */
  private static long scoreSkip(Cursor source, int sourceCount, Cursor target, int targetCount) {
    int maxLength =
        Math.min(source.countRemaining() - sourceCount, target.countRemaining() - targetCount);
    int length = 0;
    while (length < Math.min(maxLength, ALIGNED_RUN_LENGTH)
        && source
            .peekElement(sourceCount + length)
            .equals(target.peekElement(targetCount + length))) {
      length++;
    }
    return (long) (length == ALIGNED_RUN_LENGTH ? Integer.MAX_VALUE : length)
        - Math.max(sourceCount, targetCount);
  }

  private void removeElements(Path path, Cursor source, Cursor target, int count) {
    // From the last one, so that a client moves each later element as few times as possible.
    for (int offset = count - 1; offset >= 0; offset--) {
      addOperation("remove", new Path(path, target.index + offset), null);
    }
    source.index += count;
  }

  private void insertElements(Path path, Cursor target, int count) {
    for (int end = target.index + count; target.index < end; target.index++) {
      addOperation("add", new Path(path, target.index), target.peekElement(0));
    }
  }

  /** A position in the first {@code end} elements of an array. It only moves forward. */
  private static final class Cursor {
    int index;
    private final Object[] elements;
    private final int end;

    /** By value, an index at or before its next occurrence. Filled on first use. */
    private final Map<Object, Integer> firstIndexes = new HashMap<>();

    /** By index, the next one with an equal element, or {@link #end}. */
    private int[] nextIndexes = {};

    Cursor(Object[] elements, int end) {
      this.elements = elements;
      this.end = end;
    }

    int countRemaining() {
      return end - index;
    }

    Object peekElement(int offset) {
      return elements[index + offset];
    }

    /** Returns the distance to the next element that equals {@code value}, or -1. */
    int findOffset(Object value) {
      if (nextIndexes.length == 0) {
        nextIndexes = new int[end];
        for (int position = end - 1; position >= index; position--) {
          Integer next = firstIndexes.put(elements[position], position);
          nextIndexes[position] = next == null ? end : next;
        }
      }
      int position = firstIndexes.getOrDefault(value, end);
      while (position < index) {
        position = nextIndexes[position];
      }
      firstIndexes.replace(value, position);
      return position == end ? -1 : position - index;
    }
  }
}
