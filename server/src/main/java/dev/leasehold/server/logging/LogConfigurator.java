package dev.leasehold.server.logging;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.Layout;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import dev.leasehold.store.warmup.LeaderWarmUp;
import org.slf4j.LoggerFactory;

/**
 * Sends logs to standard error: as text from warnings up for commands, and as JSON lines from info
 * up for nodes. {@code LEASEHOLD_LOG_LEVEL} and {@code LEASEHOLD_LIBRARY_LOG_LEVEL} override the
 * levels. Logback finds this class as a service.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  static final int FLUSH_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_QUEUED_LINE_COUNT = 2_048;

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    PatternLayout layout = new PatternLayout();
    layout.setPattern("%d{HH:mm:ss.SSS} %level %logger{0}: %msg %kvp%n");
    applyAppender(context, createConsoleAppender(context, layout), Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Switches this process to a node's format. While standard error blocks, lines are queued and
   * then dropped, so that no loop waits for it.
   */
  public static void useJsonLines(String nodeName) {
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.setQueueSize(MAX_QUEUED_LINE_COUNT);
    queue.setNeverBlock(true);
    queue.setMaxFlushTime(FLUSH_TIMEOUT_MILLIS);
    queue.addAppender(createConsoleAppender(context, new JsonLineLayout(nodeName)));
    queue.start();
    applyAppender(context, queue, Level.INFO);
  }

  /** Ends logging before an exit. Waits up to a second for queued lines to be written. */
  public static void flushAndStop() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }

  private static Appender<ILoggingEvent> createConsoleAppender(
      LoggerContext context, Layout<ILoggingEvent> layout) {
    layout.setContext(context);
    layout.start();
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(context);
    encoder.setLayout(layout);
    encoder.setCharset(UTF_8);
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return event.getThreadName().startsWith(LeaderWarmUp.THREAD_NAME)
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        });
    appender.start();
    return appender;
  }

  private static void applyAppender(
      LoggerContext context, Appender<ILoggingEvent> appender, Level defaultLevel) {
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    String libraryLevel = System.getenv("LEASEHOLD_LIBRARY_LOG_LEVEL");
    root.setLevel(Level.toLevel(libraryLevel, Level.WARN));
    // JRaft warns about every failed request to a dead peer. The store logs the events that matter.
    context.getLogger("com.alipay.sofa.jraft").setLevel(Level.toLevel(libraryLevel, Level.OFF));
    context
        .getLogger("dev.leasehold")
        .setLevel(Level.toLevel(System.getenv("LEASEHOLD_LOG_LEVEL"), defaultLevel));
  }
}
