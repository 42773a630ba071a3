package dev.leasehold.store.group;

/** The sequencer's part of handling a message, which can name the memory that it will need. */
public abstract class PreparedTask implements Runnable {
  static final int STAGE_COUNT = 2;

  final Object[] references;

  /** {@code references} are the objects of the preparing thread that {@link #run} reads. */
  protected PreparedTask(Object... references) {
    this.references = references;
  }

  /**
   * Loads the state that {@link #run} needs; see {@link Prefetch}. Stage 1 may follow the pointers
   * that stage 0 has loaded. Other tasks may run before this one.
   */
  protected long prefetchState(int stage) {
    return 0;
  }
}
