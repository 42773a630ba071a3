package dev.leasehold.protocol.control;

import java.util.Locale;

/** The two kinds of process in a cluster. */
public enum NodeRole {
  WORKER,
  STORE;

  /** Returns the spelling used in node names, commands and JSON. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
