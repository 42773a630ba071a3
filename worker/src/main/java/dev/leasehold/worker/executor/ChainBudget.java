package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stops chains that multiply without end, such as a method that sends to itself twice.
 *
 * <p>A depth limit cannot do that: 64 levels of doubling are 2^64 messages. So each executor counts
 * the messages that a chain sends from it, and fails the chain's requests once they pass the limit.
 * Usual chains, which are short and narrow, are not counted.
 */
final class ChainBudget {
  /** From this many hops on, every message counts {@link #DEEP_MESSAGE_WEIGHT} times. */
  static final int DEEP_HOP_COUNT = 8;

  private static final int DEEP_MESSAGE_WEIGHT = 20;

  /** Nearer to the root, only turns that send at least this many messages count. */
  private static final int WIDE_MESSAGE_COUNT = 4;

  private final int maxMessageCount;
  private Long2LongOpenHashMap recentCounts = new Long2LongOpenHashMap();
  private Long2LongOpenHashMap olderCounts = new Long2LongOpenHashMap();

  ChainBudget(int maxMessageCount) {
    this.maxMessageCount = maxMessageCount;
  }

  void countMessages(Chain chain, int messageCount) {
    boolean isDeep = chain.hopCount() >= DEEP_HOP_COUNT;
    if (isDeep || (chain.hopCount() > 0 && messageCount >= WIDE_MESSAGE_COUNT)) {
      recentCounts.put(
          chain.id(), getCount(chain) + (long) messageCount * (isDeep ? DEEP_MESSAGE_WEIGHT : 1));
    }
  }

  /** Returns why a request of {@code chain} may not run, or null. */
  @Nullable Failure checkLimits(Chain chain) {
    if (chain.callDepth() > Chain.MAX_CALL_DEPTH) {
      return Failure.createScriptError(
          "The call depth exceeds the limit of " + Chain.MAX_CALL_DEPTH);
    }
    long count = chain.hopCount() == 0 ? 0 : getCount(chain);
    if (count <= maxMessageCount) {
      return null;
    }
    recentCounts.put(chain.id(), count);
    return Failure.createScriptError(
        "One command, tick or timer caused more than the limit of %d calls, sends and creations (%d beyond %d hops). Check for a method that sends to itself without end; continue long jobs with ctx.setTimer"
            .formatted(maxMessageCount, maxMessageCount / DEEP_MESSAGE_WEIGHT, DEEP_HOP_COUNT));
  }

  /** Forgets the chains that were not counted since the previous call. */
  void forgetInactiveChains() {
    olderCounts = recentCounts;
    recentCounts = new Long2LongOpenHashMap();
  }

  private long getCount(Chain chain) {
    return Math.max(recentCounts.get(chain.id()), olderCounts.get(chain.id()));
  }
}
