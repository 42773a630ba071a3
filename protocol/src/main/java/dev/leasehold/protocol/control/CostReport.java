package dev.leasehold.protocol.control;

import java.util.List;

/** The objects and methods that used the most script time in the last few seconds. */
public record CostReport(List<CostEntry> objects, List<CostEntry> methods) {}
