package dev.leasehold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Create a small world, with a test and types for editors.")
final class InitCommand implements Callable<Integer> {
  private static final String TYPES_FILE = "leasehold.d.ts";
  private static final List<String> WORLD_FILES =
      List.of(
          TYPES_FILE,
          "jsconfig.json",
          "scripts/mine.js",
          "scripts/player.js",
          "scripts/lib/rules.js");
  private static final List<String> JAVASCRIPT_TEST_FILES =
      List.of("package.json", "test/player.test.js");
  private static final List<String> TYPESCRIPT_FILES =
      List.of(
          TYPES_FILE,
          "package.json",
          "tsconfig.json",
          "test/tsconfig.json",
          "test/player.test.ts",
          "scripts/mine.ts",
          "scripts/player.ts",
          "scripts/lib/rules.ts");

  @Parameters(
      paramLabel = "DIR",
      description = "The world's directory. No existing file is replaced.")
  private Path directory = Path.of("");

  @CommandLine.Option(
      names = "--update-types",
      description = "Only replace " + TYPES_FILE + " with that of this version.")
  private boolean updateTypes;

  @CommandLine.Option(
      names = "--typescript",
      description = "Write the scripts in TypeScript, with a package.json for esbuild.")
  private boolean usesTypeScript;

  @CommandLine.Spec private CommandLine.Model.@Nullable CommandSpec specification;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = requireNonNull(specification).commandLine().getOut();
    if (updateTypes) {
      writeFile(TYPES_FILE);
      output.println("Wrote " + directory.resolve(TYPES_FILE));
      return 0;
    }
    List<String> names = usesTypeScript ? TYPESCRIPT_FILES : WORLD_FILES;
    Path existing = findExistingPath(names);
    if (existing != null) {
      throw new IllegalArgumentException(
          existing + " already exists; choose another directory, or use --update-types");
    }
    // A JavaScript world needs no package.json, so it can be added to an existing project.
    Path testConflict = usesTypeScript ? null : findExistingPath(JAVASCRIPT_TEST_FILES);
    for (String name : names) {
      writeFile(name);
    }
    for (String name :
        usesTypeScript || testConflict != null ? List.<String>of() : JAVASCRIPT_TEST_FILES) {
      writeFile(name);
    }
    output.printf(
        "Created a world in %1$s. Run it, then call it from another terminal:%n%n%3$s  leasehold dev %1$s%n  leasehold call --data-dir %2$s player/ann dig%n",
        directory,
        directory.resolve(".leasehold"),
        usesTypeScript ? "  npm install --prefix %s%n".formatted(directory) : "");
    if (testConflict == null) {
      output.printf(
          "%nRun its test with Node.js:%n%n  npm install --prefix %1$s%n  npm test --prefix %1$s%n",
          directory);
    } else {
      output.printf("%nNo test was written, because %s already exists.%n", testConflict);
    }
    return 0;
  }

  private @Nullable Path findExistingPath(List<String> names) {
    return names.stream()
        .map(name -> directory.resolve(name.replaceFirst("/.*", "")))
        .filter(path -> Files.exists(path, LinkOption.NOFOLLOW_LINKS))
        .findFirst()
        .orElse(null);
  }

  private void writeFile(String name) throws IOException {
    Path file = directory.resolve(name).toAbsolutePath();
    Files.createDirectories(requireNonNull(file.getParent()));
    boolean isTypeScript = name.endsWith(".ts") && !name.equals(TYPES_FILE);
    String variant = usesTypeScript && name.endsWith(".json") ? "typescript/" : "";
    String resource = "world/" + variant + (isTypeScript ? name.replace(".ts", ".js") : name);
    try (InputStream input =
        requireNonNull(InitCommand.class.getResourceAsStream(resource), name)) {
      // The client package is not in the npm registry, so the world links to that of this
      // installation.
      String clientLink = "file:" + Installation.getHomeDirectory().resolve("clients/typescript");
      String text =
          new String(input.readAllBytes(), UTF_8)
              .replace("\"CLIENT_LINK\"", TextNode.valueOf(clientLink).toString());
      // The scripts of both languages differ only in where a parameter's type stands.
      Files.writeString(
          file,
          isTypeScript ? text.replaceAll("/\\*\\* @type \\{(.*)} \\*/ (\\{.*?})", "$2: $1") : text);
    }
  }
}
