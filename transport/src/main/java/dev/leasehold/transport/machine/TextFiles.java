package dev.leasehold.transport.machine;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads text files that users supply. */
public final class TextFiles {
  private TextFiles() {}

  /** As {@link Files#readString}, with an error that names {@code file}. */
  public static String readUtf8(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException error) {
      throw new IOException(file + " is not valid UTF-8", error);
    }
  }
}
