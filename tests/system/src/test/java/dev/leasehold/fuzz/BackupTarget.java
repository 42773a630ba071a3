package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.data.BackupReader;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * A backup. An input that starts with a zero byte is a data file, for which a matching manifest is
 * written. Any other is the manifest.
 */
final class BackupTarget implements FuzzTarget {
  private final Path directory;
  private final byte[] validPages;

  BackupTarget(Path directory) {
    this.directory = directory;
    ByteBuffer pages = ByteBuffer.allocate(100);
    for (int entryCount = 2; entryCount >= 0; entryCount--) {
      byte[] page =
          DataRoute.READ_ENTRIES
              .responseCodec()
              .encode(
                  new ShardResponse.EntryPage(
                      Collections.nCopies(
                          entryCount,
                          new ShardResponse.StorageEntry(new byte[] {1}, new byte[5]))));
      pages.putInt(page.length).put(page);
    }
    validPages = Arrays.copyOf(pages.array(), pages.position());
  }

  @Override
  public List<byte[]> createSeeds() throws Exception {
    return List.of(validPages, createManifest(validPages));
  }

  @Override
  public int getMutationCount() {
    return 100;
  }

  @Override
  public boolean decodeInput(byte[] input) throws Exception {
    boolean isData = input.length > 0 && input[0] == 0;
    Files.write(directory.resolve("manifest.json"), isData ? createManifest(input) : input);
    Files.write(directory.resolve("shard-0.data"), isData ? input : validPages);
    Files.write(directory.resolve("control.data"), isData ? input : validPages);
    try {
      new BackupReader(directory).readEntries(0, (_, _) -> {});
      return true;
    } catch (IOException error) {
      assertThat(error).hasMessageContaining(directory.toString());
      return false;
    }
  }

  private static byte[] createManifest(byte[] pages) throws Exception {
    String summary =
        "{\"byteCount\":%d,\"sha256\":\"%s\"}"
            .formatted(
                pages.length,
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(pages)));
    return """
        {"formatVersion":1,"time":"t","shardCount":1,"files":{"shard-0.data":%s,"control.data":%s}}
        """
        .formatted(summary, summary)
        .getBytes(UTF_8);
  }
}
