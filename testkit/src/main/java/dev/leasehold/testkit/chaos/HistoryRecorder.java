package dev.leasehold.testkit.chaos;

import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Collects events from any thread, in memory and in a file, and supplies their times. */
final class HistoryRecorder implements AutoCloseable {
  private final long originNanos = System.nanoTime();
  private final long originMicros = System.currentTimeMillis() * 1000;
  private final List<HistoryEvent> events;
  private final HistoryFile file;
  private final AtomicLong lastAttemptId;

  /** Continues the history in {@code path}, whose current content is {@code earlierEvents}. */
  HistoryRecorder(Path path, List<HistoryEvent> earlierEvents) throws IOException {
    events = new ArrayList<>(earlierEvents);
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

  synchronized void record(HistoryEvent event) {
    events.add(event);
    file.append(event);
  }

  synchronized List<HistoryEvent> copyEvents() {
    return List.copyOf(events);
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
