package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * Loads the product's classes again, with one source file changed. Defects therefore exist only in
 * tests.
 */
final class MutantClassLoader extends ClassLoader {
  private static final String SIMULATOR = "dev.leasehold.testkit.simulation.";

  private final List<String> reloadedPrefixes;

  private final Path classDirectory;

  MutantClassLoader(Path sourceFile, Map<String, String> replacements, Path classDirectory)
      throws IOException {
    super(MutantClassLoader.class.getClassLoader());
    this.classDirectory = classDirectory;
    reloadedPrefixes = selectReloadedPrefixes(sourceFile.getParent());
    String source = Files.readString(sourceFile);
    for (Map.Entry<String, String> replacement : replacements.entrySet()) {
      assertThat(source).containsOnlyOnce(replacement.getKey());
      source = source.replace(replacement.getKey(), replacement.getValue());
    }
    Path mutantFile = Files.writeString(classDirectory.resolve(sourceFile.getFileName()), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    System.getProperty("java.class.path"),
                    "-d",
                    classDirectory.toString(),
                    mutantFile.toString()))
        .isZero();
  }

  /**
   * Sharing the other classes saves their loading and compilation. That is impossible if a reloaded
   * record has a codec, which only its own class loader can generate.
   */
  private static List<String> selectReloadedPrefixes(Path packageDirectory) {
    if (packageDirectory.endsWith("shard/leader")) {
      return List.of(
          SIMULATOR, "dev.leasehold.store.shard.leader.", "dev.leasehold.store.shard.Shard");
    }
    return packageDirectory.endsWith("gateway/forwarding")
        ? List.of(SIMULATOR, "dev.leasehold.gateway.")
        : List.of("dev.leasehold.");
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (reloadedPrefixes.stream().noneMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String path = name.replace('.', '/') + ".class";
    Path mutantClass = classDirectory.resolve(path);
    try (InputStream input =
        Files.exists(mutantClass) ? Files.newInputStream(mutantClass) : getResourceAsStream(path)) {
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException error) {
      throw new ClassNotFoundException(name, error);
    }
  }
}
