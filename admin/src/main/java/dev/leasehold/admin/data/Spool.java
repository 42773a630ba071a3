package dev.leasehold.admin.data;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/**
 * A private temporary file of values that are written out in another order than they arrive.
 * Thread-safe.
 */
final class Spool implements AutoCloseable {
  record Slice(long offset, int length) {}

  private final FileChannel file;
  private final ByteBuffer unwritten = ByteBuffer.allocate(1 << 18);
  private volatile long writtenBytes;

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("leasehold-", ".spool"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  synchronized Slice appendValue(byte[] value) throws IOException {
    Slice slice = new Slice(writtenBytes + unwritten.position(), value.length);
    for (int offset = 0; offset < value.length; ) {
      int length = Math.min(value.length - offset, unwritten.remaining());
      unwritten.put(value, offset, length);
      offset += length;
      if (!unwritten.hasRemaining()) {
        flushBuffer();
      }
    }
    return slice;
  }

  private synchronized void flushBuffer() throws IOException {
    unwritten.flip();
    while (unwritten.hasRemaining()) {
      file.write(unwritten);
    }
    writtenBytes = writtenBytes + unwritten.limit();
    unwritten.clear();
  }

  byte[] readValue(Slice slice) throws IOException {
    if (slice.offset() + slice.length() > writtenBytes) {
      flushBuffer();
    }
    byte[] value = new byte[slice.length()];
    ByteBuffer buffer = ByteBuffer.wrap(value);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, slice.offset() + buffer.position()) < 0) {
        throw new EOFException("the temporary file ends before " + slice);
      }
    }
    return value;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
