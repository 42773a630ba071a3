package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.cli.Main;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DevClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void swapsOnSaveKeepsReleaseAfterErrorAndKeepsDataAcrossKill() throws Exception {
    writeScript("ctx.state.count += 1");
    Files.writeString(
        Files.createDirectory(directory.resolve("my world/public")).resolve("index.html"),
        "game page");
    try (DevProcess dev = startDev()) {
      assertThat(callAdd()).isEqualTo(1);
      assertThat(getDataDirectory().resolve(".gitignore")).hasContent("*");
      try (InputStream page = dev.readUrl().resolve("/").toURL().openStream()) {
        assertThat(page).hasContent("game page");
      }

      writeScript("ctx.state.count += 10");
      dev.waitForOutput("Release 2 is active");
      assertThat(callAdd()).isEqualTo(11);

      writeScript("ctx.state.count +* 100");
      dev.waitForOutput("The previous release keeps running");
      assertThat(callAdd()).isEqualTo(21);
      assertThat(dev.readOutput())
          .contains("scripts/counter.js:4", "ctx.state.count +* 100")
          .doesNotContainIgnoringCase("warn");
      assertThat(
              CommandResult.execute("cluster", "down", "--data-dir", getDataDirectory())
                  .requireFailure())
          .contains("is in use");

      writeScript("ctx.state.count += 50");
      dev.waitForOutput("Release 3 is active");
    }

    writeScript("ctx.state.count += 100");
    try (DevProcess dev = startDev()) {
      // The counter is inactive now. An active one could migrate, which would rule out release 6.
      dev.waitForOutput("Release 4 is active");
      Path script = directory.resolve("my world/scripts/counter.js");
      String source = Files.readString(script);
      Files.writeString(
          script, source.replace("init:", "stateVersion: 2, migrations: { 2() {} }, init:"));
      dev.waitForOutput("Release 5 is active");
      Files.writeString(script, source);
      dev.waitForOutput("Release 6 is active");
      assertThat(callAdd()).isEqualTo(121);
      verifyRefusalToRemoveMethodOfTimer(dev);
      verifyChecksOfRestoredTypeAndChangedMigration();
    }
  }

  private void verifyRefusalToRemoveMethodOfTimer(DevProcess dev) throws Exception {
    writeScript("(ctx.setTimer('alarm', 3_600_000, 'add'), 0)");
    dev.waitForOutput("Release 7 is active");
    callAdd();
    Path script = directory.resolve("my world/scripts/counter.js");
    String source = Files.readString(script);

    Files.writeString(script, source.replace("add", "increment"));
    dev.waitForOutput("The previous release keeps running");
    assertThat(dev.readOutput()).contains("pending timer of counter/1");

    CommandResult.execute(
            "deploy", directory.resolve("my world"), "--force", "--data-dir", getDataDirectory())
        .requireSuccess();
    Files.writeString(script, source);
    dev.waitForOutput("Release 9 is active");
  }

  /** Requires a pending timer of {@code counter/1} that names {@code add}. */
  private void verifyChecksOfRestoredTypeAndChangedMigration() throws IOException {
    deployType("box", "", "--force").requireSuccess();
    Path file = directory.resolve("box.jsonl");
    Files.writeString(file, "{\"id\":\"box/inactive\",\"state\":{}}");
    CommandResult.execute("import", file, "--data-dir", getDataDirectory()).requireSuccess();
    String migration = "stateVersion: 2, migrations: { 2(state) { %s } },";
    String failingMigration = migration.formatted("state.bag.size = 1;");
    deployType("box", migration.formatted(""), "--check-all").requireSuccess();

    assertThat(deployType("box", failingMigration, "--dry-run").requireFailure())
        .contains("box/inactive cannot be migrated");
    deployType("box", failingMigration, "--force").requireSuccess();
    deployType("box", failingMigration + "autoCreate: false,", "--dry-run").requireSuccess();

    assertThat(deployType("counter", "", "--dry-run").requireFailure())
        .contains("pending timer of counter/1");
    deployType("counter", "methods: { add() {} },", "--dry-run").requireSuccess();
  }

  private CommandResult deployType(String typeName, String members, String option)
      throws IOException {
    Path world = directory.resolve("other world");
    Files.writeString(
        Files.createDirectories(world.resolve("scripts")).resolve(typeName + ".js"),
        """
        import { defineObject } from "leasehold";
        export default defineObject({ %s init: () => ({}) });
        """
            .formatted(members));
    return CommandResult.execute("deploy", world, option, "--data-dir", getDataDirectory());
  }

  /** Writes the file as some Windows editors do, with a byte order mark and CRLF. */
  private void writeScript(String expression) throws IOException {
    String source =
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ count: 0 }),
          methods: { add: (ctx) => %s },
        });
        """
            .formatted(expression);
    Files.writeString(
        Files.createDirectories(directory.resolve("my world/scripts")).resolve("counter.js"),
        "\uFEFF" + source.replace("\n", "\r\n"));
  }

  private DevProcess startDev() throws Exception {
    return DevProcess.start(
        directory,
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "dev",
            "my world",
            "--port",
            "0"));
  }

  private Path getDataDirectory() {
    return directory.resolve("my world/.leasehold");
  }

  private int callAdd() throws IOException {
    return CommandResult.execute("call", "counter/1", "add", "--data-dir", getDataDirectory())
        .requireJson()
        .asInt();
  }
}
