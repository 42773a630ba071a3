package dev.leasehold.store.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** File operations whose result survives a power loss. */
public final class DurableFiles {
  /** The version in the header of a checked file. Version 1 has the same layout. */
  public static final int FORMAT_VERSION = 2;

  private static final int HEADER_BYTES = 8;

  private DurableFiles() {}

  /** Atomically replaces {@code file} with a CRC32C, the format version and {@code content}. */
  public static void writeChecked(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, addHeader(content));
    syncPath(temporaryFile);
    moveAtomically(temporaryFile, file);
  }

  /**
   * As {@link #writeChecked}, with one data sync, for a file that already has content of the same
   * length. The write is atomic only if the file fits in one sector of 512 bytes.
   */
  public static void overwriteChecked(Path file, byte[] content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      ByteBuffer bytes = ByteBuffer.wrap(addHeader(content));
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
      channel.force(false);
    }
  }

  private static byte[] addHeader(byte[] content) {
    ByteBuffer bytes =
        ByteBuffer.allocate(HEADER_BYTES + content.length)
            .putInt(0)
            .putInt(FORMAT_VERSION)
            .put(content);
    return bytes.putInt(0, computeChecksum(bytes.slice(4, bytes.capacity() - 4))).array();
  }

  /**
   * Returns the content passed to {@link #writeChecked}, or null if {@code file} does not exist.
   */
  public static byte @Nullable [] readChecked(Path file) throws IOException {
    if (Files.notExists(file)) {
      return null;
    }
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || buffer.getInt(0) != computeChecksum(buffer.slice(4, bytes.length - 4))) {
      throw new CorruptDataException(file + " has an invalid checksum");
    }
    if (buffer.getInt(4) > FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, but this program reads version %d; upgrade Leasehold"
              .formatted(file, buffer.getInt(4), FORMAT_VERSION));
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  /** Returns the CRC32C of the remaining bytes, which it consumes. */
  public static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public static void moveAtomically(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(getParent(directory));
    }
  }

  /** Syncs a file's content or a directory's entries. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Returns the sorted entries of {@code directory}, or none if it does not exist. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  public static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path entry : listDirectory(path)) {
        deleteRecursively(entry);
      }
    }
    Files.deleteIfExists(path);
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
