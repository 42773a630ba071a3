package dev.leasehold.cli;

import java.nio.file.Path;

/** Files that ship with the program, in a checkout or an unpacked distribution archive. */
public final class Installation {
  private Installation() {}

  /**
   * Returns the directory that contains {@code bin/}, which the launcher passes as {@code
   * leasehold.home}.
   */
  public static Path getHomeDirectory() {
    return Path.of(System.getProperty("leasehold.home", "")).toAbsolutePath();
  }

  public static Path getExampleWorld() {
    return getHomeDirectory().resolve("examples/bulwark");
  }
}
