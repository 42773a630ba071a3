package dev.leasehold.protocol.codec;

import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/** Functions for data that consists of several arrays. */
public final class Segments {
  private Segments() {}

  /**
   * Removes each of {@code segments} when it is reached, so that it can be collected afterwards.
   */
  public static Iterable<byte[]> drainQueue(Queue<byte[]> segments) {
    return () -> Stream.generate(segments::poll).takeWhile(Objects::nonNull).iterator();
  }
}
