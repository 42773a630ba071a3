package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/tutorial.md, saves its scripts, and compares the output that it shows.
 */
class TutorialClusterTest {
  private static final Pattern BLOCK = Pattern.compile("```(\\w+)\n(.*?)```", Pattern.DOTALL);
  private static final Pattern COMMAND = Pattern.compile("\\$ leasehold (.*)\n([^$]*)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private DevProcess dev;
  private int releaseNumber = 1;
  private int callCount;

  @AfterEach
  void stopDev() {
    if (dev != null) {
      dev.close();
    }
  }

  @Test
  void givesOutputThatTutorialShows() throws Exception {
    Matcher block =
        BLOCK.matcher(
            Files.readString(Path.of(System.getProperty("leasehold.home"), "docs/tutorial.md")));
    while (block.find()) {
      if (block.group(1).equals("js")) {
        saveScript(block.group(2));
        continue;
      }
      assertThat(block.group(2)).startsWith("$ leasehold ");
      for (Matcher command = COMMAND.matcher(block.group(2)); command.find(); ) {
        runCommand(List.of(command.group(1).replace("'", "").split(" ")), command.group(2));
      }
    }
    assertThat(releaseNumber).isEqualTo(2);
    assertThat(callCount).isPositive();
  }

  /** The script's first line is a comment with its path. */
  private void saveScript(String source) throws Exception {
    Path file = directory.resolve(source.substring("// ".length(), source.indexOf('\n')));
    Files.move(
        Files.writeString(directory.resolve("script.tmp"), source),
        file,
        StandardCopyOption.ATOMIC_MOVE);
    dev.waitForOutput("Release " + ++releaseNumber + " is active");
  }

  private void runCommand(List<String> arguments, String expectedOutput) throws Exception {
    switch (arguments.getFirst()) {
      case "init" ->
          CommandResult.execute("init", directory.resolve(arguments.get(1))).requireSuccess();
      case "dev" ->
          dev =
              DevProcess.start(
                  directory,
                  List.of(
                      System.getProperty("java.home") + "/bin/java",
                      "-XX:TieredStopAtLevel=1",
                      "-cp",
                      System.getProperty("java.class.path"),
                      Main.class.getName(),
                      "dev",
                      arguments.get(1),
                      "--port",
                      "0"));
      default -> runCall(arguments, expectedOutput);
    }
  }

  private void runCall(List<String> arguments, String expectedOutput) {
    CommandResult result =
        CommandResult.execute(
            Stream.concat(
                    arguments.stream(),
                    Stream.of("--data-dir=" + directory.resolve("game/.leasehold")))
                .toArray());
    if (expectedOutput.startsWith("error: ")) {
      assertThat(result.requireFailure()).startsWith(expectedOutput.replace(" ...\n", ""));
    } else {
      assertThat(result.requireSuccess())
          .as("%s", arguments)
          .isEqualToIgnoringWhitespace(expectedOutput);
    }
    callCount++;
  }
}
