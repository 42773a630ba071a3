package dev.leasehold.benchmark.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The scripts of the benchmark world: the example world of version 0.1.0. They are frozen, so that
 * the results of different versions stay comparable.
 */
public final class WorldScripts {
  private static final List<String> PATHS =
      List.of(
          "scripts/auction.js",
          "scripts/bag.js",
          "scripts/door.js",
          "scripts/item.js",
          "scripts/lib/arguments.js",
          "scripts/lib/errors.js",
          "scripts/lib/grid.js",
          "scripts/lib/items.js",
          "scripts/lib/millbrook.js",
          "scripts/orc.js",
          "scripts/player.js",
          "scripts/room.js",
          "scripts/shop.js",
          "scripts/zone.js");

  private WorldScripts() {}

  /** Returns a mutable map from each script's path to its source. */
  public static SortedMap<String, String> readSources() throws IOException {
    SortedMap<String, String> sources = new TreeMap<>();
    for (String path : PATHS) {
      try (InputStream input = requireNonNull(WorldScripts.class.getResourceAsStream(path), path)) {
        sources.put(path, new String(input.readAllBytes(), UTF_8));
      }
    }
    return sources;
  }
}
