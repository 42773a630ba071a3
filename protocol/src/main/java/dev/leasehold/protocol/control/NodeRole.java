package dev.leasehold.protocol.control;

import java.util.Locale;

/** The kinds of process in a cluster. */
public enum NodeRole {
  WORKER,
  STORE,
  /** Serves the API as a worker does, and runs no objects. */
  GATEWAY;

  /** Returns the spelling used in node names, commands and JSON. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
