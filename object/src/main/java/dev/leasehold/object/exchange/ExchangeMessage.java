package dev.leasehold.object.exchange;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the exchange protocol. Steps from one object to another arrive once and in order,
 * so a participant sees the {@link CancelReservation} of one attempt before the {@link Reserve} of
 * the next. Only the initiator can receive a stale step.
 */
sealed interface ExchangeMessage {
  Codec<ExchangeMessage> CODEC = Codec.of(ExchangeMessage.class);

  /** A {@link Failure} in the field order with which these messages are stored. */
  record EncodedFailure(
      ErrorCode code, @Nullable String reason, String message, byte @Nullable [] details) {
    static EncodedFailure from(Failure failure) {
      return new EncodedFailure(
          failure.code(), failure.reason(), failure.message(), failure.details());
    }

    Failure toFailure() {
      return new Failure(code, message, reason, details);
    }
  }

  /** A participant's answer to a {@link Reserve}. */
  sealed interface Vote extends ExchangeMessage {
    long sequence();

    int attempt();
  }

  /**
   * Asks for all of a participant's share, or none of it.
   *
   * @param legs the legs in which the participant gives, receives or must hold something, or is the
   *     subject of an object leg
   * @param pinnedItems receivers and their ancestors that named the participant as their holder;
   *     they must stay there
   * @param origin from {@link ExchangeHost#encodeOrigin} if {@code legs} create or call the
   *     participant; otherwise empty
   * @param hasObjectLegs whether the plan has any. If so the plan, and not the item itself, has
   *     named the holder of a destroyed item
   * @param player from {@link ExchangeHost#findPlayer}
   * @param hasCalls whether the plan has any. See {@link Participant#addWaiter}
   */
  @Tag(0)
  record Reserve(
      ExchangeId id,
      int attempt,
      Legs legs,
      List<String> pinnedItems,
      @Added byte[] origin,
      @Added boolean hasObjectLegs,
      @Added @Nullable String player,
      @Added boolean hasCalls)
      implements ExchangeMessage {
    static final byte[] NO_ORIGIN = {};

    Reserve(ExchangeId id, int attempt, Legs legs, List<String> pinnedItems) {
      this(id, attempt, legs, pinnedItems, NO_ORIGIN, false, null, false);
    }

    Reserve omitObjectLegs() {
      Legs assetLegs = new Legs(legs.moves(), legs.transfers(), legs.requirements());
      return new Reserve(
          id, attempt, assetLegs, pinnedItems, origin, hasObjectLegs, player, hasCalls);
    }
  }

  /**
   * The share is reserved.
   *
   * @param moveCounts the current move count of each item that the participant gives, in the order
   *     of the legs
   * @param holder the participant's own holder, if it has one and receives or pins an item
   * @param acceptsAnyItem the participant has no {@code canReceive} hook
   * @param callResult UTF-8 JSON, if the share has a call
   */
  @Tag(1)
  record Reserved(
      long sequence,
      int attempt,
      List<Long> moveCounts,
      @Nullable String holder,
      boolean acceptsAnyItem,
      @Added byte @Nullable [] callResult)
      implements Vote {}

  @Tag(2)
  record Refused(long sequence, int attempt, EncodedFailure failure) implements Vote {}

  /** An older exchange has a conflicting reservation. {@link Retry} follows when that has ended. */
  @Tag(3)
  record Conflict(long sequence, int attempt) implements Vote {}

  /**
   * Start another attempt. Without a preceding {@link Conflict}, it means that an item named an
   * outdated holder.
   */
  @Tag(4)
  record Retry(long sequence, int attempt) implements Vote {}

  /**
   * An older exchange waits for a reservation of this attempt, which must start over unless it is
   * decided. See {@link Participant#addWaiter}.
   */
  @Tag(286)
  record Wound(long sequence, int attempt) implements ExchangeMessage {}

  /** Ends the exchange's reservations without a change. It has no answer. */
  @Tag(5)
  record CancelReservation(ExchangeId id) implements ExchangeMessage {}

  /**
   * Ends the exchange's reservations and applies the legs that name the participant as giver,
   * receiver or item.
   */
  @Tag(6)
  record Settle(ExchangeId id, long timeMillis, List<DecidedMove> moves, List<Transfer> transfers)
      implements ExchangeMessage {}

  @Tag(7)
  record Settled(long sequence) implements ExchangeMessage {}

  /** Creates the target, whose turn thereby decides the exchange. */
  @Tag(8)
  record Create(ExchangeId id, @Nullable String holder, byte[] initRequest)
      implements ExchangeMessage {}

  @Tag(9)
  record CreateResult(long sequence, @Nullable EncodedFailure failure) implements ExchangeMessage {}

  /**
   * From an imported item to its holder, which existed before the import. It has no answer and runs
   * no hook.
   */
  @Tag(10)
  record AddImportedItem(long moveCount) implements ExchangeMessage {}

  /**
   * A {@link Retry} for which the participant's other aborted attempts wait. It is answered with
   * {@link Retried}, also if it is stale.
   */
  @Tag(11)
  record RetryExclusively(ExchangeId id, int attempt) implements ExchangeMessage {}

  /** Follows the new attempt's {@link Reserve}, if the participant gets one. */
  @Tag(12)
  record Retried(ExchangeId id) implements ExchangeMessage {}

  /** Asks the initiator about an attempt from before a recovery. Unanswered while that is open. */
  @Tag(13)
  record CheckAttempt(ExchangeId id, int attempt) implements ExchangeMessage {}

  /**
   * Answers {@link CheckAttempt}. It has an effect only if the step that ended the attempt is lost.
   *
   * @param settlement the participant's share; null if it has none, or the attempt is not settling
   */
  @Tag(14)
  record AttemptEnded(ExchangeId id, int attempt, @Nullable Settle settlement)
      implements ExchangeMessage {}

  /** Requests another {@link CreateResult}, which counts only if the first one is lost. */
  @Tag(15)
  record CheckCreation(ExchangeId id) implements ExchangeMessage {}

  /**
   * Requests another {@link Settled} after a recovery. A participant that has still to settle the
   * attempt answers when it does.
   */
  @Tag(16)
  record CheckSettlement(ExchangeId id, int attempt) implements ExchangeMessage {}

  /** Answers an {@link AddImportedItem} if the holder no longer exists. */
  @Tag(47)
  record ImportedItemRefused() implements ExchangeMessage {}
}
