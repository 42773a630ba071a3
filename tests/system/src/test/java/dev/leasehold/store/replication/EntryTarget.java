package dev.leasehold.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.fuzz.FuzzTarget;
import dev.leasehold.protocol.codec.DecodingException;
import java.util.List;

/** Compressed log entries. The input is also compressed, which must be reversible. */
public final class EntryTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    return List.of(EntryCompression.compressEntry("a log entry, ".repeat(30).getBytes(UTF_8)));
  }

  @Override
  public boolean decodeInput(byte[] input) {
    if (input.length > 0) {
      assertThat(EntryCompression.decompressEntry(EntryCompression.compressEntry(input)))
          .isEqualTo(input);
    }
    try {
      assertThat(EntryCompression.decompressEntry(input)).isNotEmpty();
      return true;
    } catch (DecodingException _) {
      return false;
    }
  }
}
