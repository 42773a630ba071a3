package dev.leasehold.gateway.forwarding;

/** Where a {@link Watch} gets its updates. */
interface WatchSource {
  void addWatch(Watch watch);

  /** Records that {@code watch} has had its first value. */
  void markStarted(Watch watch);

  void removeWatch(Watch watch);

  /** Resumes {@code watch}, from a snapshot. */
  void requestUpdates(Watch watch);

  void stopUpdates(Watch watch);
}
