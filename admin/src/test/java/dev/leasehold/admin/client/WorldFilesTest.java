package dev.leasehold.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorldFilesTest {
  @ParameterizedTest
  @CsvSource({"Leasehold.JSON, leasehold.json", "scripts/shop.JS, scripts/shop.js"})
  void namesFileThatItsCaseWouldExclude(String path, String expectedPath, @TempDir Path world)
      throws IOException {
    Files.writeString(Files.createDirectory(world.resolve("scripts")).resolve("player.js"), "");
    Path file = Files.writeString(world.resolve(path), "{}");

    assertThatThrownBy(() -> WorldFiles.readScripts(world))
        .hasMessageContainingAll(path, "lower case");

    Files.delete(file);
    Files.writeString(world.resolve(expectedPath), "{}");
    assertThat(WorldFiles.readScripts(world)).containsKey(expectedPath);
  }
}
