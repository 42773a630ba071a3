package dev.leasehold.worker.executor;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What an activation of an indexed object has told its shard. Other activations have none. */
final class IndexKeyState {
  /** Null while the stored keys are unknown, or must be restated. */
  private byte @Nullable [] keys;

  private boolean isUnwritten;
  private boolean isRefreshRequested;

  static IndexKeyState getOrCreate(Activation activation) {
    if (activation.indexKeys == null) {
      activation.indexKeys = new IndexKeyState();
    }
    return activation.indexKeys;
  }

  /** Makes the activation's next visit write its keys, even if they are unchanged. */
  void requestRefresh() {
    isRefreshRequested = true;
  }

  /** Returns whether a refresh was requested, which must then follow. */
  boolean takeRefreshRequest() {
    boolean wasRequested = isRefreshRequested;
    isRefreshRequested = false;
    keys = wasRequested ? null : keys;
    return wasRequested;
  }

  void setKeys(byte[] newKeys) {
    if (!Arrays.equals(keys, newKeys)) {
      keys = newKeys;
      isUnwritten = true;
    }
  }

  /** Returns the {@code indexKeys} of the next record. */
  byte @Nullable [] takeUnwrittenKeys() {
    boolean wasUnwritten = isUnwritten;
    isUnwritten = false;
    return wasUnwritten ? keys : null;
  }
}
