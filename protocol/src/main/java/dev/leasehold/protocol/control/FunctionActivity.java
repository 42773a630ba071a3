package dev.leasehold.protocol.control;

/** The recent turns and script errors of one function of one release, on one executor. */
public record FunctionActivity(CostEntry cost, double errorsPerSecond) {}
