package dev.leasehold.protocol.asset;

/** The condition that {@code holder} holds {@code item} when an exchange is decided. */
public record Requirement(String item, String holder) {}
