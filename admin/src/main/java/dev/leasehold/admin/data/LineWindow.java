package dev.leasehold.admin.data;

import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.admin.data.ImportIndex.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Collects the lines of an import, and sends them in batches in the order of their IDs. A shard
 * then finds the reservations of a batch in a few blocks of its storage, however many objects it
 * has. Thread-safe.
 */
final class LineWindow {
  static final long DEFAULT_MAX_BYTES = Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 8);

  private static final int LINE_OVERHEAD_BYTES = 64;

  record Line(Entry entry, byte[] json) {}

  interface BatchSender {
    void sendBatch(List<Line> lines) throws IOException, InterruptedException;
  }

  private final long maxBytes;
  private final int concurrency;
  private final BatchSender sender;
  private List<Line> lines = new ArrayList<>();
  private long byteCount;

  LineWindow(long maxBytes, int concurrency, BatchSender sender) {
    this.maxBytes = maxBytes;
    this.concurrency = concurrency;
    this.sender = sender;
  }

  /** Sends all collected lines if the window is then full. */
  synchronized void addLines(List<Line> addedLines) throws IOException, InterruptedException {
    lines.addAll(addedLines);
    addedLines.forEach(line -> byteCount += line.json().length + LINE_OVERHEAD_BYTES);
    if (byteCount >= maxBytes) {
      sendLines();
    }
  }

  /** Returns once all collected lines are sent. */
  synchronized void sendLines() throws IOException, InterruptedException {
    List<Line> unsent = lines;
    lines = new ArrayList<>();
    byteCount = 0;
    long[] order =
        IntStream.range(0, unsent.size())
            .mapToLong(index -> (long) unsent.get(index).entry().idRank << Integer.SIZE | index)
            .toArray();
    Arrays.parallelSort(order);
    try (TaskGroup requests = new TaskGroup(concurrency)) {
      for (int next = 0; next < order.length; ) {
        List<Line> batch = new ArrayList<>();
        long batchBytes = 0;
        while (next < order.length && LineReader.hasRoom(batch.size(), batchBytes)) {
          Line line = unsent.get((int) order[next++]);
          batch.add(line);
          batchBytes += line.json().length;
          for (Entry item : line.entry().inventory) {
            batchBytes += item.line.id().length();
          }
        }
        requests.submitTask(() -> sender.sendBatch(batch));
      }
      requests.awaitTasks();
    }
  }
}
