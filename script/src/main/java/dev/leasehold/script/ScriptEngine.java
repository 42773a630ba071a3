package dev.leasehold.script;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.check.KeptChangeCheck;
import dev.leasehold.script.engine.GraalEngine;
import dev.leasehold.script.engine.ReleaseValidator;
import dev.leasehold.script.limits.Watchdog;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Loads releases for one executor. An engine and its releases are used by one thread at a time. */
public interface ScriptEngine extends AutoCloseable {
  /**
   * The stack size with which a thread reaches the scripts' limit on nested calls before the JVM's,
   * also in the interpreter. Only the part that is used takes memory.
   */
  long THREAD_STACK_BYTES = 128L << 20;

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
   * Creates an engine with the limits of {@link #create}, which keeps its releases as that of
   * {@link #createDeterministic} does.
   */
  static ScriptEngine createShared(ScriptLimits limits, Consumer<String> onUnstoppableStep) {
    return GraalEngine.createShared(new Watchdog(limits, onUnstoppableStep));
  }

  /**
   * Compiles and evaluates {@code sources} in a temporary context. Callable from any thread.
   *
   * @param loadTimeMillis the time that top-level code sees, now and whenever the release is loaded
   * @throws InvalidReleaseException with the file, line and source line of each error
   */
  static ReleaseManifest validate(Map<String, String> sources, long loadTimeMillis) {
    return ReleaseValidator.validateSources(sources, loadTimeMillis);
  }

  /** Like {@link #validate}, and also refuses the handlers that {@link KeptChangeCheck} finds. */
  static ReleaseManifest validateDeployment(Map<String, String> sources, long loadTimeMillis) {
    ReleaseManifest manifest = validate(sources, loadTimeMillis);
    KeptChangeCheck.requireNoErrors(sources);
    return manifest;
  }

  /** Validates with the load time 0, so that the manifest depends only on {@code sources}. */
  static ReleaseManifest validate(Map<String, String> sources) {
    return validate(sources, 0);
  }

  /**
   * Creates a context for {@code release}. This takes tens of milliseconds, or seconds in a cold
   * JVM, and is the one method that a background thread may call while the executor runs steps.
   */
  LoadedRelease loadRelease(Release release);

  /**
   * Returns a check of whether this thread has from now on used {@code factor} times the CPU limit
   * of a step. It never holds in an engine without limits.
   */
  BooleanSupplier startCpuLimit(int factor);

  /** Closes the engine and all its releases. */
  @Override
  void close();
}
