package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Replaces JRaft's general thread pool, which rejects tasks once all its threads are busy. The log
 * manager's tasks, which send new entries to followers, run on the transport's loop, where the
 * sockets are. This saves a thread hand-off per follower and commit
 * (journal/decisions/store/store-commit-cost.md). All other tasks may block.
 */
final class RaftTaskRouter extends ThreadPoolExecutor {
  private static final AtomicLong LAST_INSTANCE_NUMBER = new AtomicLong();

  private final Executor loop;
  private final Executor blockingExecutor;

  private RaftTaskRouter(ReplicaContext context) {
    super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
    this.loop = context.transport().getLoop();
    this.blockingExecutor = context.blockingExecutor();
  }

  /**
   * Returns a new JRaft group name whose tasks use the threads of {@code context}. JRaft's
   * registries are global and keyed by this name; peers address a group by its ID and ignore the
   * name.
   */
  static String registerGroup(int groupId, ReplicaContext context) {
    String name = "g" + groupId + "-" + LAST_INSTANCE_NUMBER.incrementAndGet();
    ThreadPoolsFactory.registerThreadPool(name, new RaftTaskRouter(context));
    return name;
  }

  @Override
  public Future<?> submit(Runnable task) {
    var future = newTaskFor(task, null);
    (task.getClass().getNestHost() == LogManagerImpl.class ? loop : blockingExecutor)
        .execute(future);
    return future;
  }
}
