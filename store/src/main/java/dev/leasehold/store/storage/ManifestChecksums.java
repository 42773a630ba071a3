package dev.leasehold.store.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Verifies the records of a RocksDB manifest. RocksDB takes a damaged last record for an
 * interrupted write, which a snapshot cannot have, and may loop on it.
 *
 * <p>The file consists of blocks of 32 KiB. A record has a masked CRC32C of its type and payload, a
 * 16-bit payload length, a type byte and the payload. The end of a block is padding if no header
 * fits there.
 */
final class ManifestChecksums {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int TYPE_OFFSET = 6;
  private static final int MASK_ROTATION = 15;
  private static final int MASK_DELTA = 0xa282ead8;

  private ManifestChecksums() {}

  static void verifyRecords(Path manifest) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = 0; offset < bytes.limit(); ) {
      int remainingBlockBytes = BLOCK_BYTES - offset % BLOCK_BYTES;
      if (remainingBlockBytes < HEADER_BYTES) {
        offset += remainingBlockBytes;
      } else if (isValidRecord(bytes, offset)) {
        offset += HEADER_BYTES + readPayloadLength(bytes, offset);
      } else {
        throw new CorruptDataException(manifest + " has a damaged record at offset " + offset);
      }
    }
  }

  private static boolean isValidRecord(ByteBuffer bytes, int offset) {
    int maxPayloadLength = bytes.limit() - offset - HEADER_BYTES;
    if (maxPayloadLength < 0 || readPayloadLength(bytes, offset) > maxPayloadLength) {
      return false;
    }
    int checksum =
        DurableFiles.computeChecksum(
            bytes.slice(offset + TYPE_OFFSET, 1 + readPayloadLength(bytes, offset)));
    return bytes.getInt(offset) == Integer.rotateRight(checksum, MASK_ROTATION) + MASK_DELTA;
  }

  private static int readPayloadLength(ByteBuffer bytes, int offset) {
    return Short.toUnsignedInt(bytes.getShort(offset + Integer.BYTES));
  }
}
