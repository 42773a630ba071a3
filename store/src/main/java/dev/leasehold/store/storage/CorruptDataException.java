package dev.leasehold.store.storage;

import java.io.IOException;

/** Stored data failed a checksum or consistency check. Reading it again will not help. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
