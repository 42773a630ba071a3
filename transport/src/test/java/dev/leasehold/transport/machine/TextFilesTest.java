package dev.leasehold.transport.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFilesTest {
  @TempDir Path directory;

  @Test
  void readsUtf8AndRefusesOtherBytes() throws IOException {
    Path file = Files.writeString(directory.resolve("name.json"), "Zoë");
    assertThat(TextFiles.readUtf8(file)).isEqualTo("Zoë");
    Files.write(file, new byte[] {'Z', 'o', (byte) 0xEB});
    assertThatThrownBy(() -> TextFiles.readUtf8(file)).hasMessage(file + " is not valid UTF-8");
  }

  @Test
  void namesADirectory() {
    assertThatThrownBy(() -> TextFiles.readUtf8(directory))
        .hasMessage(directory + " is a directory; expected a file");
  }

  @Test
  void refusesAFileThatNoArrayCanHold() throws IOException {
    Path file = directory.resolve("sparse");
    try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }
    assertThatThrownBy(() -> TextFiles.readUtf8(file)).hasMessage(file + " is larger than 128 MiB");
  }
}
