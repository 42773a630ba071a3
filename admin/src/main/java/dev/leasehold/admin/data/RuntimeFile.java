package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.CallIdPeriod;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The file beside an export that holds its {@link RuntimeRecord}s, each {@link ObjectHistory} and
 * the disabled methods. They are not lines of the export, because its readers expect an object in
 * every line.
 *
 * <p>It is one gzip stream, whose trailer detects damage: a header line, the SHA-256 of the
 * export's lines, and one section each of records, histories, disabled methods, event numbering and
 * expired periods of call IDs. A section has pages that each follow their 4-byte length, and ends
 * with a length of 0. Format 1 has only the header and the records, format 2 ends with the
 * histories, and format 3 with the disabled methods.
 */
public final class RuntimeFile {
  private static final byte[] FORMAT_1_HEADER =
      "leasehold runtime records, format 1\n".getBytes(UTF_8);
  private static final byte[] FORMAT_2_HEADER =
      "leasehold runtime records, format 2\n".getBytes(UTF_8);
  private static final byte[] FORMAT_3_HEADER =
      "leasehold runtime records, format 3\n".getBytes(UTF_8);
  private static final byte[] HEADER = "leasehold runtime records, format 4\n".getBytes(UTF_8);
  private static final int DIGEST_BYTES = 32;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_PAGE_BYTES = 64 << 20;
  private static final Codec<ShardRequest.ImportRuntimeRecords> PAGE_CODEC =
      DataRoute.IMPORT_RUNTIME_RECORDS.requestCodec();
  private static final Codec<ShardResponse.RuntimeRecordPage> RECORD_PAGE_CODEC =
      DataRoute.READ_RUNTIME_RECORDS.responseCodec();
  private static final Codec<DataRoute.DisabledMethods> METHODS_CODEC =
      DataRoute.READ_DISABLED_METHODS.responseCodec();
  private static final Codec<DataRoute.EventNumbering> NUMBERING_CODEC =
      Codec.of(DataRoute.EventNumbering.class);

  private static final Codec<CallIdPeriod> PERIOD_CODEC = Codec.of(CallIdPeriod.class);

  private final Path path;
  private final Summary summary;

  /** The parts that stay in memory. {@code linesDigest} is null for format 1. */
  private record Summary(
      byte @Nullable [] linesDigest,
      DataRoute.ExportedSettings settings,
      @Nullable List<CallIdPeriod> expiredPeriods) {}

  record HistoryPage(Map<String, ObjectHistory> historiesById) {
    static final Codec<HistoryPage> CODEC = Codec.of(HistoryPage.class);
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  interface PageHandler<T> {
    void handlePage(T page) throws IOException, InterruptedException;
  }

  /** Reads the whole file once, and throws unless it is complete and undamaged. */
  public RuntimeFile(Path path) throws IOException, InterruptedException {
    this.path = path;
    this.summary = readContent(path, _ -> {}, _ -> {});
  }

  public static Path getDefaultPath(Path exportFile) {
    return exportFile.resolveSibling(exportFile.getFileName() + ".runtime");
  }

  /** Copies the pages of runtime records of all shards to {@code spool}. */
  static List<Spool.Slice> spoolRecords(WorldCut cut, Spool spool)
      throws IOException, InterruptedException {
    List<Spool.Slice> slices = new ArrayList<>();
    for (int shardId : cut.getShardMap().getShardIds()) {
      byte[] lastKey = {};
      do {
        ShardResponse.RuntimeRecordPage page = cut.readRuntimeRecords(shardId, lastKey);
        slices.add(spool.appendValue(RECORD_PAGE_CODEC.encode(page)));
        lastKey = page.lastKey();
      } while (lastKey.length > 0);
    }
    return slices;
  }

  /**
   * Leaves {@code output} open. {@code recordPages} are the result of {@link #spoolRecords}. {@code
   * historyPages} are encoded {@link HistoryPage}s in {@code spool}. {@code addedRecords} follow
   * the records of {@code cut}, and so take precedence.
   */
  static void writeContent(
      byte[] linesDigest,
      WorldCut cut,
      DataRoute.DisabledMethods disabledMethods,
      List<RuntimeRecord> addedRecords,
      Set<RuntimeRecord> omittedRecords,
      Spool spool,
      List<Spool.Slice> recordPages,
      List<Spool.Slice> historyPages,
      OutputStream output)
      throws IOException {
    GZIPOutputStream compressed = new FastGzipStream(output);
    DataOutputStream data = new DataOutputStream(compressed);
    data.write(HEADER);
    data.write(linesDigest);
    Set<CallIdPeriod> expiredPeriods = new LinkedHashSet<>();
    for (Spool.Slice slice : recordPages) {
      ShardResponse.RuntimeRecordPage page = RECORD_PAGE_CODEC.decode(spool.readValue(slice));
      List<RuntimeRecord> records =
          page.records().stream().filter(record -> !omittedRecords.contains(record)).toList();
      if (!records.isEmpty()) {
        writePage(data, PAGE_CODEC.encode(new ShardRequest.ImportRuntimeRecords(records)));
      }
      expiredPeriods.addAll(page.expiredPeriods());
    }
    for (RuntimeRecord record : addedRecords) {
      writePage(data, PAGE_CODEC.encode(new ShardRequest.ImportRuntimeRecords(List.of(record))));
    }
    data.writeInt(0);
    for (Spool.Slice page : historyPages) {
      writePage(data, spool.readValue(page));
    }
    data.writeInt(0);
    writePage(data, METHODS_CODEC.encode(disabledMethods));
    data.writeInt(0);
    writePage(data, NUMBERING_CODEC.encode(cut.getEventNumbering()));
    data.writeInt(0);
    for (CallIdPeriod period : expiredPeriods) {
      writePage(data, PERIOD_CODEC.encode(period));
    }
    data.writeInt(0);
    compressed.finish();
  }

  DataRoute.ExportedSettings getSettings() {
    return summary.settings();
  }

  /** Returns null for formats 1 to 3. */
  @Nullable List<CallIdPeriod> getExpiredPeriods() {
    return summary.expiredPeriods();
  }

  Path getPath() {
    return path;
  }

  /**
   * Returns whether this file was written with other lines than those of {@code sources}. Format 1
   * cannot tell.
   */
  boolean differsFrom(List<ImportSource> sources) throws IOException {
    if (summary.linesDigest() == null) {
      return false;
    }
    MessageDigest digest = BackupManifest.createDigest();
    for (ImportSource source : sources) {
      try (InputStream input = source.opener().openStream()) {
        LineReader reader = new LineReader(source.name(), input);
        for (var lines = reader.readBatch(); !lines.isEmpty(); lines = reader.readBatch()) {
          lines.forEach(line -> LineReader.addToDigest(digest, line.json()));
        }
      }
    }
    return !Arrays.equals(digest.digest(), summary.linesDigest());
  }

  void readRecords(PageHandler<ShardRequest.ImportRuntimeRecords> handler)
      throws IOException, InterruptedException {
    readContent(path, handler, _ -> {});
  }

  void readHistories(PageHandler<HistoryPage> handler) throws IOException, InterruptedException {
    readContent(path, _ -> {}, handler);
  }

  private static Summary readContent(
      Path file,
      PageHandler<ShardRequest.ImportRuntimeRecords> recordHandler,
      PageHandler<HistoryPage> historyHandler)
      throws IOException, InterruptedException {
    MessageDigest contentDigest = BackupManifest.createDigest();
    try (InputStream input = Files.newInputStream(file);
        DataInputStream data =
            new DataInputStream(
                new DigestInputStream(new GZIPInputStream(input, BUFFER_BYTES), contentDigest))) {
      int format = findFormat(data.readNBytes(HEADER.length));
      byte[] digest = null;
      List<CallIdPeriod> expiredPeriods = null;
      List<String> disabledMethods = new ArrayList<>();
      AtomicLong eventNumberOffset = new AtomicLong();
      if (format >= 2) {
        digest = data.readNBytes(DIGEST_BYTES);
        readSection(data, PAGE_CODEC, recordHandler);
        readSection(data, HistoryPage.CODEC, historyHandler);
        if (format >= 3) {
          readSection(data, METHODS_CODEC, page -> disabledMethods.addAll(page.names()));
        }
        if (format >= 4) {
          readSection(data, NUMBERING_CODEC, page -> eventNumberOffset.set(page.offset()));
          expiredPeriods = new ArrayList<>();
          readSection(data, PERIOD_CODEC, expiredPeriods::add);
        }
      } else if (format == 1) {
        readSection(data, PAGE_CODEC, recordHandler);
      } else {
        throw new DecodingException("unknown header; a newer version may have written it");
      }
      // This read verifies the checksum.
      if (data.read() >= 0) {
        throw new DecodingException("data follows the last page");
      }
      return new Summary(
          digest,
          new DataRoute.ExportedSettings(
              HexFormat.of().formatHex(contentDigest.digest()),
              eventNumberOffset.get(),
              disabledMethods),
          expiredPeriods);
    } catch (EOFException | ZipException | DecodingException error) {
      throw new IOException(
          file + " is damaged, or is not the runtime file of an export: " + error, error);
    }
  }

  /** Returns 0 for an unknown {@code header}. */
  private static int findFormat(byte[] header) {
    return 1
        + Stream.of(FORMAT_1_HEADER, FORMAT_2_HEADER, FORMAT_3_HEADER, HEADER)
            .map(ByteBuffer::wrap)
            .toList()
            .indexOf(ByteBuffer.wrap(header));
  }

  private static <T> void readSection(DataInputStream data, Codec<T> codec, PageHandler<T> handler)
      throws IOException, InterruptedException {
    for (int length = data.readInt(); length != 0; length = data.readInt()) {
      if (length < 0 || length > MAX_PAGE_BYTES) {
        throw new DecodingException("invalid page length " + length);
      }
      handler.handlePage(codec.decode(data.readNBytes(length)));
    }
  }

  private static void writePage(DataOutputStream data, byte[] page) throws IOException {
    data.writeInt(page.length);
    data.write(page);
  }
}
