package dev.leasehold.gateway.http;

import java.util.regex.Pattern;

/** Classifies host names without resolving them, because their owners control the DNS answers. */
public final class Hosts {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(([a-z0-9.-]+\\.)?localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private Hosts() {}

  /** Returns whether {@code authority}, a host with an optional port, always means this machine. */
  public static boolean isLoopback(String authority) {
    return LOOPBACK.matcher(authority).matches();
  }
}
