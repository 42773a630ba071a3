package dev.leasehold.store.peer;

/**
 * The acknowledgements of the sender's recent statuses by one peer.
 *
 * @param micros the least time that they took
 * @param lossCount how often they stopped for as long as the repair of a lost packet takes
 */
public record RoundTrip(String peerName, long micros, int lossCount) {}
