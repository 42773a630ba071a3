package dev.leasehold.admin.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupCachesTest {
  private static final String PROFILE_OPTIONS = JvmOptions.formatFileOption("profiles.options");

  @Test
  void prefersTheProfilesOfTheRole(@TempDir Path directory) throws IOException {
    StartupCaches caches = createCaches(directory, "startup", "worker", "store");

    assertThat(caches.selectOptions(NodeRole.STORE, true, List.of()))
        .contains(formatOption(directory, "store"), PROFILE_OPTIONS);
    assertThat(caches.selectOptions(NodeRole.WORKER, true, List.of()))
        .contains(formatOption(directory, "worker"), PROFILE_OPTIONS);
    assertThat(caches.selectOptions(NodeRole.GATEWAY, true, List.of()))
        .contains(formatOption(directory, "worker"), PROFILE_OPTIONS);
  }

  @Test
  void usesTheClassesAloneWithoutProfilesOrWithoutC2(@TempDir Path directory) throws IOException {
    StartupCaches caches = createCaches(directory, "startup", "worker");

    assertThat(caches.selectOptions(NodeRole.STORE, true, List.of()))
        .contains(formatOption(directory, "startup"))
        .doesNotContain(PROFILE_OPTIONS);
    assertThat(caches.selectOptions(NodeRole.WORKER, false, List.of()))
        .contains(formatOption(directory, "startup"))
        .doesNotContain(PROFILE_OPTIONS);
  }

  @Test
  void selectsNoCacheIfThereIsNoneOrTheNodeRecordsOne(@TempDir Path directory) throws IOException {
    assertThat(new StartupCaches(null).selectOptions(NodeRole.WORKER, true, List.of())).isEmpty();
    assertThat(createCaches(directory).selectOptions(NodeRole.WORKER, true, List.of())).isEmpty();
    assertThat(
            createCaches(directory, "startup", "worker")
                .selectOptions(NodeRole.WORKER, true, List.of("-XX:AOTMode=record")))
        .isEmpty();
  }

  private static StartupCaches createCaches(Path directory, String... names) throws IOException {
    for (String name : names) {
      Files.createFile(directory.resolve(name + ".aot"));
    }
    return new StartupCaches(directory);
  }

  private static String formatOption(Path directory, String name) {
    return "-XX:AOTCache=" + directory.resolve(name + ".aot");
  }
}
