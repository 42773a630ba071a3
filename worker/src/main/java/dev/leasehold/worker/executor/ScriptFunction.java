package dev.leasehold.worker.executor;

/**
 * A method, query, hook or tick function of one release; {@code qualifiedName} is {@code
 * type.name}.
 */
public record ScriptFunction(int release, String qualifiedName) {}
