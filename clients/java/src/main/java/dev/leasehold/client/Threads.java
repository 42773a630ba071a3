package dev.leasehold.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** The threads of all clients: virtual from Java 21 on, and daemon threads before. */
final class Threads {
  static final ThreadFactory FACTORY = createFactory();

  /** Runs the application's callbacks, which may block. */
  static final Executor CALLBACKS = Executors.newCachedThreadPool(FACTORY);

  private Threads() {}

  private static ThreadFactory createFactory() {
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory)
          Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException unsupported) {
      return task -> {
        Thread thread = new Thread(task, "leasehold-client");
        thread.setDaemon(true);
        return thread;
      };
    }
  }
}
