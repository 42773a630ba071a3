package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.load.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves and prints violations when they are found, so that a run that ends early loses none. */
final class ViolationLog implements Violations.Listener {
  private final Consumer<String> progress;
  private final Path directory;
  private @Nullable Path file;

  /** The first violation creates a file in {@code directory}. */
  ViolationLog(Path directory, Consumer<String> progress) {
    this.directory = directory;
    this.progress = progress;
  }

  @Override
  public void onViolation(String description, boolean isExample) {
    if (isExample) {
      progress.accept("VIOLATION: " + description);
    }
    try {
      if (file == null) {
        file = Files.createTempFile(directory, "leasehold-violations-", ".txt");
        progress.accept("Writing all violations to " + file);
      }
      Files.writeString(file, description + "\n", StandardOpenOption.APPEND);
    } catch (IOException e) {
      progress.accept("VIOLATION, not saved (" + e + "): " + description);
    }
  }
}
