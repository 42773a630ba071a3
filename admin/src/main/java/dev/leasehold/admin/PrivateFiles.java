package dev.leasehold.admin;

import dev.leasehold.transport.machine.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;

/** Reads and writes one-line or small text files that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces {@code file} atomically. Its mode is 0600 before it has any content. */
  public static void write(Path file, String text) throws IOException {
    Path temporary =
        Files.createTempFile(
            file.toAbsolutePath().resolveSibling(""),
            "." + file.getFileName(),
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.writeString(temporary, text + "\n", StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Creates {@code directory} and any missing ancestor with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Returns the text of {@code file} without byte order mark or surrounding white space. */
  public static String read(Path file) throws IOException {
    return TextFiles.readUtf8(file).replace("\uFEFF", "").strip();
  }

  /** Deletes {@code directory} and its contents. */
  public static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
