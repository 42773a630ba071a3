package dev.leasehold.gateway.forwarding;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Summarizes a shard's answers over consecutive intervals of at least 100 ms and 10 answers. */
final class DelaySampler {
  private static final long MIN_INTERVAL_NANOS = 100_000_000;
  private static final int MIN_ANSWER_COUNT = 10;

  /**
   * The answers of one interval.
   *
   * @param delayNanos a low percentile of their latency. A queue that all calls share raises it,
   *     and one that only some objects have does not.
   * @param refusalCount the answers that were {@code overloaded}; the others are replies
   */
  record Sample(long durationNanos, long delayNanos, int replyCount, int refusalCount) {
    /** Returns how many replies arrive in {@code periodNanos} at this interval's rate. */
    double countRepliesIn(long periodNanos) {
      return (double) replyCount * periodNanos / durationNanos;
    }
  }

  private final LongArrayList latenciesNanos = new LongArrayList();
  private final int percentile;
  private long startNanos;
  private int refusalCount;

  DelaySampler(int percentile) {
    this.percentile = percentile;
  }

  /** Adds an answer. Returns the previous interval if this answer begins a new one. */
  @Nullable Sample addAnswer(long latencyNanos, boolean isRefusal, long nowNanos) {
    Sample sample = null;
    int answerCount = latenciesNanos.size();
    if (answerCount >= MIN_ANSWER_COUNT && nowNanos - startNanos >= MIN_INTERVAL_NANOS) {
      latenciesNanos.unstableSort(null);
      long delayNanos = latenciesNanos.getLong(answerCount * percentile / 100);
      sample =
          new Sample(nowNanos - startNanos, delayNanos, answerCount - refusalCount, refusalCount);
      latenciesNanos.clear();
    }
    if (latenciesNanos.isEmpty()) {
      startNanos = nowNanos;
      refusalCount = 0;
    }
    latenciesNanos.add(latencyNanos);
    refusalCount += isRefusal ? 1 : 0;
    return sample;
  }
}
