package dev.leasehold.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.storage.DurableFiles;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;

/**
 * Stalls a running replica's log when it starts its next segment, with no hook in the product. The
 * prepared file is replaced by a named pipe, so opening it for writing blocks until this class
 * reads it.
 */
public final class SegmentFault {
  /** A record of this size does not fit into a new log's current segment. */
  public static final int SEGMENT_FILLING_BYTES = 140_000;

  private final Path segment;
  private final Path original;
  private final Path pipe;

  /** {@code scratchDirectory} must be on the file system of {@code segment}. */
  public SegmentFault(Path segment, Path scratchDirectory) throws Exception {
    this.segment = segment;
    original = Files.createLink(scratchDirectory.resolve("original"), segment);
    pipe = scratchDirectory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    replaceSegment(Files.createLink(scratchDirectory.resolve("pipe-link"), pipe));
  }

  /**
   * Returns the zero-filled file that the log in {@code logDirectory} uses next, if it is ready.
   */
  public static Optional<Path> findPreparedSegment(Path logDirectory) throws IOException {
    for (Path file : DurableFiles.listDirectory(logDirectory)) {
      byte[] content = Files.readAllBytes(file);
      if (content.length >= 64 << 10 && Arrays.equals(content, new byte[content.length])) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  /** Lets the stalled append succeed. */
  public void resumeWrites() throws IOException {
    replaceSegment(original);
    Files.write(segment, drainPipe(), StandardOpenOption.WRITE);
  }

  /**
   * Lets the append fail with ENOSPC, whether or not it has reached the pipe. Close the result
   * after that failure.
   */
  public Closeable failWrites() throws IOException {
    replaceSegment(Files.createSymbolicLink(pipe.resolveSibling("full"), Path.of("/dev/full")));
    // On Linux, opening a pipe for both reading and writing never blocks.
    return new RandomAccessFile(pipe.toFile(), "rw");
  }

  private byte[] drainPipe() throws IOException {
    try (InputStream input = new FileInputStream(pipe.toFile())) {
      byte[] header = new byte[Segment.FIRST_RECORD_OFFSET];
      return Arrays.copyOf(header, input.read(header));
    }
  }

  private void replaceSegment(Path replacement) throws IOException {
    Files.move(replacement, segment, StandardCopyOption.ATOMIC_MOVE);
  }
}
