package dev.leasehold.script.state;

/**
 * The two state values that Java's {@code null} cannot stand for, because it marks an absent entry.
 */
public enum Constant {
  NULL,
  /** Allowed only as the value of an object's property. */
  UNDEFINED
}
