package dev.leasehold.script;

/** The entry points of an object type. Journals store the ordinal, so new kinds go last. */
public enum HandlerKind {
  /**
   * Sets the state to the result of {@code init}, or to {@code {}}, and the state version. Never
   * suspends.
   */
  INIT,
  /**
   * Runs all migrations, or reverse migrations, from the object's state version on, as one step.
   * Never suspends.
   */
  MIGRATION,
  /** A method, whether a call, a send or a timer started it. */
  METHOD,
  QUERY,
  TICK,
  /**
   * An exchange hook, whose argument is the leg. {@code canGive} and {@code canReceive} are
   * read-only. Never suspends.
   */
  HOOK,
  /** Applies the changes in the arguments of an {@code ambiguous_cleanup} dead letter. */
  WITHHELD_CHANGES,

  /** Sets the volatile state to the result of {@code initVolatile}, or to {@code {}}. */
  VOLATILE_INIT,

  /**
   * Adds the properties that the result of {@code initVolatile} has and the volatile state lacks.
   */
  VOLATILE_UPGRADE,

  SIGNAL,
  FRAME,
  /** Computes the keys of all {@code indexes}. It is read-only, and never suspends. */
  INDEXES;

  /** Returns whether the handler changes only the volatile state. It then never suspends. */
  public boolean isVolatile() {
    return this == SIGNAL || this == FRAME || this == VOLATILE_INIT || this == VOLATILE_UPGRADE;
  }
}
