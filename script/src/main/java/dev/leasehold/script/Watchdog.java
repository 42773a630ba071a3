package dev.leasehold.script;

import dev.leasehold.script.js.Execution;
import dev.leasehold.script.js.Realm;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@link ScriptLimits} from a thread of its own. A step only publishes that it is running.
 * Measurement begins when the watchdog sees the same step twice, so an ordinary step reads no
 * clock.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
final class Watchdog implements AutoCloseable {
  private static final long IDLE_POLL_MILLIS = 20;
  private static final long MEASURING_POLL_MILLIS = 2;

  /** The CPU time that a step gets to react to being stopped, as a multiple of the CPU limit. */
  private static final int STOP_TIMEOUT_FACTOR = 3;

  private final ScriptLimits limits;
  private final Consumer<String> onUninterruptible;
  private final java.util.concurrent.atomic.AtomicReference<@Nullable Watch> current =
      new java.util.concurrent.atomic.AtomicReference<>();
  private final Thread thread;

  private record Watch(Execution execution, String subject, boolean hasExtendedLimits) {}

  Watchdog(ScriptLimits limits, Consumer<String> onUninterruptible) {
    this.limits = limits;
    this.onUninterruptible = onUninterruptible;
    thread = Thread.ofPlatform().name("script-watchdog").daemon().start(this::pollSteps);
  }

  void beginWatch(Realm realm, String subject, boolean hasExtendedLimits) {
    current.setRelease(new Watch(new Execution(realm), subject, hasExtendedLimits));
  }

  void endWatch() {
    Watch watch = current.getPlain();
    if (watch != null) {
      watch.execution.end();
      current.setRelease(null);
    }
  }

  private void pollSteps() {
    try {
      while (true) {
        Watch watch = current.get();
        Thread.sleep(IDLE_POLL_MILLIS);
        if (watch != null && current.get() == watch) {
          superviseStep(watch);
        }
      }
    } catch (InterruptedException _) {
      // The engine was closed.
    }
  }

  private void superviseStep(Watch watch) throws InterruptedException {
    StepMeter meter = new StepMeter(watch.execution.getThread(), limits, watch.hasExtendedLimits);
    while (current.get() == watch) {
      String violation = meter.findViolation();
      if (violation != null) {
        stopStep(watch, meter, violation);
        return;
      }
      Thread.sleep(MEASURING_POLL_MILLIS);
    }
  }

  /** Repeats the request, because it is lost if the stack overflows while the step handles it. */
  private void stopStep(Watch watch, StepMeter meter, String violation)
      throws InterruptedException {
    long deadlineNanos = meter.getCpuNanos() + STOP_TIMEOUT_FACTOR * limits.cpuTime().toNanos();
    boolean isReported = false;
    while (current.get() == watch) {
      if (meter.getCpuNanos() < deadlineNanos) {
        watch.execution.stop(violation);
      } else if (!isReported) {
        isReported = true;
        onUninterruptible.accept(watch.subject);
      }
      Thread.sleep(IDLE_POLL_MILLIS);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
