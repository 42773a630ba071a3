package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.logging.LogConfigurator;
import dev.leasehold.server.logging.OutOfMemoryExit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

class BlockedLogTest {
  @ParameterizedTest
  @CsvSource({"signal, 143", "outOfMemory, 3"})
  void runsAndExitsWhileNothingReadsStandardError(String cause, int expectedStatus)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                LoggingNode.class.getName(),
                cause)
            .start();
    try {
      assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(30));
      assertThat(process.exitValue()).isEqualTo(expectedStatus);
    } finally {
      process.destroyForcibly();
    }
  }

  static final class LoggingNode {
    public static void main(String[] arguments) throws Exception {
      LogConfigurator.useJsonLines("node");
      OutOfMemoryExit.install();
      for (int index = 0; index < 20_000; index++) {
        LoggerFactory.getLogger(LoggingNode.class).error("line {}", index);
      }
      if (arguments[0].equals("outOfMemory")) {
        throw new OutOfMemoryError("Java heap space");
      }
      // Libraries do the same in their shutdown hooks.
      Runtime.getRuntime().addShutdownHook(new Thread(System.err::flush));
      new ProcessBuilder("sh", "-c", "sleep 0.5; kill " + ProcessHandle.current().pid()).start();
      NodeProcesses.runUntilSignal(() -> CompletableFuture.completedFuture(true), () -> {});
    }
  }
}
