package dev.leasehold.script;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import java.util.Map;
import java.util.function.Consumer;

/** Loads releases for one executor. An engine and its releases are used by one thread at a time. */
public interface ScriptEngine extends AutoCloseable {
  /**
   * Creates an engine with CPU and allocation limits.
   *
   * @param onUnstoppableStep receives the object ID, on the watchdog thread, when a step has passed
   *     a limit and the JVM cannot end it by force. Only the end of the process then frees the
   *     executor's thread
   */
  static ScriptEngine create(ScriptLimits limits, Consumer<String> onUnstoppableStep) {
    return new GraalEngine(new Watchdog(limits, onUnstoppableStep));
  }

  /**
   * Creates an engine that starts no thread and reads no clock. Simulated workers may share it: it
   * loads each {@link Release} instance once, and keeps it until the engine closes.
   */
  static ScriptEngine createDeterministic() {
    return new GraalEngine(null);
  }

  /**
   * Compiles and evaluates {@code sources} in a temporary context. Callable from any thread.
   *
   * @throws InvalidReleaseException with the file, line and source line of each error
   */
  static ReleaseManifest validate(Map<String, String> sources) {
    return ReleaseValidator.validateSources(sources);
  }

  /**
   * Creates a context for {@code release}. This takes tens of milliseconds, or seconds in a cold
   * JVM, and is the one method that a background thread may call while the executor runs steps.
   */
  LoadedRelease loadRelease(Release release);

  /** Closes the engine and all its releases. */
  @Override
  void close();
}
