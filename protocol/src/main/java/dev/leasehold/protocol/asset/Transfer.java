package dev.leasehold.protocol.asset;

import org.jspecify.annotations.Nullable;

/**
 * An exchange leg that moves an amount of one currency between two objects.
 *
 * @param dataJson the leg's {@code data} as JSON text, or null if it has none
 */
public record Transfer(
    String currency, long amount, String from, String to, @Nullable String dataJson) {}
