package dev.leasehold.transport.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets a process run for only a fifth of the time, by SIGSTOP and SIGCONT. */
public final class Throttle {
  private static final Duration RUNNING_TIME = Duration.ofMillis(20);
  private static final Duration STOPPED_TIME = Duration.ofMillis(80);

  private final ProcessHandle process;
  private volatile boolean isEnding;
  private @Nullable CompletableFuture<?> loop;

  public Throttle(ProcessHandle process) {
    this.process = process;
  }

  public void start() {
    loop =
        CompletableFuture.runAsync(
            this::sendSignals, task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Returns once the process runs normally again. */
  public void stop() {
    isEnding = true;
    requireNonNull(loop).join();
  }

  /** Uses one shell, because a process for each signal would take longer than the intervals. */
  private void sendSignals() {
    try {
      Process shell =
          new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try (Writer commands = shell.outputWriter(UTF_8)) {
        while (!isEnding && process.isAlive()) {
          commands.append("kill -s STOP " + process.pid() + "\n").flush();
          Polling.sleepFor(STOPPED_TIME);
          commands.append("kill -s CONT " + process.pid() + "\n").flush();
          Polling.sleepFor(RUNNING_TIME);
        }
      }
      shell.onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
