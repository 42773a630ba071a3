package dev.leasehold.testkit.chaos;

import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects events from any thread, in memory and in a file, and supplies their times. It takes no
 * lock: thousands of virtual threads would queue at one, and delay the attempts that they have
 * timed.
 */
final class HistoryRecorder implements AutoCloseable {
  private final long originNanos = System.nanoTime();
  private final long originMicros = System.currentTimeMillis() * 1000;
  private final Queue<HistoryEvent> events;
  private final HistoryFile file;
  private final AtomicLong lastAttemptId;

  /** Continues the history in {@code path}, whose current content is {@code earlierEvents}. */
  HistoryRecorder(Path path, List<HistoryEvent> earlierEvents) throws IOException {
    events = new ConcurrentLinkedQueue<>(earlierEvents);
    lastAttemptId = new AtomicLong(earlierEvents.size());
    file = new HistoryFile(path);
  }

  /** Returns monotonic time, offset to Unix time so that it can be compared with node logs. */
  long getTimeMicros() {
    return originMicros + (System.nanoTime() - originNanos) / 1000;
  }

  long nextAttemptId() {
    return lastAttemptId.incrementAndGet();
  }

  void record(HistoryEvent event) {
    events.add(event);
    file.append(event);
  }

  List<HistoryEvent> copyEvents() {
    return List.copyOf(events);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
