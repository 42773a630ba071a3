package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LineReaderTest {
  @Test
  void skipsByteOrderMarksAndBlankLinesButCountsThem() throws IOException {
    assertThat(readLines("\uFEFFa\r\n\r\n \t\n\uFEFFb\n\nc".getBytes(UTF_8)))
        .containsExactly("1:a\r", "4:b", "6:c");
  }

  @Test
  void readsLinesThatExceedTheBufferAndTheBatch() throws IOException {
    String longLine = "x".repeat(LineReader.BATCH_BYTES + 1);

    assertThat(readLines(("a\n" + longLine + "\nb\n").getBytes(UTF_8)))
        .containsExactly("1:a", "2:" + longLine, "3:b");
  }

  @Test
  void refusesUtf16() {
    assertThatThrownBy(() -> readLines("{}".getBytes(StandardCharsets.UTF_16)))
        .hasMessageContainingAll("line 1", "save the file as UTF-8");
  }

  private static List<String> readLines(byte[] content) throws IOException {
    LineReader reader = new LineReader("input", new ByteArrayInputStream(content));
    List<String> lines = new ArrayList<>();
    for (var batch = reader.readBatch(); !batch.isEmpty(); batch = reader.readBatch()) {
      batch.forEach(line -> lines.add(line.number() + ":" + new String(line.json(), UTF_8)));
    }
    return lines;
  }
}
