package dev.leasehold.testkit.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The scripts that {@link Workload} calls.
 *
 * <p>The world has any number of revisions, starting at 1. Each even revision raises {@code
 * stateVersion} and migrates the state; each odd one changes only code.
 */
public final class TestWorld {
  /** Every tick whose number is a multiple of this calls the counter's peer. */
  static final int PEER_CALL_TICK_PERIOD = 8;

  private static final List<String> RESOURCE_PATHS =
      List.of(
          "scripts/consumable.js",
          "scripts/container.js",
          "scripts/counter.js",
          "scripts/creature.js",
          "scripts/trader.js",
          "scripts/lib/counting.js",
          "scripts/lib/holding.js",
          "scripts/lib/log.js");

  private TestWorld() {}

  /** Returns the source text by path, such as {@code scripts/counter.js}, in path order. */
  public static Map<String, String> getSources(int revision) {
    Map<String, String> sources = readSources(TestWorld.class, "world/", RESOURCE_PATHS);
    sources.put(
        "scripts/lib/revision.js",
        "export const REVISION = "
            + revision
            + ";\nexport const STATE_VERSION = "
            + getStateVersion(revision)
            + ";\n");
    return sources;
  }

  /** Returns the text of each resource {@code prefix + path} beside {@code owner}, by path. */
  public static Map<String, String> readSources(Class<?> owner, String prefix, List<String> paths) {
    Map<String, String> sources = new TreeMap<>();
    for (String path : paths) {
      try (InputStream input =
          Objects.requireNonNull(owner.getResourceAsStream(prefix + path), path)) {
        sources.put(path, new String(input.readAllBytes(), StandardCharsets.UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sources;
  }

  /** Writes a deployable world into {@code worldDirectory}, which it returns. */
  public static Path writeTo(Path worldDirectory, int revision) throws IOException {
    Files.createDirectories(worldDirectory.resolve("scripts/lib"));
    for (var source : getSources(revision).entrySet()) {
      Files.writeString(worldDirectory.resolve(source.getKey()), source.getValue());
    }
    return worldDirectory;
  }

  /** Returns the tick interval of a {@code counter} or {@code creature} object. */
  public static int getTickIntervalMillis(String objectId) {
    return objectId.startsWith("creature/") ? 2000 : 500;
  }

  static int getStateVersion(int revision) {
    return revision / 2 + 1;
  }
}
