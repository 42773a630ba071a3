package dev.leasehold.client;

import java.util.List;

/** Keeps a feed consumer's own data consistent with a world that is restored from a backup. */
public interface RestoreHandler {
  /** Continues after a restore, for a consumer that keeps no data. */
  RestoreHandler IGNORE =
      new RestoreHandler() {
        @Override
        public void onRestore(Restore restore) {}

        @Override
        public List<Restore> loadRestores() {
          return List.of();
        }
      };

  /** {@code from} is the first undone offset. */
  record Restore(long id, long from) {}

  /**
   * Removes the undone entries from your own data, and stores {@code restore} there. Later batches
   * use these offsets again. It is retried like a batch.
   */
  void onRestore(Restore restore);

  /** Returns all that {@link #onRestore} has stored. It runs before each request for a batch. */
  List<Restore> loadRestores();
}
