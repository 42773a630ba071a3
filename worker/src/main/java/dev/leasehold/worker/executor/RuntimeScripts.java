package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The sources of the {@link RuntimeTypes}. They are not stored with a release, so a later version
 * of a function that suspends must replay the handlers of this one.
 */
final class RuntimeScripts {
  /** The world's {@code leasehold.json} replaces this file. */
  private static final String SETTINGS_PATH = "lib/leasehold-settings.json";

  private static final Map<String, String> SOURCES =
      Stream.concat(
              RuntimeTypes.ALL.stream().map(type -> type.name() + ".js"),
              Stream.of("lib/leasehold-queue.js", SETTINGS_PATH))
          .collect(
              Collectors.toMap(
                  path -> ModulePaths.SCRIPT_DIRECTORY + path, RuntimeScripts::readSource));

  private static final Map<Release, Release> EXTENDED_RELEASES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private RuntimeScripts() {}

  /**
   * Returns the same instance each time, because a shared engine creates a context for each
   * instance.
   */
  static Release addToRelease(Release release) {
    return EXTENDED_RELEASES.computeIfAbsent(release, RuntimeScripts::extendRelease);
  }

  private static Release extendRelease(Release release) {
    Map<String, String> sources = new TreeMap<>(release.sources());
    sources.putAll(SOURCES);
    String settings = sources.get(ModulePaths.SETTINGS_FILE);
    if (settings != null) {
      sources.put(ModulePaths.SCRIPT_DIRECTORY + SETTINGS_PATH, settings);
    }
    List<TypeManifest> types = new ArrayList<>(release.manifest().types());
    types.addAll(RuntimeTypes.ALL);
    return new Release(
        release.number(),
        sources,
        new ReleaseManifest(types, release.manifest().loadTimeMillis()),
        release.canary(),
        release.reversals(),
        release.replacedVersions(),
        release.copiedRelease());
  }

  private static String readSource(String path) {
    try (InputStream input = requireNonNull(RuntimeScripts.class.getResourceAsStream(path), path)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
