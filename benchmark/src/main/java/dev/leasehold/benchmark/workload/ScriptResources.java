package dev.leasehold.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads the scripts that are packaged with the benchmarks. */
public final class ScriptResources {
  private ScriptResources() {}

  /** Returns the sources of the resources {@code scripts/NAME.js} beside {@code owner}, by path. */
  public static SortedMap<String, String> readScripts(Class<?> owner, String... names)
      throws IOException {
    SortedMap<String, String> sources = new TreeMap<>();
    for (String name : names) {
      String path = "scripts/" + name + ".js";
      try (InputStream input = requireNonNull(owner.getResourceAsStream(path), path)) {
        sources.put(path, new String(input.readAllBytes(), UTF_8));
      }
    }
    return sources;
  }
}
