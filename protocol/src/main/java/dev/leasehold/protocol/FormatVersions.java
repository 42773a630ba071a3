package dev.leasehold.protocol;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The format versions that one node can use. A version covers every wire and stored format.
 * Thread-safe.
 */
public final class FormatVersions {
  /**
   * The version that a cluster uses until it activates a later one. Earlier data is read, but peers
   * that lack this version are refused.
   */
  public static final int BASE_VERSION = 5;

  /** The highest version that this program can read and write. */
  public static final int LATEST_VERSION = 5;

  private final AtomicInteger activeVersion = new AtomicInteger(BASE_VERSION);
  private final int latestVersion;

  public FormatVersions() {
    this(LATEST_VERSION);
  }

  /** Describes a program that supports every version up to {@code latestVersion}. */
  public FormatVersions(int latestVersion) {
    this.latestVersion = latestVersion;
  }

  public int getLatestVersion() {
    return latestVersion;
  }

  /** Returns the highest version that the cluster is known to use. Every peer must support it. */
  public int getActiveVersion() {
    return activeVersion.get();
  }

  public void raiseActiveVersion(int version) {
    activeVersion.accumulateAndGet(version, Math::max);
  }
}
