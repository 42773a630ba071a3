package dev.leasehold.admin.data;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A private temporary file of values that are written out in another order than they arrive.
 * Thread-safe.
 */
final class Spool implements AutoCloseable {
  record Slice(long offset, int length) {}

  private final FileChannel file;
  private final AtomicLong size = new AtomicLong();

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("leasehold-", ".spool"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  Slice appendValue(byte[] value) throws IOException {
    long offset = size.getAndAdd(value.length);
    ByteBuffer buffer = ByteBuffer.wrap(value);
    while (buffer.hasRemaining()) {
      file.write(buffer, offset + buffer.position());
    }
    return new Slice(offset, value.length);
  }

  byte[] readValue(Slice slice) throws IOException {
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
