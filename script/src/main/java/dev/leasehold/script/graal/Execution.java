package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.ThreadLocalAction;
import dev.leasehold.script.AbandonedStepError;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One run of script code in a realm, which another thread can stop. */
public final class Execution {
  private final Thread thread = Thread.currentThread();
  private final Realm realm;
  volatile @Nullable StoppedError stopRequest;
  private volatile boolean hasEnded;

  /** Guarded by this. */
  private @Nullable AbandonedStepError abandonment;

  /**
   * Ends a stopped execution. GraalJS runs neither {@code catch} nor {@code finally} blocks for a
   * Java error.
   */
  public static final class StoppedError extends Error {
    private static final long serialVersionUID = 1;

    StoppedError(String message) {
      super(message, null, false, false);
    }
  }

  /** Begins an execution on the calling thread. */
  public Execution(Realm realm) {
    this.realm = realm;
    realm.execution = this;
  }

  /**
   * Called by the executing thread. A later {@link #stop} or {@link #abandon} has no effect.
   *
   * @throws AbandonedStepError if the execution was abandoned
   */
  public void end() {
    realm.execution = null;
    hasEnded = true;
    if (stopRequest != null) {
      synchronized (this) {
        Thread.interrupted();
        if (abandonment != null) {
          // An asynchronous error that is still pending is thrown here, and not in the caller's
          // cleanup.
          LockSupport.parkNanos(1_000_000);
          throw abandonment;
        }
      }
    }
  }

  /** Throws the error of the realm's execution, if that was stopped. */
  public static void checkStopped(Realm realm) {
    StoppedError error = realm.execution == null ? null : realm.execution.stopRequest;
    if (error != null) {
      throw error;
    }
  }

  public static boolean isStopped(Realm realm) {
    return realm.execution != null && realm.execution.stopRequest != null;
  }

  /**
   * Returns the error of the realm's stopped execution, with a location in the compiled function at
   * {@code definition}.
   */
  @SuppressWarnings("UnnecessaryStringBuilder")
  public static StoppedError createStoppedError(
      Realm realm, ScriptErrors.Frame definition, int lineOffset) {
    StoppedError error = requireNonNull(requireNonNull(realm.execution).stopRequest);
    // The + operator would link a call site, for which the stack may be too full.
    return ReleaseSources.isReleaseFile(definition.file())
        ? new StoppedError(
            new StringBuilder()
                .append(error.getMessage())
                .append("\n    at ")
                .append(realm.sources.findOrigin(definition.file(), definition.line() + lineOffset))
                .toString())
        : error;
  }

  public Thread getThread() {
    return thread;
  }

  /** Returns a future that completes when the script next checks for a {@link #stop}. */
  public Future<?> watchNextPoll() {
    return realm
        .jsRealm
        .getEnv()
        .submitThreadLocal(
            new Thread[] {thread},
            new ThreadLocalAction(false, false) {
              @Override
              protected void perform(Access access) {}
            });
  }

  /**
   * After a {@link #stop} that had no effect, makes the thread throw {@link AbandonedStepError}
   * wherever it is. Returns false if the JVM cannot do that.
   */
  public synchronized boolean abandon(String reason) throws InterruptedException {
    if (hasEnded) {
      return true;
    }
    abandonment = new AbandonedStepError(reason);
    return ThreadStopper.throwInThread(thread, abandonment);
  }

  /**
   * Makes the script throw {@link StoppedError} at its next loop iteration, return, {@code catch}
   * or {@code finally}.
   */
  public synchronized void stop(String reason) {
    stopRequest = new StoppedError(reason);
    if (hasEnded) {
      return;
    }
    // The regular expression engine checks only the interrupt flag. Either end sees the request and
    // clears the flag after this method, or the check above has returned.
    thread.interrupt();
    realm
        .jsRealm
        .getEnv()
        .submitThreadLocal(
            new Thread[] {thread},
            new ThreadLocalAction(true, false) {
              @Override
              protected void perform(Access access) {
                if (Execution.this.equals(realm.execution)) {
                  var node = access.getLocation();
                  String location =
                      node == null
                          ? null
                          : ScriptErrors.formatLocation(
                              realm, node.getEncapsulatingSourceSection());
                  throw new StoppedError(
                      location == null ? reason : reason.concat("\n    at ").concat(location));
                }
              }
            });
  }
}
