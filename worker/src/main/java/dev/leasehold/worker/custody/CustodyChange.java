package dev.leasehold.worker.custody;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.custody.MoveRecord;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link Custody}. Every change states an absolute value, so a snapshot is a
 * sequence of changes too, and its chunks may be interleaved with the changes of later turns.
 */
sealed interface CustodyChange {
  Codec<CustodyChange> CODEC = Codec.of(CustodyChange.class);

  /** Also the inventory's entry in memory. {@code sequence} orders the items by arrival. */
  @Tag(0)
  record PutItem(String item, long sequence, long moveCount) implements CustodyChange {}

  @Tag(1)
  record RemoveItem(String item, long sequence) implements CustodyChange {}

  /** {@code total} includes reserved amounts. */
  @Tag(2)
  record SetBalance(String currency, long total) implements CustodyChange {}

  @Tag(3)
  record SetHolder(@Nullable String holder, long moveCount) implements CustodyChange {}

  @Tag(4)
  record AddMoveRecord(MoveRecord move) implements CustodyChange {}

  /** Restates a {@link CursorTable} in a snapshot. */
  @Tag(5)
  record AddDepartures(Map<String, Long> sequences, long maxForgottenSequence)
      implements CustodyChange {}

  /**
   * Keeps sequences rising after the inventory was empty, because a suspended handler may hold one.
   */
  @Tag(6)
  record SetLastSequence(long sequence) implements CustodyChange {}
}
