package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits UTF-8 input into batches of numbered lines, without decoding it. Skips byte order marks
 * and blank lines.
 */
final class LineReader {
  static final int BATCH_BYTES = 2 << 20;

  /** Holds the largest state and timers, even if each character is escaped as six bytes. */
  static final int MAX_LINE_BYTES = 1 << 30;

  private static final int MAX_BATCH_LINE_COUNT = 5_000;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  record NumberedLine(long number, byte[] json) {}

  private final String name;
  private final InputStream input;
  private byte[] buffer = new byte[1 << 18];

  /** The unread bytes are {@code buffer[start, end)}. */
  private int start;

  private int end;
  private long lineNumber;

  LineReader(String name, InputStream input) {
    this.name = name;
    this.input = input;
  }

  static IOException createLineError(String name, long lineNumber, String cause) {
    return new IOException(name + ", line " + lineNumber + ": " + cause);
  }

  /** Returns whether a batch of this size takes another line. */
  static boolean hasRoom(int lineCount, long byteCount) {
    return lineCount < MAX_BATCH_LINE_COUNT && byteCount < BATCH_BYTES;
  }

  /** Returns the next lines, or none at the end of the input. */
  List<NumberedLine> readBatch() throws IOException {
    List<NumberedLine> lines = new ArrayList<>();
    int byteCount = 0;
    while (hasRoom(lines.size(), byteCount) && (start < end || fillBuffer())) {
      byte[] line = readLine();
      if (line.length > 1 && (line[0] == 0 || line[1] == 0 || (line[0] & 0xFE) == 0xFE)) {
        throw createLineError(
            name, lineNumber, "the text looks like UTF-16 or UTF-32; save the file as UTF-8");
      }
      if (getTrimmedLength(line) > 0) {
        lines.add(new NumberedLine(lineNumber, line));
        byteCount += line.length;
      }
    }
    return lines;
  }

  private byte[] readLine() throws IOException {
    int length = 0;
    do {
      length = findLineFeed(start + length) - start;
    } while (start + length == end && fillBuffer());
    int markLength = BYTE_ORDER_MARK.length;
    // Concatenated files have a mark at the start of each part.
    boolean hasMark =
        length >= markLength
            && Arrays.equals(buffer, start, start + markLength, BYTE_ORDER_MARK, 0, markLength);
    byte[] line = Arrays.copyOfRange(buffer, hasMark ? start + markLength : start, start + length);
    start = Math.min(end, start + length + 1);
    lineNumber++;
    return line;
  }

  private int findLineFeed(int fromIndex) {
    for (int index = fromIndex; index < end; index++) {
      if (buffer[index] == '\n') {
        return index;
      }
    }
    return end;
  }

  /** Reads more bytes after the unread ones, and returns false at the end of the input. */
  private boolean fillBuffer() throws IOException {
    if (end - start > MAX_LINE_BYTES) {
      throw createLineError(
          name, lineNumber + 1, "the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    if (start > 0) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      start = 0;
    } else if (end == buffer.length) {
      buffer = Arrays.copyOf(buffer, (int) Math.min(2L * end, MAX_LINE_BYTES + 1L));
    }
    int byteCount = input.read(buffer, end, buffer.length - end);
    end += Math.max(0, byteCount);
    return byteCount > 0;
  }

  /** Adds {@code line} to {@code digest} in a form that does not depend on its line ending. */
  static void addToDigest(MessageDigest digest, byte[] line) {
    digest.update(line, 0, getTrimmedLength(line));
    digest.update((byte) '\n');
  }

  private static int getTrimmedLength(byte[] line) {
    int length = line.length;
    while (length > 0 && " \t\r\n".indexOf(line[length - 1]) >= 0) {
      length--;
    }
    return length;
  }
}
