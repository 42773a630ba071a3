package dev.leasehold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.ScriptEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  @Test
  void createsValidWorldAndNeverOverwritesIt(@TempDir Path directory) throws IOException {
    Path world = directory.resolve("game");
    assertThat(Main.createCommandLine().execute("init", world.toString())).isZero();
    assertThat(ScriptEngine.validate(WorldFiles.readScripts(world)).types())
        .extracting(TypeManifest::name)
        .containsExactly("mine", "player");

    Files.writeString(world.resolve("scripts/mine.js"), "edited");
    Files.writeString(world.resolve("leasehold.d.ts"), "outdated");
    assertThat(Main.createCommandLine().execute("init", world.toString())).isOne();
    assertThat(Main.createCommandLine().execute("init", "--update-types", world.toString()))
        .isZero();
    assertThat(world.resolve("scripts/mine.js")).hasContent("edited");
    assertThat(world.resolve("leasehold.d.ts")).content().contains("defineObject");
  }

  @Test
  void keepsPackageFileOfExistingProject(@TempDir Path project) throws IOException {
    Files.writeString(project.resolve("package.json"), "{}");
    assertThat(Main.createCommandLine().execute("init", project.toString())).isZero();
    assertThat(project.resolve("package.json")).hasContent("{}");
    assertThat(project.resolve("scripts/mine.js")).exists();
  }
}
