package dev.leasehold.protocol.asset;

import java.util.List;

/** The terms that an exchange's plan function returned. */
public record Legs(List<Move> moves, List<Transfer> transfers, List<Requirement> requirements) {}
