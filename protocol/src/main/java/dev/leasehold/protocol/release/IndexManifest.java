package dev.leasehold.protocol.release;

/**
 * One of a type's {@code indexes}.
 *
 * @param id a hash of everything that determines the keys, so that a changed index is a new one
 */
public record IndexManifest(String name, long id) {}
