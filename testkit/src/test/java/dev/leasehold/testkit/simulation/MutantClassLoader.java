package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * Loads the product's classes again, with one source file changed. Defects therefore exist only in
 * tests.
 *
 * <p>Mutants share a parent with two modules, unless they change one of those, so the script engine
 * warms up once. The parent's codec generator is itself changed, to define each codec with a lookup
 * from its record's class loader.
 */
final class MutantClassLoader extends ClassLoader {
  private static final Pattern SHARED_CLASSES =
      Pattern.compile("dev.leasehold.(protocol|script)\\.");
  private static @Nullable ClassLoader sharedParent;

  private final Map<String, byte[]> changedClasses;

  /** Each class loader defines its own copy. */
  public static final class LookupHolder {
    public static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

    private LookupHolder() {}
  }

  MutantClassLoader(Path sourceFile, Map<String, String> replacements, Path classDirectory)
      throws IOException {
    this(
        SHARED_CLASSES.matcher(sourceFile.toString().replace('/', '.')).find()
            ? MutantClassLoader.class.getClassLoader()
            : getSharedParent(classDirectory),
        compileSource(sourceFile, replacements, classDirectory));
  }

  private MutantClassLoader(ClassLoader parent, Map<String, byte[]> changedClasses) {
    super(parent);
    this.changedClasses = changedClasses;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    boolean isShared =
        getParent() instanceof MutantClassLoader && SHARED_CLASSES.matcher(name).lookingAt();
    if (isShared || !name.startsWith("dev.leasehold.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String path = name.replace('.', '/') + ".class";
    try (InputStream original = getResourceAsStream(path)) {
      byte[] bytes =
          changedClasses.containsKey(path) ? changedClasses.get(path) : original.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException error) {
      throw new ClassNotFoundException(name, error);
    }
  }

  private static synchronized ClassLoader getSharedParent(Path classDirectory) throws IOException {
    if (sharedParent == null) {
      Path generator =
          Path.of(
              System.getProperty("leasehold.home"),
              "protocol/src/main/java/dev/leasehold/protocol/codec/CodecClass.java");
      String lookup =
          "(MethodHandles.Lookup) type.getClassLoader().loadClass(\"%s\").getField(\"LOOKUP\").get(null)"
              .formatted(LookupHolder.class.getName());
      sharedParent =
          new MutantClassLoader(
              MutantClassLoader.class.getClassLoader(),
              compileSource(generator, Map.of("MethodHandles.lookup()", lookup), classDirectory));
    }
    return sharedParent;
  }

  /** Returns the class files by resource path. */
  private static Map<String, byte[]> compileSource(
      Path sourceFile, Map<String, String> replacements, Path classDirectory) throws IOException {
    String source = Files.readString(sourceFile);
    for (Map.Entry<String, String> replacement : replacements.entrySet()) {
      assertThat(source).containsOnlyOnce(replacement.getKey());
      source = source.replace(replacement.getKey(), replacement.getValue());
    }
    Path outputDirectory = Files.createTempDirectory(classDirectory, "mutant");
    Path mutantFile = Files.writeString(outputDirectory.resolve(sourceFile.getFileName()), source);
    String[] arguments = {
      "-proc:none",
      "-cp",
      System.getProperty("java.class.path"),
      "-d",
      outputDirectory.toString(),
      mutantFile.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    Map<String, byte[]> classes = new HashMap<>();
    try (Stream<Path> files = Files.walk(outputDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        classes.put(outputDirectory.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
    return classes;
  }
}
