package dev.leasehold.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Create a small world, with types for editors.")
final class InitCommand implements Callable<Integer> {
  private static final String TYPES_FILE = "leasehold.d.ts";
  private static final List<String> WORLD_FILES =
      List.of(
          TYPES_FILE,
          "jsconfig.json",
          "scripts/mine.js",
          "scripts/player.js",
          "scripts/lib/rules.js");

  @Parameters(
      paramLabel = "DIR",
      description = "The world's directory. No existing file is replaced.")
  private Path directory = Path.of("");

  @CommandLine.Option(
      names = "--update-types",
      description = "Only replace " + TYPES_FILE + " with that of this version.")
  private boolean updateTypes;

  @CommandLine.Spec private CommandLine.Model.@Nullable CommandSpec specification;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = requireNonNull(specification).commandLine().getOut();
    if (updateTypes) {
      writeFile(TYPES_FILE);
      output.println("Wrote " + directory.resolve(TYPES_FILE));
      return 0;
    }
    for (String name : List.of("scripts", "jsconfig.json", TYPES_FILE)) {
      if (Files.exists(directory.resolve(name), java.nio.file.LinkOption.NOFOLLOW_LINKS)) {
        throw new IllegalArgumentException(
            directory.resolve(name)
                + " already exists; choose another directory, or use --update-types");
      }
    }
    for (String name : WORLD_FILES) {
      writeFile(name);
    }
    output.printf(
        "Created a world in %1$s. Run it, then call it from another terminal:%n%n  leasehold dev %1$s%n  leasehold call --data-dir %2$s player/ann dig%n",
        directory, directory.resolve(".leasehold"));
    return 0;
  }

  private void writeFile(String name) throws IOException {
    Path file = directory.resolve(name).toAbsolutePath();
    Files.createDirectories(requireNonNull(file.getParent()));
    try (InputStream input =
        requireNonNull(InitCommand.class.getResourceAsStream("world/" + name), name)) {
      Files.write(file, input.readAllBytes());
    }
  }
}
