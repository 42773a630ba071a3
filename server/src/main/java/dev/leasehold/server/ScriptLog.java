package dev.leasehold.server;

import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeResult.NumberedEntry;
import dev.leasehold.protocol.control.ScriptLogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps a worker's recent script output for {@code leasehold logs}, and forwards it at a limited
 * rate. Console lines and errors have separate buffers and limits, so that a script that logs on
 * every tick cannot hide errors. Thread-safe.
 */
public final class ScriptLog implements Consumer<ScriptLogEntry> {
  static final int RETAINED_ENTRY_COUNT = 1000;
  static final int MAX_FORWARDED_PER_SECOND = 200;
  static final int MAX_MESSAGE_LENGTH = 4000;

  private static final Logger LOGGER = LoggerFactory.getLogger("dev.leasehold.script.console");

  private static final class Buffer {
    final Deque<NumberedEntry> entries = new ArrayDeque<>();
    long currentSecond;
    int countInSecond;
  }

  private final Consumer<ScriptLogEntry> destination;
  private final Buffer consoleLines = new Buffer();
  private final Buffer errors = new Buffer();
  private final ScriptErrorCounter errorCounter = new ScriptErrorCounter();

  /** Starts from the clock, so that numbers keep rising when the worker restarts. */
  private long lastSequence = System.currentTimeMillis() * 1000;

  public ScriptLog(Consumer<ScriptLogEntry> destination) {
    this.destination = destination;
  }

  /** Writes {@code entry} to the process's log, tagged with its object and call. */
  public static void writeToLog(ScriptLogEntry entry) {
    Level level =
        switch (entry.level()) {
          case "debug" -> Level.DEBUG;
          case "warn" -> Level.WARN;
          case "error", ScriptLogEntry.SCRIPT_ERROR -> Level.ERROR;
          default -> Level.INFO;
        };
    LOGGER
        .atLevel(level)
        .addKeyValue("object", entry.objectId())
        .addKeyValue("method", entry.method())
        .addKeyValue("callId", entry.callId())
        .addKeyValue("release", entry.release())
        .log(entry.message());
  }

  @Override
  public void accept(ScriptLogEntry entry) {
    ScriptLogEntry bounded =
        entry.message().length() <= MAX_MESSAGE_LENGTH
            ? entry
            : new ScriptLogEntry(
                entry.timeMillis(),
                entry.level(),
                entry.objectId(),
                entry.method(),
                entry.callId(),
                entry.release(),
                entry.message().substring(0, MAX_MESSAGE_LENGTH) + " [truncated]");
    if (bounded.level().equals(ScriptLogEntry.SCRIPT_ERROR)) {
      errorCounter.countError(bounded);
    }
    if (retainEntry(bounded) <= MAX_FORWARDED_PER_SECOND) {
      destination.accept(bounded);
    }
  }

  NodeResult.ErrorGroups listErrorGroups() {
    return new NodeResult.ErrorGroups(errorCounter.listGroups());
  }

  NodeResult.Logs readEntries(NodeCommand.ReadLogs query) {
    List<NumberedEntry> entries;
    synchronized (this) {
      entries = new ArrayList<>(errors.entries);
      if (!query.errorsOnly()) {
        entries.addAll(consoleLines.entries);
      }
    }
    String selector = query.objectOrType();
    if (selector != null) {
      entries.removeIf(numbered -> !(numbered.entry().objectId() + "/").startsWith(selector + "/"));
    }
    String callId = query.callId();
    if (callId != null) {
      entries.removeIf(numbered -> !callId.equals(numbered.entry().callId()));
    }
    entries.sort(Comparator.comparingLong(NumberedEntry::sequence));
    return new NodeResult.Logs(
        entries.subList(Math.max(0, entries.size() - query.limit()), entries.size()));
  }

  /** Returns the number of entries of this kind in the current second. */
  private synchronized int retainEntry(ScriptLogEntry entry) {
    Buffer buffer = entry.level().equals(ScriptLogEntry.SCRIPT_ERROR) ? errors : consoleLines;
    buffer.entries.add(new NumberedEntry(++lastSequence, entry));
    if (buffer.entries.size() > RETAINED_ENTRY_COUNT) {
      buffer.entries.removeFirst();
    }
    long second = entry.timeMillis() / 1000;
    if (second != buffer.currentSecond) {
      if (buffer.countInSecond > MAX_FORWARDED_PER_SECOND) {
        LOGGER.warn(
            "{} lines of script output were not logged; the limit is {} per second",
            buffer.countInSecond - MAX_FORWARDED_PER_SECOND,
            MAX_FORWARDED_PER_SECOND);
      }
      buffer.currentSecond = second;
      buffer.countInSecond = 0;
    }
    return ++buffer.countInSecond;
  }
}
