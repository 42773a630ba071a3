package dev.leasehold.script.limits;

import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.graal.Execution;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.ThreadStopper;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@link ScriptLimits} from a thread of its own. A step only publishes that it is running.
 * Measurement begins when the watchdog sees the same step twice, so an ordinary step reads no
 * clock.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class Watchdog implements AutoCloseable {
  private static final long IDLE_POLL_MILLIS = 20;
  private static final long MEASURING_POLL_MILLIS = 2;

  /** The CPU time that a step gets to react to being stopped, as a multiple of the CPU limit. */
  private static final int STOP_TIMEOUT_FACTOR = 3;

  private static final long ABANDON_RETRY_MILLIS = 1_000;
  private static final int MAX_ABANDON_ATTEMPTS = 10;

  private final ScriptLimits limits;
  private final long abandonRetryMillis;
  private final Consumer<String> onUnstoppable;
  private final AtomicReference<@Nullable Watch> current = new AtomicReference<>();
  private final Thread thread;

  private record Watch(Execution execution, String subject, boolean hasExtendedLimits) {}

  public Watchdog(ScriptLimits limits, Consumer<String> onUnstoppable) {
    this(limits, ABANDON_RETRY_MILLIS, onUnstoppable);
  }

  public Watchdog(ScriptLimits limits, long abandonRetryMillis, Consumer<String> onUnstoppable) {
    this.abandonRetryMillis = abandonRetryMillis;
    this.limits = limits;
    this.onUnstoppable = onUnstoppable;
    thread = Thread.ofPlatform().name("script-watchdog").daemon().start(this::pollSteps);
  }

  /** Measures the calling thread across steps. */
  public BooleanSupplier startCpuLimit(int factor) {
    return new CpuMeter(Thread.currentThread().threadId(), limits, factor)::isLimitExceeded;
  }

  public void beginWatch(Realm realm, String subject, boolean hasExtendedLimits) {
    current.setRelease(new Watch(new Execution(realm), subject, hasExtendedLimits));
  }

  public void endWatch() {
    Watch watch = current.getPlain();
    if (watch != null) {
      current.setRelease(null);
      watch.execution.end();
    }
  }

  private void pollSteps() {
    ThreadStopper.linkFunctions();
    try {
      while (true) {
        Watch watch = current.get();
        Thread.sleep(IDLE_POLL_MILLIS);
        if (watch != null && current.get() == watch) {
          try {
            superviseStep(watch);
          } catch (OutOfMemoryError _) {
            // The step that filled the heap gets the same error, or is measured again.
          }
        }
      }
    } catch (InterruptedException _) {
      // The engine was closed.
    }
  }

  private void superviseStep(Watch watch) throws InterruptedException {
    StepMeter meter = new StepMeter(watch.execution, limits, watch.hasExtendedLimits);
    while (current.get() == watch) {
      String violation = meter.findViolation();
      if (violation != null) {
        stopStep(watch, meter, violation);
        HeapUsage.invalidateMeasurement();
        return;
      }
      Thread.sleep(MEASURING_POLL_MILLIS);
    }
  }

  /** Repeats the request, because it is lost if the stack overflows while the step handles it. */
  private void stopStep(Watch watch, StepMeter meter, String violation)
      throws InterruptedException {
    long deadlineNanos = meter.getCpuNanos() + STOP_TIMEOUT_FACTOR * limits.cpuTime().toNanos();
    for (long waitedMillis = 0; current.get() == watch; waitedMillis += MEASURING_POLL_MILLIS) {
      if (waitedMillis % IDLE_POLL_MILLIS == 0) {
        watch.execution.stop(violation);
      }
      if (waitedMillis == 0) {
        meter.markStopRequest();
      } else if (meter.getCpuNanos() >= deadlineNanos || meter.isFillingHeap()) {
        abandonStep(watch, violation + " inside a built-in that cannot be interrupted");
      }
      Thread.sleep(MEASURING_POLL_MILLIS);
    }
  }

  private void abandonStep(Watch watch, String reason) throws InterruptedException {
    for (int attempt = 0;
        attempt < MAX_ABANDON_ATTEMPTS && watch.execution.abandon(reason);
        attempt++) {
      if (waitForEnd(watch, abandonRetryMillis)) {
        return;
      }
    }
    onUnstoppable.accept(watch.subject);
    waitForEnd(watch, Long.MAX_VALUE);
  }

  private boolean waitForEnd(Watch watch, long timeoutMillis) throws InterruptedException {
    for (long waitedMillis = 0;
        current.get() == watch && waitedMillis < timeoutMillis;
        waitedMillis += IDLE_POLL_MILLIS) {
      Thread.sleep(IDLE_POLL_MILLIS);
    }
    return current.get() != watch;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
