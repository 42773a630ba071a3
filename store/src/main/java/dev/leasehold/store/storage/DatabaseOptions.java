package dev.leasehold.store.storage;

import java.util.HashSet;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBufferManager;

/** The RocksDB settings and the memory that all databases of a node share. */
public final class DatabaseOptions implements AutoCloseable {
  private static final long MAX_BLOCK_CACHE_BYTES = 256L << 20;
  private static final long MAX_MEMTABLES_BYTES = 576L << 20;

  // The heap is half of a node's memory. Direct buffers and the JVM itself need most of the rest.
  private static final int BLOCK_CACHE_HEAP_DIVISOR = 16;
  private static final int MEMTABLES_HEAP_DIVISOR = 8;

  /** Data blocks cannot evict index and filter blocks from this part of the block cache. */
  private static final double METADATA_CACHE_FRACTION = 0.75;

  private static final int MEMTABLE_COUNT = 3;
  private static final int BACKGROUND_JOB_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

  /**
   * Above the mean rate of flushes and compactions at 600,000 turns/s. Their bursts would saturate
   * the disk, and delay the syncs of the Raft log.
   */
  private static final long PACED_BYTES_PER_SECOND = 40 << 20;

  private static final long UNPACED_BYTES_PER_SECOND = 4L << 30;
  private static final long REFILL_PERIOD_MICROS = 10_000;

  private final RateLimiter writeLimiter;
  private final Set<Integer> laggingGroupIds = new HashSet<>();
  private final LRUCache cache;
  private final BloomFilter filter;
  private final long maxMemtableBytes;
  private final WriteBufferManager writeBufferManager;

  /** Holds no data. RocksDB charges the memtables to it, which makes their total size readable. */
  private final LRUCache memtableAccount;

  static {
    RocksLibrary.loadLibrary();
  }

  public DatabaseOptions() {
    this(Runtime.getRuntime().maxMemory());
  }

  DatabaseOptions(long heapBytes) {
    maxMemtableBytes = Math.min(MAX_MEMTABLES_BYTES, heapBytes / MEMTABLES_HEAP_DIVISOR);
    memtableAccount = new LRUCache(maxMemtableBytes, 0);
    // A write that the manager stalls would not end after a failed flush, so limitMemtables waits.
    writeBufferManager = new WriteBufferManager(maxMemtableBytes, memtableAccount);
    cache =
        new LRUCache(
            Math.min(MAX_BLOCK_CACHE_BYTES, heapBytes / BLOCK_CACHE_HEAP_DIVISOR),
            3,
            /* strictCapacityLimit= */ false,
            METADATA_CACHE_FRACTION);
    filter = new BloomFilter(10);
    writeLimiter = new RateLimiter(PACED_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
  }

  /**
   * Background writes are paced only while the checkpoints of all groups keep up with their logs.
   */
  public synchronized void setLagging(int groupId, boolean isLagging) {
    if (isLagging ? laggingGroupIds.add(groupId) : laggingGroupIds.remove(groupId)) {
      writeLimiter.setBytesPerSecond(
          laggingGroupIds.isEmpty() ? PACED_BYTES_PER_SECOND : UNPACED_BYTES_PER_SECOND);
    }
  }

  long getMemtableBytes() {
    return memtableAccount.getUsage();
  }

  /**
   * Bounds the memtables of all databases. Call it after each write to {@code database}. RocksDB
   * flushes only a database that is being written, so idle ones may keep only half of the limit.
   */
  void limitMemtables(RocksDB database, boolean isLastWrite) throws RocksDBException {
    long byteCount = getMemtableBytes();
    if (byteCount >= (isLastWrite ? maxMemtableBytes / 2 : maxMemtableBytes)) {
      try (FlushOptions options = new FlushOptions()) {
        database.flush(
            options.setAllowWriteStall(true).setWaitForFlush(byteCount >= maxMemtableBytes));
      }
    }
  }

  Options createOptions() {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(filter)
            .setBlockSize(8 << 10)
            // Without partitions, a lookup would read a file's whole filter and index, which have
            // megabytes, whenever the cache cannot hold those of all files.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setPinTopLevelIndexAndFilter(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);

    return new Options()
        .setTableFormatConfig(table)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
        .setRateLimiter(writeLimiter)
        .setMaxOpenFiles(512)
        // A checkpoint touches the whole key range, so each level-0 compaction rewrites the base
        // level.
        .setLevel0FileNumCompactionTrigger(16)
        .setLevel0SlowdownWritesTrigger(48)
        .setLevel0StopWritesTrigger(64)
        .setMaxBytesForLevelBase(2L << 30)
        .setWriteBufferSize(maxMemtableBytes / MEMTABLE_COUNT)
        .setMaxWriteBufferNumber(MEMTABLE_COUNT)
        .setWriteBufferManager(writeBufferManager)
        // One sync of a whole file would delay the syncs of the Raft log.
        .setBytesPerSync(1 << 20)
        // Preallocation would reserve megabytes per group in a small cluster.
        .setAllowFAllocate(false)
        // Every snapshot copies the manifest.
        .setMaxManifestFileSize(1 << 20)
        .setAvoidFlushDuringShutdown(true)
        .setStatsDumpPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
  }

  @Override
  public synchronized void close() {
    writeLimiter.close();
    filter.close();
    cache.close();
    writeBufferManager.close();
    memtableAccount.close();
  }
}
