package dev.leasehold.script;

/**
 * A handler with outstanding operations.
 *
 * @param hasReplied whether an earlier step gave the handler's result or failure
 */
public record SuspendedHandler(
    long id,
    int release,
    Invocation invocation,
    byte[] attachment,
    int stepCount,
    boolean hasReplied) {}
