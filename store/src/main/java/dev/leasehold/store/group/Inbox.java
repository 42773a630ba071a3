package dev.leasehold.store.group;

import dev.leasehold.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Passes tasks from socket threads to a group's loop, in order. The loop takes them in groups, and
 * prefetches for a whole group, so a task gets cheaper when the loop is behind.
 */
final class Inbox {
  private static final int GROUP_SIZE = 32;

  private final EventLoop loop;
  private final Queue<Entry> entries = new MpscUnboundedArrayQueue<>(1024);
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final Runnable drainTask = this::runGroup;
  private final Runnable wakeUpTask = this::scheduleRemaining;

  /** In the middle of an array, so that its cache line has nothing that socket threads read. */
  private final long[] sink = new long[16];

  /** {@code action} runs {@code prepared}, if it is still valid. */
  private record Entry(Runnable action, @Nullable PreparedTask prepared, Object[] references) {}

  Inbox(EventLoop loop) {
    this.loop = loop;
  }

  /** Callable from any thread. */
  void addTask(Runnable action, @Nullable PreparedTask prepared) {
    addEntry(action, prepared);
    scheduleGroup();
  }

  /**
   * As {@link #addTask(Runnable, PreparedTask)}, but wakes the loop only when {@code currentLoop}
   * has read all its sockets, so that their frames share one wake-up.
   */
  void addTask(Runnable action, @Nullable PreparedTask prepared, EventLoop currentLoop) {
    addEntry(action, prepared);
    if (!isScheduled.get()) {
      currentLoop.execute(wakeUpTask);
    }
  }

  private void addEntry(Runnable action, @Nullable PreparedTask prepared) {
    entries.add(
        new Entry(action, prepared, prepared == null ? Prefetch.NO_OBJECTS : prepared.references));
  }

  private void scheduleRemaining() {
    if (!entries.isEmpty()) {
      scheduleGroup();
    }
  }

  private void scheduleGroup() {
    if (!isScheduled.getAndSet(true)) {
      loop.execute(drainTask);
    }
  }

  private void runGroup() {
    List<Entry> group = new ArrayList<>(GROUP_SIZE);
    for (Entry entry = entries.poll();
        entry != null;
        entry = group.size() < GROUP_SIZE ? entries.poll() : null) {
      group.add(entry);
    }
    int index = 0;
    try {
      prefetchGroup(group);
      while (index < group.size()) {
        group.get(index++).action().run();
      }
    } finally {
      finishGroup(group.subList(index, group.size()));
    }
  }

  /** A task that throws must not make the loop skip the {@code remaining} ones. */
  private void finishGroup(List<Entry> remaining) {
    if (remaining.isEmpty()) {
      isScheduled.set(false);
      scheduleRemaining();
      return;
    }
    remaining.forEach(entry -> loop.execute(entry.action()));
    loop.execute(drainTask);
  }

  private void prefetchGroup(List<Entry> group) {
    long sum = 0;
    for (Entry entry : group) {
      sum +=
          (long) Prefetch.loadObject(entry.action())
              + Prefetch.loadObject(entry.prepared())
              + entry.references().length;
    }
    for (Entry entry : group) {
      sum += Prefetch.loadObjects(entry.references());
    }
    for (int stage = 0; stage < PreparedTask.STAGE_COUNT; stage++) {
      for (Entry entry : group) {
        sum += entry.prepared() == null ? 0 : entry.prepared().prefetchState(stage);
      }
    }
    sink[sink.length / 2] = sum;
  }
}
