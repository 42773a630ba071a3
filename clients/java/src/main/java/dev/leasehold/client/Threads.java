package dev.leasehold.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads of all clients. Virtual threads are not preempted, so a few that compute stop all
 * others.
 */
final class Threads {
  private static final int MAX_CALLBACK_THREAD_COUNT = 256;

  /** Creates daemon platform threads. */
  static final ThreadFactory FACTORY =
      task -> {
        Thread thread = new Thread(task, "leasehold-client");
        thread.setDaemon(true);
        return thread;
      };

  /** Runs the client's own tasks, which no callback may delay. */
  static final Executor INTERNAL_TASKS = Executors.newCachedThreadPool(FACTORY);

  private static final ThreadFactory OVERFLOW_FACTORY = createVirtualFactory();

  /** Runs the application's callbacks, which may block or compute. */
  static final Executor CALLBACKS =
      new ThreadPoolExecutor(
          0,
          MAX_CALLBACK_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          FACTORY,
          (task, executor) -> OVERFLOW_FACTORY.newThread(task).start());

  private Threads() {}

  /** Returns {@link #FACTORY} before Java 21. */
  private static ThreadFactory createVirtualFactory() {
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory)
          Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException unsupported) {
      return FACTORY;
    }
  }
}
