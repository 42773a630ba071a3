package dev.leasehold.admin.client;

import dev.leasehold.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;

/** Repeats an idempotent HTTP request after a connection error, a server error or overload. */
public record RetryPolicy(int maxAttemptCount, Duration delay) {
  /** One attempt at a request. */
  @FunctionalInterface
  public interface Attempt<R> {
    R send() throws IOException, InterruptedException;
  }

  /** Returns the first successful attempt's result, or throws the last attempt's error. */
  public <R> R sendWithRetries(Attempt<R> attempt) throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.send();
      } catch (IOException error) {
        boolean isFinal =
            error instanceof AdminException response
                && response.getStatus() < 500
                && response.getStatus() != ErrorCode.OVERLOADED.getHttpStatus();
        if (isFinal || attemptCount >= maxAttemptCount) {
          throw error;
        }
        Thread.sleep(delay);
      }
    }
  }
}
