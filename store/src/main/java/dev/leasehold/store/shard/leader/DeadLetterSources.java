package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.store.shard.state.ShardState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the roots to stop because their chains keep adding to a full {@link DeadLetterTable}.
 * Each root has a quota. So has its method on all objects of the type, which bounds what new
 * objects add. See journal/decisions/store/dead-letter-limit.md.
 */
final class DeadLetterSources {
  // The quotas, as fractions of the table's limit.
  private static final int OBJECT_QUOTA_DIVISOR = 1024;
  private static final int TYPE_QUOTA_DIVISOR = 16;

  /** Bounds the number of roots that are counted before their type is stopped. */
  private static final int MIN_LETTER_BYTES = 4096;

  private final ShardState state;
  private final Map<ChainRoot, Long> addedBytes = new HashMap<>();
  private final Set<ChainRoot> stoppedRoots = new LinkedHashSet<>();
  private int releaseNumber;

  DeadLetterSources(ShardState state) {
    this.state = state;
    releaseNumber = state.getSettings().activeRelease();
  }

  void countLetter(byte[] payload) {
    ChainRoot source = state.deadLetters.isFull() ? findSource(payload) : null;
    if (source != null && !stoppedRoots.contains(source.toTypeRoot())) {
      long byteCount = Math.max(payload.length, MIN_LETTER_BYTES);
      chargeRoot(source, byteCount, OBJECT_QUOTA_DIVISOR);
      chargeRoot(source.toTypeRoot(), byteCount, TYPE_QUOTA_DIVISOR);
    }
  }

  /** Renews all quotas once the table has room, or a new release may have removed the cause. */
  void renewQuotas() {
    if (!state.deadLetters.isFull() || releaseNumber != state.getSettings().activeRelease()) {
      releaseNumber = state.getSettings().activeRelease();
      addedBytes.clear();
      stoppedRoots.clear();
    }
  }

  List<ChainRoot> listStoppedRoots() {
    return List.copyOf(stoppedRoots);
  }

  private void chargeRoot(ChainRoot root, long byteCount, int quotaDivisor) {
    if (addedBytes.merge(root, byteCount, Long::sum)
        > state.deadLetters.getMaxBytes() / quotaDivisor) {
      stoppedRoots.add(root);
    }
  }

  /** The applier accepts any payload, so a malformed one must not fail the leader. */
  private static @Nullable ChainRoot findSource(byte[] payload) {
    try {
      return DeadLetterContent.CODEC.decode(payload).source();
    } catch (DecodingException _) {
      return null;
    }
  }
}
