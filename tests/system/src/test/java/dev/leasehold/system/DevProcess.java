package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A running {@code leasehold dev}, with both output streams in one file. */
record DevProcess(Process process, Path outputFile) implements AutoCloseable {
  /** Starts {@code command} in {@code workingDirectory}, and waits for its ready line. */
  static DevProcess start(Path workingDirectory, List<String> command) throws Exception {
    Path outputFile = Files.createTempFile(workingDirectory, "dev-", ".log");
    DevProcess dev =
        new DevProcess(
            new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start(),
            outputFile);
    try {
      dev.waitForOutput("Ready.");
      return dev;
    } catch (Exception | AssertionError e) {
      dev.close();
      throw e;
    }
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  URI readUrl() throws IOException {
    return URI.create(
        Pattern.compile("API: +(\\S+)")
            .matcher(readOutput())
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
  }

  void waitForOutput(String text) throws Exception {
    Polling.awaitCondition(
        outputFile + " contains " + text,
        () -> {
          assertThat(process.isAlive()).as(readOutput()).isTrue();
          return readOutput().contains(text);
        });
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
