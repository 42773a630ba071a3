package dev.leasehold.protocol.release;

/**
 * One of a type's {@code indexes}.
 *
 * @param id a hash of everything that determines the keys, so that a changed index is a new one
 * @param functionId as {@code id}, but a migration leaves it unchanged
 */
public record IndexManifest(String name, long id, long functionId) {}
