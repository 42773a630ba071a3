package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * The file beside an export that holds its {@link RuntimeRecord}s. They are not lines of the
 * export, because its readers expect an object in every line.
 *
 * <p>It is one gzip stream, whose trailer detects damage: a header line, pages that each follow
 * their 4-byte length, and a length of 0.
 */
public final class RuntimeFile {
  private static final byte[] HEADER = "leasehold runtime records, format 1\n".getBytes(UTF_8);
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_PAGE_BYTES = 64 << 20;
  private static final Codec<ShardRequest.ImportRuntimeRecords> PAGE_CODEC =
      DataRoute.IMPORT_RUNTIME_RECORDS.requestCodec();

  interface PageHandler {
    void handlePage(ShardRequest.ImportRuntimeRecords page)
        throws IOException, InterruptedException;
  }

  private RuntimeFile() {}

  public static Path getDefaultPath(Path exportFile) {
    return exportFile.resolveSibling(exportFile.getFileName() + ".runtime");
  }

  /** Leaves {@code output} open. */
  static void writeRecords(WorldCut cut, OutputStream output)
      throws IOException, InterruptedException {
    GZIPOutputStream compressed = new GZIPOutputStream(output, BUFFER_BYTES);
    DataOutputStream data = new DataOutputStream(compressed);
    data.write(HEADER);
    for (int shardId = 0; shardId < cut.getShardCount(); shardId++) {
      byte[] lastKey = {};
      do {
        ShardResponse.RuntimeRecordPage page = cut.readRuntimeRecords(shardId, lastKey);
        if (!page.records().isEmpty()) {
          byte[] bytes = PAGE_CODEC.encode(new ShardRequest.ImportRuntimeRecords(page.records()));
          data.writeInt(bytes.length);
          data.write(bytes);
        }
        lastKey = page.lastKey();
      } while (lastKey.length > 0);
    }
    data.writeInt(0);
    compressed.finish();
  }

  /** Throws unless {@code file} is complete and undamaged. */
  public static void verifyFile(Path file) throws IOException, InterruptedException {
    readPages(file, _ -> {});
  }

  /** Damage may be reported only after the last page, so call {@link #verifyFile} first. */
  static void readPages(Path file, PageHandler handler) throws IOException, InterruptedException {
    try (InputStream input = Files.newInputStream(file);
        DataInputStream data = new DataInputStream(new GZIPInputStream(input, BUFFER_BYTES))) {
      if (!Arrays.equals(data.readNBytes(HEADER.length), HEADER)) {
        throw new DecodingException("unknown header; a newer version may have written it");
      }
      for (int length = data.readInt(); length != 0; length = data.readInt()) {
        if (length < 0 || length > MAX_PAGE_BYTES) {
          throw new DecodingException("invalid page length " + length);
        }
        handler.handlePage(PAGE_CODEC.decode(data.readNBytes(length)));
      }
      // This read verifies the checksum.
      if (data.read() >= 0) {
        throw new DecodingException("data follows the last page");
      }
    } catch (EOFException | ZipException | DecodingException error) {
      throw new IOException(
          file + " is damaged, or is not the runtime file of an export: " + error, error);
    }
  }
}
