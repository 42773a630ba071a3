package dev.leasehold.server.logging;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process on an {@link OutOfMemoryError} that no script caused, because any thread may
 * have lost a task. It replaces {@code -XX:+ExitOnOutOfMemoryError} on workers, where that option
 * would let one oversized allocation in a script end the process. Event loops log what their tasks
 * throw, so such an error is either logged or uncaught.
 */
public final class OutOfMemoryExit extends UnsynchronizedAppenderBase<ILoggingEvent> {
  /** The status with which the JVM's own option exits. */
  private static final int EXIT_STATUS = 3;

  private static final byte[] MESSAGE =
      "Terminating due to java.lang.OutOfMemoryError\n".getBytes(UTF_8);

  private static final Semaphore EXIT_REQUESTS = new Semaphore(0);

  private OutOfMemoryExit() {}

  /** Call it after the log's format has been chosen. */
  public static void install() {
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    var root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    OutOfMemoryExit exit = new OutOfMemoryExit();
    exit.setContext(context);
    exit.start();
    // It precedes the console, for which a full heap may have no room.
    var console = root.iteratorForAppenders().next();
    root.detachAppender(console);
    root.addAppender(exit);
    root.addAppender(console);
    // A full heap has no room for a new thread.
    Thread.ofPlatform()
        .name("out-of-memory-exit")
        .daemon()
        .start(OutOfMemoryExit::haltAfterTimeout);
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          if (error instanceof OutOfMemoryError) {
            haltProcess();
          }
          root.error("Uncaught exception on thread {}", thread.getName(), error);
        });
  }

  @Override
  protected void append(ILoggingEvent event) {
    for (IThrowableProxy error = event.getThrowableProxy();
        error != null;
        error = error.getCause()) {
      // Exhausted direct memory has another message, and costs only a connection.
      if (error.getClassName().equals(OutOfMemoryError.class.getName())
          && String.valueOf(error.getMessage()).startsWith("Java heap space")) {
        haltProcess();
      }
    }
  }

  /** Ends the process if writing the message blocks. */
  private static void haltAfterTimeout() {
    EXIT_REQUESTS.acquireUninterruptibly();
    LockSupport.parkNanos(LogConfigurator.FLUSH_TIMEOUT_MILLIS * 1_000_000L);
    Runtime.getRuntime().halt(EXIT_STATUS);
  }

  private static void haltProcess() {
    EXIT_REQUESTS.release();
    System.err.write(MESSAGE, 0, MESSAGE.length);
    Runtime.getRuntime().halt(EXIT_STATUS);
  }
}
