package dev.leasehold.object.exchange;

import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link ExchangeState}. A snapshot is a {@link Reset} and the changes that
 * rebuild the state.
 */
sealed interface ExchangeChange {
  Codec<ExchangeChange> CODEC = Codec.of(ExchangeChange.class);

  @Tag(0)
  record Reset(long lastSequence) implements ExchangeChange {}

  /** Replaces any earlier attempt. */
  @Tag(1)
  record BeginAttempt(Exchange.Request request, int attempt, int planChangeCount, Legs legs)
      implements ExchangeChange {}

  @Tag(2)
  record AddVote(String participant, ExchangeMessage.Reserved vote) implements ExchangeChange {}

  @Tag(3)
  record AddPin(long sequence, String item, String holder) implements ExchangeChange {}

  @Tag(4)
  record SetPhase(long sequence, Exchange.Phase phase, int pendingReplyCount)
      implements ExchangeChange {}

  @Tag(5)
  record SetDecidedMoves(long sequence, List<DecidedMove> moves) implements ExchangeChange {}

  @Tag(6)
  record EndExchange(long sequence) implements ExchangeChange {}

  /**
   * Sets a participant's share aside.
   *
   * @param isExclusive whether another exchange's legs could change what the hooks have answered
   */
  @Tag(7)
  record AddReservation(ExchangeMessage.Reserve request, @Added boolean isExclusive)
      implements ExchangeChange {}

  /**
   * Removes the exchange's reservations, queued requests and deferred settlement, and makes the
   * waiters that it blocked ready.
   */
  @Tag(8)
  record EndReservations(ExchangeId id) implements ExchangeChange {}

  /**
   * A request that conflicts with another exchange. Also the waiter's entry in memory.
   *
   * @param isQueued true if the request is evaluated again; false if it lost, and its initiator is
   *     only told to retry
   * @param blocker the exchange to wait for; null if the waiter is ready
   */
  @Tag(9)
  record AddWaiter(ExchangeMessage.Reserve request, boolean isQueued, @Nullable ExchangeId blocker)
      implements ExchangeChange {}

  @Tag(10)
  record RemoveFirstReadyWaiter() implements ExchangeChange {}

  /** Also the pending hook's entry in memory. */
  @Tag(11)
  record AddHook(Hook hook, String legJson, @Added @Nullable String player)
      implements ExchangeChange {}

  @Tag(12)
  record RemoveFirstHook() implements ExchangeChange {}

  /** Whether {@link ExchangeMessage.AddImportedItem} must still be sent. */
  @Tag(13)
  record SetImportPending(boolean isPending) implements ExchangeChange {}

  /** See {@link Participant#handleSettle}. */
  @Tag(14)
  record DeferSettlement(ExchangeMessage.Settle settlement) implements ExchangeChange {}

  /** Makes the ready waiters that are not queued wait for {@code blocker}. */
  @Tag(15)
  record BlockAbortedAttempts(ExchangeId blocker) implements ExchangeChange {}

  /**
   * Keeps a message to the object that exchange {@code sequence} creates, until that is decided or
   * aborted.
   */
  @Tag(16)
  record DeferMessage(long sequence, byte[] payload) implements ExchangeChange {}

  /**
   * Keeps an effect of a provisional {@code init} until the exchange that creates this object ends.
   */
  @Tag(17)
  record AddInitEffect(byte[] effect) implements ExchangeChange {}

  /** Whether the object is destroyed as soon as it has no open work. */
  @Tag(18)
  record SetDestructionPending(boolean isPending) implements ExchangeChange {}

  /** See {@link ExchangeRecovery}. */
  @Tag(19)
  record SkipSequences(long lastSequence) implements ExchangeChange {}

  /** Replaces {@link Exchange#checkedParticipants}. */
  @Tag(20)
  record SetCheckedParticipants(long sequence, List<String> participants)
      implements ExchangeChange {}

  @Tag(21)
  record RemoveCheckedParticipant(long sequence, String participant) implements ExchangeChange {}

  /** Follows the {@link AddReservation} of a share with a call, and ends with it. */
  @Tag(287)
  record SetPreparedCall(PreparedCall call) implements ExchangeChange {}

  /**
   * Makes the ready waiters that have calls and are younger than {@code lock} wait for it. To
   * evaluate and log each of n waiters again after every lock would cost n^2 turns.
   */
  @Tag(288)
  record BlockCallWaiters(ExchangeId lock) implements ExchangeChange {}
}
