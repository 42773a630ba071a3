package dev.leasehold.admin.data;

import dev.leasehold.admin.client.AdminException;
import dev.leasehold.protocol.ErrorCode;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Restarts a command whose cut was lost. Only a shard's leader has the cut, and leaders also move
 * for balance.
 */
public final class CutRetries {
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Takes and reads a cut, and leaves nothing behind if it fails. */
  public interface Attempt<T> {
    T run() throws IOException, InterruptedException;
  }

  private CutRetries() {}

  public static <T> T runWithRetries(Consumer<String> progressListener, Attempt<T> attempt)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.run();
      } catch (AdminException error) {
        if (error.getStatus() != ErrorCode.UNAVAILABLE.getHttpStatus()
            || attemptCount == MAX_ATTEMPT_COUNT) {
          throw error;
        }
        progressListener.accept(
            "Starting again with a new cut after this error: " + error.getMessage());
      }
    }
  }
}
