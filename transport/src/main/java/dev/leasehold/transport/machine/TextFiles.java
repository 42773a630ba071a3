package dev.leasehold.transport.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads text files that users supply, with errors that name the file. */
public final class TextFiles {
  /** No request to a cluster can be larger. */
  private static final int MAX_BYTES = 128 << 20;

  private TextFiles() {}

  /** As {@link Files#newInputStream}, which opens a directory and fails only at the first read. */
  public static InputStream openFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory; expected a file");
    }
    return Files.newInputStream(file);
  }

  public static String readUtf8(Path file) throws IOException {
    try (InputStream input = openFile(file)) {
      return readUtf8(input, file.toString());
    }
  }

  /** Reads all of {@code input}, which errors call {@code name}. */
  public static String readUtf8(InputStream input, String name) throws IOException {
    byte[] bytes = input.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      throw new IOException("%s is larger than %d MiB".formatted(name, MAX_BYTES >> 20));
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException error) {
      throw new IOException(name + " is not valid UTF-8", error);
    }
  }
}
