package dev.leasehold.protocol.asset;

import org.jspecify.annotations.Nullable;

/**
 * An exchange leg that moves one item between two holders.
 *
 * @param from null only when the item is being created
 * @param to null only when the item is being destroyed
 * @param dataJson the leg's {@code data} as JSON text, or null if it has none
 */
public record Move(
    String item, @Nullable String from, @Nullable String to, @Nullable String dataJson) {}
