package dev.leasehold.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JsonArgumentsTest {
  @Test
  void suggestsNoParserOptionForNaN() {
    assertThatThrownBy(() -> JsonArguments.read("[NaN]"))
        .hasMessage("invalid JSON: Non-standard token 'NaN'");
  }

  @Test
  void namesFileAndEncodingOfUtf16File(@TempDir Path directory) throws IOException {
    for (Charset charset :
        List.of(StandardCharsets.UTF_16, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      Path file = Files.writeString(directory.resolve("arguments.json"), "{\"a\":1}", charset);

      assertThatThrownBy(() -> JsonArguments.read("@" + file))
          .hasMessageContainingAll(file.toString(), "UTF-8");
    }
  }
}
