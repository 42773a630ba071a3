package dev.leasehold.fuzz;

import java.util.List;

/** One decoder, and the properties that must hold for every input. */
public interface FuzzTarget {
  /** Returns well-formed inputs to start mutating from. Called once, before any input. */
  List<byte[]> createSeeds() throws Exception;

  /** Returns how many mutated seeds the regression test runs. */
  default int getMutationCount() {
    return 1000;
  }

  /** Returns whether the decoder accepted {@code input}, and throws if it misbehaved. */
  boolean decodeInput(byte[] input) throws Exception;
}
