package dev.leasehold.protocol.release;

import java.util.Map;

/**
 * An immutable, numbered bundle of all scripts of a world.
 *
 * @param sources JavaScript source text by path, such as {@code scripts/orc.js}
 */
public record Release(int number, Map<String, String> sources, ReleaseManifest manifest) {}
