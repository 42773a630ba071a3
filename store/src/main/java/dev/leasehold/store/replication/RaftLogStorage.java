package dev.leasehold.store.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.leasehold.store.log.LogRecord;
import dev.leasehold.store.log.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link SegmentLog}, which the caller opens and closes, to JRaft. */
final class RaftLogStorage implements LogStorage {
  private static final LogEntryV2CodecFactory CONFIGURATION_CODEC =
      LogEntryV2CodecFactory.getInstance();

  private final SegmentLog log;
  private final RecentEntryCache cache = new RecentEntryCache();
  private final Consumer<IOException> errorHandler;
  private final NavigableMap<Long, LogEntry> configurations = new ConcurrentSkipListMap<>();

  private volatile boolean hasFailed;
  private volatile Runnable appendListener = () -> {};

  private interface Modification {
    void run() throws IOException;
  }

  RaftLogStorage(SegmentLog log, Consumer<IOException> errorHandler) throws IOException {
    this.log = log;
    this.errorHandler = errorHandler;
    for (long index : log.getRecoveredConfigurationIndexes()) {
      configurations.put(index, toEntry(requireNonNull(log.readRecord(index))));
    }
  }

  /**
   * Returns whether a modification has failed, so that JRaft may hold entries that are not stored.
   */
  boolean hasFailed() {
    return hasFailed;
  }

  /** {@code listener} runs on the writing thread after each sync. */
  void setAppendListener(Runnable listener) {
    appendListener = listener;
  }

  boolean hasDataEntries() {
    return log.getLastIndex() - log.getFirstIndex() + 1 > configurations.size();
  }

  @Nullable LogEntry findLastConfiguration() {
    Map.Entry<Long, LogEntry> last = configurations.lastEntry();
    return last == null ? null : last.getValue();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (LogEntry entry : configurations.values()) {
      Configuration oldVoters =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers());
      options
          .getConfigurationManager()
          .add(
              new ConfigurationEntry(
                  entry.getId().copy(),
                  new Configuration(entry.getPeers(), entry.getLearners()),
                  oldVoters));
    }
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastIndex() < log.getFirstIndex() ? 0 : log.getLastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry cached = cache.findEntry(index);
    if (cached != null) {
      return cached;
    }
    try {
      LogRecord record = log.readRecord(index);
      return record == null ? null : toEntry(record);
    } catch (IOException error) {
      errorHandler.accept(error);
      return null;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    List<LogRecord> records = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      boolean isConfiguration = entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION;
      ByteBuffer payload =
          isConfiguration
              ? ByteBuffer.wrap(CONFIGURATION_CODEC.encoder().encode(entry))
              : entry.getData();
      LogRecord record =
          new LogRecord(
              entry.getId().getIndex(), entry.getId().getTerm(), isConfiguration, payload);
      records.add(record);
      cache.addEntry(entry);
      if (isConfiguration) {
        configurations.put(record.index(), toEntry(record));
        // Each term begins with a configuration entry, so this precedes every acknowledgement.
        if (!modifyLog(() -> log.setOnlyCopy(entry.getPeers().size() == 1))) {
          return 0;
        }
      }
    }
    boolean isAppended = modifyLog(() -> log.appendRecords(records));
    appendListener.run();
    return isAppended ? records.size() : 0;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    configurations.headMap(firstIndexKept).clear();
    return modifyLog(() -> log.truncatePrefix(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    configurations.tailMap(lastIndexKept + 1).clear();
    cache.clear();
    return modifyLog(() -> log.truncateSuffix(lastIndexKept));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    configurations.clear();
    cache.clear();
    return modifyLog(() -> log.resetLog(nextLogIndex));
  }

  @Override
  public void shutdown() {}

  private boolean modifyLog(Modification modification) {
    try {
      modification.run();
      return true;
    } catch (IOException error) {
      hasFailed = true;
      errorHandler.accept(error);
      return false;
    } catch (RuntimeException | Error error) {
      hasFailed = true;
      throw error;
    }
  }

  private static LogEntry toEntry(LogRecord record) {
    if (record.isConfiguration()) {
      return CONFIGURATION_CODEC.decoder().decode(toByteArray(record.payload()));
    }
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(record.index(), record.term()));
    entry.setData(record.payload());
    return entry;
  }

  /**
   * Returns the remaining bytes without consuming them, and without a copy if they fill their
   * array.
   */
  @SuppressWarnings("ByteBufferBackingArray")
  static byte[] toByteArray(ByteBuffer buffer) {
    if (buffer.hasArray() && buffer.array().length == buffer.remaining()) {
      return buffer.array();
    }
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }
}
