package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Added;

/**
 * A release without its sources.
 *
 * @param wasActivated false if its deployment is in progress, was interrupted or was overtaken
 * @param canaryPercent 0 unless it is a canary
 */
public record ReleaseSummary(
    int number,
    long createdAtMillis,
    String description,
    boolean wasActivated,
    @Added int canaryPercent) {}
