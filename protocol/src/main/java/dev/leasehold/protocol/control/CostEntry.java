package dev.leasehold.protocol.control;

/**
 * The recent cost of one object or method on one worker.
 *
 * @param name an object ID, or {@code type.method}
 */
public record CostEntry(String name, double turnsPerSecond, double cpuMillisPerSecond) {}
