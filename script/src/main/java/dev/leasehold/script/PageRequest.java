package dev.leasehold.script;

import org.jspecify.annotations.Nullable;

/**
 * One call of {@code ctx.inventory.list}.
 *
 * @param after the last item of the previous page
 * @param afterSequence the {@link CustodyView#getItemSequence} of {@code after} when it ended a
 *     page of the same handler, or null
 * @param caller with {@code handlerName}, distinguishes listings that span several handlers
 */
public record PageRequest(
    @Nullable String type,
    @Nullable String after,
    @Nullable Long afterSequence,
    int limit,
    @Nullable String caller,
    String handlerName) {}
