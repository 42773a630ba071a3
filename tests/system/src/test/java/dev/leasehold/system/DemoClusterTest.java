package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plays the example game of {@code leasehold demo} in a browser. */
class DemoClusterTest {
  @TempDir Path directory;

  @Test
  void demoServesPlayableGame() throws Exception {
    runBrowserTest("game.test.js", directory);
  }

  static void runBrowserTest(String testFile, Path directory) throws Exception {
    String home = System.getProperty("leasehold.home");
    Path outputFile = directory.resolve("game.log");
    Process process =
        new ProcessBuilder(
                "node",
                Path.of(home, "tests/system/src/test/js", testFile).toString(),
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Dleasehold.home=" + home,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "demo",
                "--port=0")
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    if (!process.waitFor(3, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
  }
}
