package dev.leasehold.script;

import dev.leasehold.protocol.release.Release;

/** The compiled scripts of one release, in one JavaScript context. */
public interface LoadedRelease extends AutoCloseable {
  Release getRelease();

  /** Returns the setting {@code publishLedger} of {@code leasehold.json}. */
  boolean publishesLedger();

  /** Returns {@code maxQueueCount} of {@code leasehold.json}, or its default. */
  int getMaxQueueCount();

  /** Frees the context. No handler that began on this release may be resumed afterwards. */
  @Override
  void close();
}
