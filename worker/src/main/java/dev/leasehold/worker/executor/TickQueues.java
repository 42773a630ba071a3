package dev.leasehold.worker.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The activations with a due tick or timer, by shard. The longest waiting one runs next, among the
 * shards that have {@link TickCredit}.
 */
final class TickQueues implements Work {
  /** Without credit, an object still ticks this often, so it never counts as stopped. */
  private static final long MAX_CREDIT_WAIT_NANOS = 8_000_000_000L;

  private record ShardQueue(ShardRegistration registration, RunQueue queue) {}

  private final TurnClock clock;
  private final Supplier<RunQueue> queueFactory;
  private final List<ShardQueue> shards = new ArrayList<>();

  TickQueues(TurnClock clock, Supplier<RunQueue> queueFactory) {
    this.clock = clock;
    this.queueFactory = queueFactory;
  }

  /** Returns false if {@code activation} is queued already. */
  boolean addActivation(Activation activation) {
    boolean isNew = getQueue(activation.registration).addActivation(activation);
    if (isNew) {
      activation.setWokenAtNanos(clock.getNanoTime());
    }
    return isNew;
  }

  /** Returns false also if the activations only wait for credit. */
  boolean isEmpty() {
    return shards.stream().noneMatch(shard -> shard.queue().isPending());
  }

  @Override
  public boolean isPending() {
    return findNextQueue() != null;
  }

  @Override
  public long runNext() {
    RunQueue next = findNextQueue();
    return next == null ? 0 : next.runNext();
  }

  private RunQueue getQueue(ShardRegistration registration) {
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).registration().equals(registration)) {
        return shards.get(index).queue();
      }
    }
    shards.add(new ShardQueue(registration, queueFactory.get()));
    return shards.getLast().queue();
  }

  private @Nullable RunQueue findNextQueue() {
    RunQueue next = null;
    long longestWaitNanos = -1;
    for (int index = 0; index < shards.size(); index++) {
      ShardQueue shard = shards.get(index);
      if (shard.queue().isPending()) {
        long waitNanos = clock.getNanoTime() - shard.queue().getFirst().getWokenAtNanos();
        if (waitNanos > longestWaitNanos
            && (waitNanos > MAX_CREDIT_WAIT_NANOS || !shard.registration().lacksTickCredit())) {
          next = shard.queue();
          longestWaitNanos = waitNanos;
        }
      }
    }
    return next;
  }
}
