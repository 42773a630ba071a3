package dev.leasehold.script;

/**
 * Stops a step. GraalJS runs neither {@code catch} nor {@code finally} blocks of a script for a
 * Java error.
 */
final class LimitExceededError extends Error {
  private static final long serialVersionUID = 1;

  LimitExceededError(String message) {
    super(message, null, false, false);
  }
}
