package dev.leasehold.store.migration;

import java.io.IOException;

/** Decides whether data of an earlier format may be converted. */
public interface UpgradeCheck {
  /** Stops the upgrade or restore by throwing. Nothing has been converted then. */
  void checkReleases(StoredReleases releases) throws IOException;
}
