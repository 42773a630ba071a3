package dev.leasehold.object.inventory;

import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link AssetLedger}. Every change states an absolute value, so a snapshot is a
 * sequence of changes too, and its chunks may be interleaved with the changes of later turns.
 */
sealed interface LedgerChange {
  Codec<LedgerChange> CODEC = Codec.of(LedgerChange.class);

  /** Also the inventory's entry in memory. {@code sequence} orders the items by arrival. */
  @Tag(0)
  record PutItem(String item, long sequence, long moveCount) implements LedgerChange {}

  @Tag(1)
  record RemoveItem(String item, long sequence) implements LedgerChange {}

  /** {@code total} includes reserved amounts. */
  @Tag(2)
  record SetBalance(String currency, long total) implements LedgerChange {}

  @Tag(3)
  record SetHolder(@Nullable String holder, long moveCount) implements LedgerChange {}

  @Tag(4)
  record AddMoveRecord(MoveRecord move) implements LedgerChange {}

  /** In snapshots of format 1: the sequences of items that had left. Only their maximum matters. */
  @Tag(5)
  record AddRemovals(Map<String, Long> sequences, long maxForgottenSequence)
      implements LedgerChange {}

  /** Keeps sequences rising after the inventory was empty, because a cursor may hold one. */
  @Tag(6)
  record SetLastSequence(long sequence) implements LedgerChange {}

  /** See {@link AssetLedger#getDestruction}. */
  @Tag(315)
  record SetDestruction(AssetLedger.@Nullable Destruction destruction) implements LedgerChange {}

  /** See {@link AssetLedger#getCursorKey}. */
  @Tag(7)
  record SetCursorKey(int key) implements LedgerChange {}
}
