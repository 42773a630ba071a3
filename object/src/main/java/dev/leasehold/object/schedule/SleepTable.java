package dev.leasehold.object.schedule;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.index.IndexQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The {@code ctx.sleep} promises and service timeouts of an object's suspended handlers. */
public final class SleepTable {
  /**
   * A pending sleep, and also its logged change. A {@code dueTimeMillis} of 0 logs its removal.
   *
   * @param requestId set if this is the timeout of a {@code ctx.callService}
   * @param query set if this is a {@code ctx.find}, which is never due
   */
  public record Sleep(
      long handlerId,
      int operationIndex,
      long dueTimeMillis,
      @Added @Nullable String requestId,
      @Added @Nullable IndexQuery query) {
    static final Codec<Sleep> CODEC = Codec.of(Sleep.class);

    public Sleep(long handlerId, int operationIndex, long dueTimeMillis) {
      this(handlerId, operationIndex, dueTimeMillis, null);
    }

    public Sleep(
        long handlerId, int operationIndex, long dueTimeMillis, @Nullable String requestId) {
      this(handlerId, operationIndex, dueTimeMillis, requestId, null);
    }
  }

  private static final Comparator<Sleep> OPERATION_ORDER =
      Comparator.comparingLong(Sleep::handlerId).thenComparingInt(Sleep::operationIndex);

  private final TreeSet<Sleep> byOperation = new TreeSet<>(OPERATION_ORDER);
  private final TreeSet<Sleep> byDueTime =
      new TreeSet<>(Comparator.comparingLong(Sleep::dueTimeMillis).thenComparing(OPERATION_ORDER));
  private final Map<String, Sleep> byRequestId = new HashMap<>();
  private final List<Sleep> unwrittenChanges = new ArrayList<>();

  public int size() {
    return byOperation.size();
  }

  public @Nullable Sleep findEarliestSleep() {
    return byDueTime.isEmpty() ? null : byDueTime.first();
  }

  public @Nullable Sleep findRequestTimeout(String requestId) {
    return byRequestId.get(requestId);
  }

  public @Nullable Sleep findSleep(long handlerId, int operationIndex) {
    Sleep key = new Sleep(handlerId, operationIndex, 0);
    Sleep sleep = byOperation.ceiling(key);
    return sleep != null && OPERATION_ORDER.compare(sleep, key) == 0 ? sleep : null;
  }

  public List<Sleep> listFinds() {
    return byOperation.stream().filter(sleep -> sleep.query() != null).toList();
  }

  public void addSleep(Sleep sleep) {
    recordChange(sleep);
  }

  public void removeSleep(Sleep sleep) {
    recordChange(new Sleep(sleep.handlerId(), sleep.operationIndex(), 0));
  }

  public List<Sleep> listSleeps(long handlerId) {
    return List.copyOf(
        byOperation.subSet(new Sleep(handlerId, 0, 0), new Sleep(handlerId + 1, 0, 0)));
  }

  public void removeSleeps(long handlerId) {
    listSleeps(handlerId).forEach(this::removeSleep);
  }

  public boolean hasChanges() {
    return !unwrittenChanges.isEmpty();
  }

  /** Restates the pending sleeps after the unwritten changes. */
  public void takeSnapshot() {
    unwrittenChanges.addAll(byOperation);
  }

  /** Writes each unwritten change as a section that begins with {@code sectionTag}. */
  public void writeChanges(ByteWriter output, int sectionTag) {
    for (Sleep change : unwrittenChanges) {
      output.writeByte(sectionTag);
      Sleep.CODEC.write(output, change);
    }
    unwrittenChanges.clear();
  }

  public void loadChange(ByteReader input) {
    applyChange(Sleep.CODEC.read(input));
  }

  private void recordChange(Sleep change) {
    unwrittenChanges.add(change);
    applyChange(change);
  }

  private void applyChange(Sleep change) {
    Set<Sleep> replaced = byOperation.subSet(change, true, change, true);
    for (Sleep sleep : replaced) {
      byDueTime.remove(sleep);
      byRequestId.remove(sleep.requestId());
    }
    replaced.clear();
    if (change.dueTimeMillis() != 0) {
      byOperation.add(change);
      byDueTime.add(change);
      if (change.requestId() != null) {
        byRequestId.put(change.requestId(), change);
      }
    }
  }
}
