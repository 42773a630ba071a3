package dev.leasehold.store.peer;

/** The time within which a peer has acknowledged three quarters of the sender's recent statuses. */
public record RoundTrip(String peerName, long micros) {}
