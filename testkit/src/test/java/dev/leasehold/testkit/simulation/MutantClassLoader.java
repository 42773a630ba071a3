package dev.leasehold.testkit.simulation;

import java.util.regex.Pattern;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * Loads the product's classes again, with one source file changed. Defects therefore exist only in
 * tests.
 */
final class MutantClassLoader extends ClassLoader {
  /** These use no mutated class, so all mutants share their compiled code and the scripts'. */
  private static final Pattern SHARED_CLASSES =
      Pattern.compile("dev.leasehold.(protocol|transport|script|testkit.history|testkit.simulation.SimulatedWorld)");

  private final Path classDirectory;

  MutantClassLoader(Path sourceFile, Map<String, String> replacements, Path classDirectory)
      throws IOException {
    super(MutantClassLoader.class.getClassLoader());
    this.classDirectory = classDirectory;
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

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.leasehold.") || SHARED_CLASSES.matcher(name).lookingAt()) {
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
