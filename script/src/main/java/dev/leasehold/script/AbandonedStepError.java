package dev.leasehold.script;

/**
 * A step was ended at an arbitrary instruction, by force or by a failed allocation. It may have
 * been in the middle of a change that cannot be undone, so its object must be discarded unsaved.
 * The release stays usable.
 */
public final class AbandonedStepError extends Error {
  private static final long serialVersionUID = 1;

  public AbandonedStepError(String message) {
    super(message, null, false, false);
  }
}
