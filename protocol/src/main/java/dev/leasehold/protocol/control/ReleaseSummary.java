package dev.leasehold.protocol.control;

/**
 * A release without its sources.
 *
 * @param wasActivated false if its deployment is in progress, was interrupted or was overtaken
 */
public record ReleaseSummary(
    int number, long createdAtMillis, String description, boolean wasActivated) {}
