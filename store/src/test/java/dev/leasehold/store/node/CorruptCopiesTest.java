package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorruptCopiesTest {
  @TempDir Path directory;

  private CorruptCopies openCopies() {
    return new CorruptCopies(directory.resolve("corrupt"));
  }

  private void addCopies(String groupName, String... fileNames) throws IOException {
    for (String fileName : fileNames) {
      Path replica = Files.createDirectory(directory.resolve(groupName));
      Files.createFile(replica.resolve(fileName));
      assertThat(openCopies().addCopy(replica).resolve(fileName)).exists();
    }
  }

  private List<String> listFileNames() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).map(path -> path.getFileName().toString()).toList();
    }
  }

  @Test
  void keepsFirstUnrecoveredCopyAndLatestOfEachGroup() throws IOException {
    addCopies("control", "control-1");
    addCopies("shard-0", "1", "2", "3");
    assertThat(listFileNames()).containsExactlyInAnyOrder("control-1", "1", "3");

    openCopies().markRecovered();
    assertThat(listFileNames()).containsExactlyInAnyOrder("control-1", "1");

    addCopies("shard-0", "4", "5", "6");
    assertThat(listFileNames()).containsExactlyInAnyOrder("control-1", "4", "6");
  }
}
