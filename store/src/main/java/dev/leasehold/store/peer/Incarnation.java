package dev.leasehold.store.peer;

/**
 * The latest process of a store node that the sender knows of.
 *
 * @param isRunning whether the sender has a recent status from that process
 */
public record Incarnation(String nodeName, long number, boolean isRunning) {}
