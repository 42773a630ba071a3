package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the Node.js tests of {@code @leasehold/client/testing}, and the code in the pages that
 * describe it.
 */
class ScriptTestingTest {
  private static final Path HOME = Path.of(System.getProperty("leasehold.home"));
  private static final Pattern FILE_BLOCK =
      Pattern.compile("```[jt]s\n(// ((?:scripts|test)/\\S+)\n.*?)```", Pattern.DOTALL);

  @Test
  void passesTestsOfPackageAndInitAndDocumentation(@TempDir Path world) throws Exception {
    CommandResult.execute("init", world).requireSuccess();
    Files.createSymbolicLink(world.resolve("node_modules"), HOME.resolve("node_modules"));
    List<Path> testFiles = new ArrayList<>();
    testFiles.add(HOME.resolve("tests/system/src/test/js/test-world.test.js"));
    testFiles.add(Path.of("src/test/js/example-game.test.js").toAbsolutePath());
    writeFilesOfPage("script-tests.md", world);
    testFiles.addAll(listTestFiles(world));
    Path recipes = world.resolve("recipes");
    writeFilesOfPage("recipes.md", recipes);
    copyRecipeTests(recipes);
    testFiles.addAll(listTestFiles(recipes));

    // One Node.js process imports all files, so that they share one JVM.
    ProcessBuilder builder =
        new ProcessBuilder(
            "node",
            "--test-reporter=spec",
            Files.write(
                    world.resolve("all.js"),
                    testFiles.stream().map(file -> "import \"" + file.toUri() + "\";").toList())
                .toString());
    builder.environment().put("LEASEHOLD_BIN", writeLauncher(world).toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Path outputFile = world.resolve("output.txt");
    Process node = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      assertThat(node.waitFor(5, TimeUnit.MINUTES)).as("Node.js has exited").isTrue();
      String output = Files.readString(outputFile);
      System.out.println(output);
      assertThat(node.exitValue()).as(output).isZero();
    } finally {
      node.descendants().forEach(ProcessHandle::destroy);
      node.destroy();
    }
  }

  /** Writes each code block whose first line is a comment with its path. */
  private static void writeFilesOfPage(String page, Path world) throws IOException {
    List<MatchResult> blocks =
        FILE_BLOCK.matcher(Files.readString(HOME.resolve("docs/" + page))).results().toList();
    assertThat(blocks).as(page).isNotEmpty();
    for (MatchResult block : blocks) {
      Path file = world.resolve(block.group(2));
      Files.createDirectories(file.getParent());
      Files.writeString(file, block.group(1));
    }
  }

  private static void copyRecipeTests(Path world) throws IOException {
    Path directory = Files.createDirectories(world.resolve("test"));
    try (Stream<Path> files = Files.list(HOME.resolve("tests/system/src/test/js/recipes"))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
  }

  private static List<Path> listTestFiles(Path world) throws IOException {
    try (Stream<Path> files = Files.list(world.resolve("test"))) {
      List<Path> testFiles =
          files.filter(file -> file.toString().endsWith(".test.js")).sorted().toList();
      assertThat(testFiles).as(world.toString()).isNotEmpty();
      return testFiles;
    }
  }

  /** {@code bin/leasehold} would build the checkout again. */
  private static Path writeLauncher(Path directory) throws IOException {
    Files.copy(HOME.resolve("bin/common.options"), directory.resolve("launcher.options"));
    Path launcher =
        Files.writeString(
            directory.resolve("launcher"),
            """
        #!/bin/sh
        exec "$JAVA_HOME/bin/java" "@$0.options" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC dev.leasehold.cli.Main "$@"
        """);
    return Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }
}
