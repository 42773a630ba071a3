package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Reads and writes the messages that a checkpoint leaves in memory. After the start, it belongs to
 * the checkpoints' thread.
 */
public final class RecentMessagePages {
  private static final byte[] KEY = StorageKeys.getFirstKey(StorageKeys.RECENT_MESSAGES);
  private static final int PAGE_BYTES = 256 << 10;

  /** Above the number of every page. */
  private int pageCount;

  /** {@code lastPage} follows the numbered pages. It is the only one in format 2. */
  record Root(long lastPosition, SpillWriter.Totals stored, List<Row> lastPage) {
    static final Codec<Root> CODEC = Codec.of(Root.class);
  }

  /** The beginning of an encoded {@link Root}, which its rows follow. */
  private record RootHeader(long lastPosition, SpillWriter.Totals stored, int rowCount) {}

  /** The rows of one batch are consecutive, and in one page. */
  private record Page(List<Row> rows) {
    static final Codec<Page> CODEC = Codec.of(Page.class);
  }

  /** An empty {@code content} stands for that of the previous row. */
  record Row(
      TurnInput.MessageId id, String target, long position, int contentIndex, byte[] content) {}

  interface MessageVisitor {
    void visitMessage(MessageBatch batch, int index, long position);
  }

  /** Visits the messages in the order of their positions. */
  Root readPages(StorageView view, MessageVisitor visitor) {
    scanPages(
        view,
        (key, value) -> {
          pageCount = ByteBuffer.wrap(key).getInt(1) + 1;
          readRows(Page.CODEC.decode(value).rows(), visitor);
          return true;
        });
    byte[] value = view.get(KEY);
    Root root =
        value == null
            ? new Root(0, new SpillWriter.Totals(0, 0), List.of())
            : Root.CODEC.decode(value);
    readRows(root.lastPage(), visitor);
    return root;
  }

  /**
   * Replaces all pages with the messages of {@code batches} that the checkpoint {@code generation}
   * contains.
   */
  void writePages(
      StorageWriter writer,
      List<MessageBatch> batches,
      int generation,
      long lastPosition,
      SpillWriter.Totals stored) {
    int previousPageCount = pageCount;
    pageCount = 0;
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    for (MessageBatch batch : batches) {
      if (byteCount >= PAGE_BYTES) {
        writer.put(encodeKey(pageCount++), Page.CODEC.encode(new Page(rows)));
        rows.clear();
        byteCount = 0;
      }
      addRows(batch, generation, rows);
      byteCount += batch.getByteCount();
    }
    writer.put(KEY, Root.CODEC.encode(new Root(lastPosition, stored, rows)));
    for (int pageNumber = pageCount; pageNumber < previousPageCount; pageNumber++) {
      writer.delete(encodeKey(pageNumber));
    }
  }

  /**
   * Turns the oldest pages of a checkpoint into rows of {@link StoredMessages}, until the others
   * take at most {@code maxBytes} of memory. It decodes one page at a time.
   */
  public static void spillExcessPages(StorageView view, StorageWriter writer, long maxBytes) {
    byte[] rootValue = view.get(KEY);
    if (rootValue == null) {
      return;
    }
    LongArrayList pageBytes = new LongArrayList();
    scanPages(
        view,
        (_, value) ->
            pageBytes.add(readBatches(value).stream().mapToLong(MessageBatch::getByteCount).sum()));
    // Decoded messages take more memory than their rows.
    boolean spillsLastPage = rootValue.length > Math.max(PAGE_BYTES, maxBytes / 2);
    long excessBytes = spillsLastPage ? Long.MAX_VALUE : pageBytes.longStream().sum() - maxBytes;
    if (excessBytes <= 0) {
      return;
    }
    ByteReader input = new ByteReader(rootValue);
    RootHeader root = Codec.of(RootHeader.class).read(input);
    SpillWriter spillWriter = new SpillWriter(root.stored(), new Long2LongOpenHashMap());
    long[] remainingBytes = {excessBytes};
    var sizes = pageBytes.iterator();
    scanPages(
        view,
        (key, value) -> {
          spillWriter.writeChanges(writer, Map.of(), readBatches(value), /* generation= */ 1);
          writer.delete(key);
          remainingBytes[0] -= sizes.nextLong();
          return remainingBytes[0] > 0;
        });
    List<Row> rows = new ArrayList<>();
    Runnable spillRows =
        () -> {
          spillWriter.writeChanges(writer, Map.of(), readBatches(rows), /* generation= */ 1);
          rows.clear();
        };
    Codec<Row> rowCodec = Codec.of(Row.class);
    for (int index = 0; index < root.rowCount(); index++) {
      Row row = rowCodec.read(input);
      if (spillsLastPage
          && !rows.isEmpty()
          && row.content().length > 0
          && !isSameBatch(rows.getLast().id(), row.id())) {
        spillRows.run();
      }
      rows.add(row);
    }
    if (spillsLastPage) {
      spillRows.run();
    }
    writer.put(
        KEY, Root.CODEC.encode(new Root(root.lastPosition(), spillWriter.getTotals(), rows)));
  }

  private static boolean isSameBatch(TurnInput.MessageId first, TurnInput.MessageId second) {
    return first.sourceId() == second.sourceId() && first.batchNumber() == second.batchNumber();
  }

  /** Visits the messages of one entry with the prefix {@link StorageKeys#RECENT_MESSAGES}. */
  static void readEntry(byte[] key, byte[] value, MessageVisitor visitor) {
    readRows(
        key.length == KEY.length
            ? Root.CODEC.decode(value).lastPage()
            : Page.CODEC.decode(value).rows(),
        visitor);
  }

  private static void scanPages(StorageView view, BiPredicate<byte[], byte[]> visitor) {
    view.scan(encodeKey(0), StorageKeys.getEndKey(StorageKeys.RECENT_MESSAGES), visitor);
  }

  private static List<MessageBatch> readBatches(byte[] page) {
    return readBatches(Page.CODEC.decode(page).rows());
  }

  private static List<MessageBatch> readBatches(List<Row> rows) {
    List<MessageBatch> batches = new ArrayList<>();
    readRows(
        rows,
        (batch, index, position) -> {
          if (index == 0) {
            batches.add(batch);
          }
          batch.markCommitted(index, position);
        });
    return batches;
  }

  private static void readRows(List<Row> rows, MessageVisitor visitor) {
    MessageBatch.Builder builder = new MessageBatch.Builder();
    byte[] content = StorageKeys.EMPTY;
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      content = row.content().length == 0 ? content : row.content();
      if (builder.size() == 0 || row.contentIndex() != rows.get(index - 1).contentIndex()) {
        builder.setContent(row.contentIndex(), content);
      }
      builder.addMessage(row.id().index(), row.target());
      TurnInput.MessageId next = index + 1 < rows.size() ? rows.get(index + 1).id() : null;
      if (next == null || !isSameBatch(next, row.id())) {
        MessageBatch batch = builder.build(row.id().sourceId(), row.id().batchNumber());
        for (int offset = 0; offset < batch.size; offset++) {
          visitor.visitMessage(batch, offset, rows.get(index + 1 - batch.size + offset).position());
        }
      }
    }
  }

  private static void addRows(MessageBatch batch, int generation, List<Row> rows) {
    int previousContentIndex = -1;
    for (int index = 0; index < batch.size; index++) {
      if (batch.isInCheckpoint(index, generation)) {
        int contentIndex = batch.getContentIndex(index);
        rows.add(
            new Row(
                batch.getId(index),
                batch.getObjectId(index),
                batch.getPosition(index),
                contentIndex,
                contentIndex == previousContentIndex
                    ? StorageKeys.EMPTY
                    : batch.copyContent(index)));
        previousContentIndex = contentIndex;
      }
    }
  }

  private static byte[] encodeKey(int pageNumber) {
    return ByteBuffer.allocate(1 + Integer.BYTES)
        .put(StorageKeys.RECENT_MESSAGES)
        .putInt(pageNumber)
        .array();
  }
}
