package dev.leasehold.object.exchange;

import dev.leasehold.protocol.asset.Legs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The initiator's state for the current attempt of one exchange. Only {@link ExchangeState} changes
 * it.
 */
final class Exchange {
  enum Kind {
    PLAN,
    CREATE,
    DESTROY,
    /** {@code ctx.atomic}: a plan without legs. */
    ATOMIC,
    /** An operator's restore of objects, for which no handler waits. */
    RESTORE;

    boolean hasScript() {
      return this == PLAN || this == ATOMIC;
    }
  }

  /**
   * An attempt starts in RESERVING. From there and from BLOCKED it may enter any later phase.
   * CREATING leads to SETTLING. A new attempt may replace one that is not decided.
   */
  enum Phase {
    /** Votes are outstanding. */
    RESERVING,
    /** All votes have arrived, and the initiator's own share waits for a younger exchange. */
    BLOCKED,
    /** The attempt lost against an older exchange, has released everything, and waits to retry. */
    RELEASED,
    /** {@link ExchangeMessage.Create} was sent. */
    CREATING,
    /** Acknowledgements of {@link ExchangeMessage.Settle} are outstanding. */
    SETTLING
  }

  /**
   * What stays the same in all attempts. {@code initRequest} is empty unless the kind is CREATE, or
   * RESTORE, whose origin it is.
   */
  record Request(ExchangeId id, OperationId operation, Kind kind, byte[] initRequest) {}

  /** Other attempts have no priority, so that a plan that never settles cannot stop its object. */
  private static final int PLAN_CHANGES_PER_PRIORITY = 4;

  final Request request;
  final int attempt;

  /** How many earlier attempts ended because the plan changed. */
  final int planChangeCount;

  final Legs legs;

  /** Each participant's vote that has move counts or a call's result, or else its first. */
  final Map<String, ExchangeMessage.Reserved> votes = new LinkedHashMap<>(4);

  /** The holder of each receiver and ancestor for which a pin was requested. */
  final Map<String, String> pinnedHolders = new LinkedHashMap<>(4);

  Phase phase = Phase.RESERVING;
  int pendingReplyCount;

  /**
   * The participants that have not answered a {@link ExchangeMessage.CheckSettlement}. Each may
   * acknowledge twice, so a count does not suffice. Empty if no check was sent.
   */
  Set<String> checkedParticipants = Set.of();

  /** Empty before SETTLING. */
  List<DecidedMove> decidedMoves = List.of();

  /**
   * The calls and sends to the new object of an undecided creation. They pass to the next attempt.
   */
  final List<byte[]> deferredMessages = new ArrayList<>(0);

  Exchange(Request request, int attempt, int planChangeCount, Legs legs) {
    this.request = request;
    this.attempt = attempt;
    this.planChangeCount = planChangeCount;
    this.legs = legs;
  }

  ExchangeId getId() {
    return request.id();
  }

  /** Requires the kind CREATE. */
  String getCreatedId() {
    return legs.moves().getFirst().item();
  }

  long getSequence() {
    return request.id().sequence();
  }

  /** Returns whether younger plans, whose decisions keep changing this one, must wait for it. */
  boolean hasPriority() {
    return planChangeCount > 0 && planChangeCount % PLAN_CHANGES_PER_PRIORITY == 0;
  }

  /** Returns whether the initiator can no longer abort the exchange. */
  boolean isDecided() {
    return phase == Phase.CREATING || phase == Phase.SETTLING;
  }
}
