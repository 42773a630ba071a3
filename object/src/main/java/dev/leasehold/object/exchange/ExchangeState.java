package dev.leasehold.object.exchange;

import dev.leasehold.object.exchange.ExchangeChange.AddHook;
import dev.leasehold.object.exchange.ExchangeChange.AddPin;
import dev.leasehold.object.exchange.ExchangeChange.AddReservation;
import dev.leasehold.object.exchange.ExchangeChange.AddVote;
import dev.leasehold.object.exchange.ExchangeChange.AddWaiter;
import dev.leasehold.object.exchange.ExchangeChange.BeginAttempt;
import dev.leasehold.object.exchange.ExchangeChange.DeferSettlement;
import dev.leasehold.object.exchange.ExchangeChange.EndExchange;
import dev.leasehold.object.exchange.ExchangeChange.EndReservations;
import dev.leasehold.object.exchange.ExchangeChange.RemoveFirstHook;
import dev.leasehold.object.exchange.ExchangeChange.RemoveFirstReadyWaiter;
import dev.leasehold.object.exchange.ExchangeChange.Reset;
import dev.leasehold.object.exchange.ExchangeChange.SetDecidedMoves;
import dev.leasehold.object.exchange.ExchangeChange.SetImportPending;
import dev.leasehold.object.exchange.ExchangeChange.SetPhase;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One object's durable part of open exchanges, as their initiator and as a participant. Running and
 * loading apply the same {@link ExchangeChange}s, so a reloaded object continues exactly where it
 * was.
 */
final class ExchangeState {
  private final String objectId;
  private final AssetLedger ledger;
  private final Map<Long, Exchange> exchanges = new LinkedHashMap<>(2);

  /** The keys of {@link #exchanges} by handler ID. A hot object has thousands of each. */
  private final Map<Long, Set<Long>> sequencesByHandler = new HashMap<>(2);

  /**
   * By new object, the sequences of the creations that have not sent their {@link
   * ExchangeMessage.Create} yet.
   */
  private final Map<String, NavigableSet<Long>> unsentCreations = new HashMap<>(2);

  private final Map<ExchangeId, List<ExchangeMessage.Reserve>> reservations =
      new LinkedHashMap<>(2);

  /** The sequences of the exchanges for which {@link Exchange#hasPriority} holds. */
  private final Set<Long> prioritySequences = new TreeSet<>();

  private final Map<String, Integer> pinCounts = new HashMap<>(2);
  private final List<AddWaiter> blockedWaiters = new ArrayList<>();

  /** Oldest exchange first. */
  private final List<AddWaiter> readyWaiters = new ArrayList<>();

  private final Map<ExchangeId, DeferSettlement> deferredSettlements = new LinkedHashMap<>(2);
  private final Deque<AddHook> pendingHooks = new ArrayDeque<>(0);
  private final List<ExchangeChange> unwrittenChanges = new ArrayList<>();
  private long lastSequence;
  private int reservedMoveCount;
  private boolean isImportPending;
  private boolean isDestructionPending;

  /** The reservation that has object legs. No other exchange has a reservation meanwhile. */
  private ExchangeMessage.@Nullable Reserve lock;

  /** See {@link AddReservation#isExclusive}. No other reservation has a move or transfer. */
  private @Nullable ExchangeId exclusiveId;

  /** Empty unless {@link #lock} creates this object. */
  private List<byte[]> initEffects = List.of();

  /** Null unless {@link #lock} calls this object. */
  private @Nullable PreparedCall preparedCall;

  ExchangeState(String objectId, AssetLedger ledger, long lastSequence) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.lastSequence = lastSequence;
  }

  long getLastSequence() {
    return lastSequence;
  }

  @Nullable Exchange findExchange(long sequence) {
    return exchanges.get(sequence);
  }

  Exchange getExchange(long sequence) {
    Exchange exchange = exchanges.get(sequence);
    if (exchange == null) {
      throw new IllegalStateException(objectId + " has no open exchange with sequence " + sequence);
    }
    return exchange;
  }

  Collection<Exchange> getExchanges() {
    return exchanges.values();
  }

  /** Lists the open exchanges of one handler, oldest first. */
  List<Exchange> listExchanges(long handlerId) {
    Set<Long> sequences = sequencesByHandler.get(handlerId);
    return sequences == null ? List.of() : sequences.stream().map(this::getExchange).toList();
  }

  /** Returns an exchange with priority that is older than {@code id} and awaits votes, or null. */
  @Nullable ExchangeId findPriorityExchange(ExchangeId id) {
    for (long sequence : prioritySequences) {
      Exchange exchange = getExchange(sequence);
      if (exchange.phase == Exchange.Phase.RESERVING && exchange.getId().isOlderThan(id)) {
        return exchange.getId();
      }
    }
    return null;
  }

  /** Returns the first reservation of {@code id}, or null. */
  ExchangeMessage.@Nullable Reserve findReservation(ExchangeId id) {
    List<ExchangeMessage.Reserve> requests = reservations.get(id);
    return requests == null ? null : requests.getFirst();
  }

  Set<ExchangeId> getReservingExchanges() {
    return reservations.keySet();
  }

  /**
   * Returns the oldest exchange, other than {@code requester}, with a reservation that matches
   * {@code conflicts}.
   */
  @Nullable ExchangeId findOldestReservation(
      ExchangeId requester, Predicate<ExchangeMessage.Reserve> conflicts) {
    ExchangeId oldest = null;
    for (List<ExchangeMessage.Reserve> requests : reservations.values()) {
      for (ExchangeMessage.Reserve request : requests) {
        if (!request.id().equals(requester)
            && (oldest == null || request.id().isOlderThan(oldest))
            && conflicts.test(request)) {
          oldest = request.id();
        }
      }
    }
    return oldest;
  }

  /** Returns whether a shared reservation, from a pin or a requirement, keeps {@code item} here. */
  boolean isPinned(String item) {
    return pinCounts.containsKey(item);
  }

  boolean isExclusive(ExchangeMessage.Reserve reservation) {
    return reservation.id().equals(exclusiveId);
  }

  @Nullable ExchangeId getExclusiveId() {
    return exclusiveId;
  }

  List<AddWaiter> getBlockedWaiters() {
    return blockedWaiters;
  }

  @Nullable AddWaiter peekReadyWaiter() {
    return readyWaiters.isEmpty() ? null : readyWaiters.getFirst();
  }

  Collection<DeferSettlement> getDeferredSettlements() {
    return deferredSettlements.values();
  }

  boolean hasUnsentCreation() {
    return !unsentCreations.isEmpty();
  }

  /** Returns the sequence of the latest unsent creation of {@code newObjectId}. */
  @Nullable Long findUnsentCreation(String newObjectId) {
    return findUnsentCreationBefore(newObjectId, Long.MAX_VALUE);
  }

  @Nullable Long findUnsentCreationBefore(String newObjectId, long sequence) {
    NavigableSet<Long> sequences = unsentCreations.get(newObjectId);
    return sequences == null ? null : sequences.lower(sequence);
  }

  Collection<AddHook> getPendingHooks() {
    return pendingHooks;
  }

  @Nullable AddHook peekHook() {
    return pendingHooks.peekFirst();
  }

  boolean hasReservationsOrWaiters() {
    return !reservations.isEmpty() || !blockedWaiters.isEmpty() || !readyWaiters.isEmpty();
  }

  boolean hasReservationOrQueuedRequest(ExchangeId id) {
    return reservations.containsKey(id)
        || Stream.concat(blockedWaiters.stream(), readyWaiters.stream())
            .anyMatch(waiter -> waiter.isQueued() && waiter.request().id().equals(id));
  }

  /** Returns the reservations and queued requests. */
  Stream<ExchangeMessage.Reserve> streamRequests() {
    return Stream.concat(
        reservations.values().stream().flatMap(List::stream),
        Stream.concat(blockedWaiters.stream(), readyWaiters.stream())
            .filter(AddWaiter::isQueued)
            .map(AddWaiter::request));
  }

  /**
   * Returns the number of items that open exchanges may still bring or leave here, beyond the
   * unreserved ones.
   */
  int getReservedMoveCount() {
    return reservedMoveCount;
  }

  boolean isImportPending() {
    return isImportPending;
  }

  boolean isDestructionPending() {
    return isDestructionPending;
  }

  ExchangeMessage.@Nullable Reserve getLock() {
    return lock;
  }

  /** Returns the share with which exchange {@code id} has locked this object, or no legs. */
  Legs getLockedShare(ExchangeId id) {
    return lock != null && lock.id().equals(id) ? lock.legs() : Plans.NO_LEGS;
  }

  List<byte[]> getInitEffects() {
    return initEffects;
  }

  @Nullable PreparedCall getPreparedCall() {
    return preparedCall;
  }

  boolean hasOpenWork() {
    return isImportPending
        || isDestructionPending
        || !exchanges.isEmpty()
        || hasReservationsOrWaiters()
        || !pendingHooks.isEmpty();
  }

  /** Applies {@code change} and adds it to the current turn record. */
  void recordChange(ExchangeChange change) {
    unwrittenChanges.add(change);
    applyChange(change);
  }

  boolean hasChanges() {
    return !unwrittenChanges.isEmpty();
  }

  void writeChanges(ByteWriter output) {
    output.writeInt(unwrittenChanges.size());
    for (ExchangeChange change : unwrittenChanges) {
      ExchangeChange.CODEC.write(output, change);
    }
    unwrittenChanges.clear();
  }

  /**
   * Replaces the unwritten changes with a snapshot. Its size follows the open exchanges, so it
   * needs no chunks.
   */
  void takeSnapshot() {
    List<ExchangeChange> changes = unwrittenChanges;
    changes.clear();
    changes.add(new Reset(lastSequence));
    for (Exchange exchange : exchanges.values()) {
      long sequence = exchange.getSequence();
      changes.add(
          new BeginAttempt(
              exchange.request, exchange.attempt, exchange.planChangeCount, exchange.legs));
      exchange.votes.forEach((participant, vote) -> changes.add(new AddVote(participant, vote)));
      exchange.pinnedHolders.forEach(
          (item, holder) -> changes.add(new AddPin(sequence, item, holder)));
      changes.add(new SetPhase(sequence, exchange.phase, exchange.pendingReplyCount));
      changes.add(new SetDecidedMoves(sequence, exchange.decidedMoves));
      if (!exchange.checkedParticipants.isEmpty()) {
        changes.add(
            new ExchangeChange.SetCheckedParticipants(
                sequence, List.copyOf(exchange.checkedParticipants)));
      }
      exchange.deferredMessages.forEach(
          payload -> changes.add(new ExchangeChange.DeferMessage(sequence, payload)));
    }
    reservations
        .values()
        .forEach(
            requests ->
                requests.forEach(
                    request -> changes.add(new AddReservation(request, isExclusive(request)))));
    changes.addAll(blockedWaiters);
    changes.addAll(readyWaiters);
    changes.addAll(deferredSettlements.values());
    changes.addAll(pendingHooks);
    initEffects.forEach(effect -> changes.add(new ExchangeChange.AddInitEffect(effect)));
    if (preparedCall != null) {
      changes.add(new ExchangeChange.SetPreparedCall(preparedCall));
    }
    if (isDestructionPending) {
      changes.add(new ExchangeChange.SetDestructionPending(true));
    }
    if (isImportPending) {
      changes.add(new SetImportPending(true));
    }
  }

  void applyChange(ExchangeChange change) {
    switch (change) {
      case Reset reset -> {
        List.copyOf(reservations.keySet()).forEach(this::endReservations);
        exchanges.clear();
        prioritySequences.clear();
        unsentCreations.clear();
        sequencesByHandler.clear();
        blockedWaiters.clear();
        readyWaiters.clear();
        pendingHooks.clear();
        isImportPending = false;
        isDestructionPending = false;
        lastSequence = reset.lastSequence();
      }
      case BeginAttempt(Exchange.Request request, int attempt, int planChangeCount, Legs legs) -> {
        putExchange(new Exchange(request, attempt, planChangeCount, legs));
        sequencesByHandler
            .computeIfAbsent(request.operation().handlerId(), _ -> new TreeSet<>())
            .add(request.id().sequence());
        lastSequence = Math.max(lastSequence, request.id().sequence());
      }
      case ExchangeChange.SkipSequences skip -> lastSequence = skip.lastSequence();
      case AddVote(String participant, ExchangeMessage.Reserved vote) ->
          getExchange(vote.sequence())
              .votes
              .merge(
                  participant,
                  vote,
                  (first, next) ->
                      next.moveCounts().isEmpty() && next.callResult() == null ? first : next);
      case AddPin(long sequence, String item, String holder) ->
          getExchange(sequence).pinnedHolders.put(item, holder);
      case SetPhase(long sequence, Exchange.Phase phase, int pendingReplyCount) -> {
        Exchange exchange = getExchange(sequence);
        exchange.phase = phase;
        exchange.pendingReplyCount = pendingReplyCount;
        // A snapshot restates only the current phase, so it may skip CREATING.
        if (exchange.isDecided()) {
          removeUnsentCreation(exchange);
        }
        if (phase == Exchange.Phase.CREATING) {
          exchange.deferredMessages.clear();
        }
      }
      case ExchangeChange.DeferMessage(long sequence, byte[] payload) ->
          getExchange(sequence).deferredMessages.add(payload);
      case SetDecidedMoves(long sequence, List<DecidedMove> moves) ->
          getExchange(sequence).decidedMoves = moves;
      case ExchangeChange.SetCheckedParticipants(long sequence, List<String> participants) ->
          getExchange(sequence).checkedParticipants = new LinkedHashSet<>(participants);
      case ExchangeChange.RemoveCheckedParticipant(long sequence, String participant) ->
          getExchange(sequence).checkedParticipants.remove(participant);
      case EndExchange(long sequence) -> endExchange(sequence);
      case AddReservation(ExchangeMessage.Reserve request, boolean isExclusive) -> {
        exclusiveId = isExclusive ? request.id() : exclusiveId;
        reservations.computeIfAbsent(request.id(), _ -> new ArrayList<>(1)).add(request);
        markReservation(request, 1);
      }
      case EndReservations(ExchangeId id) -> endReservations(id);
      case AddWaiter waiter ->
          (waiter.blocker() == null ? readyWaiters : blockedWaiters).add(waiter);
      case RemoveFirstReadyWaiter _ -> readyWaiters.removeFirst();
      case ExchangeChange.BlockAbortedAttempts(ExchangeId blocker) ->
          blockReadyWaiters(blocker, waiter -> !waiter.isQueued());
      case ExchangeChange.BlockCallWaiters(ExchangeId blocker) ->
          blockReadyWaiters(
              blocker,
              waiter -> waiter.request().hasCalls() && blocker.isOlderThan(waiter.request().id()));
      case ExchangeChange.SetPreparedCall(PreparedCall call) -> preparedCall = call;
      case SetImportPending(boolean isPending) -> isImportPending = isPending;
      case ExchangeChange.SetDestructionPending(boolean isPending) ->
          isDestructionPending = isPending;
      case ExchangeChange.AddInitEffect(byte[] effect) -> {
        if (initEffects.isEmpty()) {
          initEffects = new ArrayList<>();
        }
        initEffects.add(effect);
      }
      case DeferSettlement deferred ->
          deferredSettlements.put(deferred.settlement().id(), deferred);
      case AddHook hook -> pendingHooks.addLast(hook);
      case RemoveFirstHook _ -> pendingHooks.removeFirst();
    }
  }

  private void blockReadyWaiters(ExchangeId blocker, Predicate<AddWaiter> mustWait) {
    for (AddWaiter waiter : readyWaiters) {
      if (mustWait.test(waiter)) {
        blockedWaiters.add(new AddWaiter(waiter.request(), waiter.isQueued(), blocker));
      }
    }
    readyWaiters.removeIf(mustWait);
  }

  private void putExchange(Exchange exchange) {
    if (exchange.hasPriority()) {
      prioritySequences.add(exchange.getSequence());
    } else {
      prioritySequences.remove(exchange.getSequence());
    }
    Exchange previousAttempt = exchanges.put(exchange.getSequence(), exchange);
    if (previousAttempt != null) {
      exchange.deferredMessages.addAll(previousAttempt.deferredMessages);
    } else if (exchange.request.kind() == Exchange.Kind.CREATE) {
      unsentCreations
          .computeIfAbsent(exchange.getCreatedId(), _ -> new TreeSet<>())
          .add(exchange.getSequence());
    }
  }

  private void endExchange(long sequence) {
    prioritySequences.remove(sequence);
    Exchange exchange = exchanges.remove(sequence);
    if (exchange != null) {
      removeUnsentCreation(exchange);
      removeSequence(sequencesByHandler, exchange.request.operation().handlerId(), sequence);
    }
  }

  private void removeUnsentCreation(Exchange exchange) {
    if (exchange.request.kind() == Exchange.Kind.CREATE) {
      removeSequence(unsentCreations, exchange.getCreatedId(), exchange.getSequence());
    }
  }

  private static <K> void removeSequence(Map<K, ? extends Set<Long>> index, K key, long sequence) {
    Set<Long> sequences = index.get(key);
    if (sequences != null && sequences.remove(sequence) && sequences.isEmpty()) {
      index.remove(key);
    }
  }

  private void endReservations(ExchangeId id) {
    deferredSettlements.remove(id);
    exclusiveId = id.equals(exclusiveId) ? null : exclusiveId;
    List<ExchangeMessage.Reserve> requests = reservations.remove(id);
    if (requests != null) {
      for (ExchangeMessage.Reserve request : requests) {
        markReservation(request, -1);
      }
    }
    if (blockedWaiters.isEmpty() && readyWaiters.isEmpty()) {
      return;
    }
    for (AddWaiter waiter : blockedWaiters) {
      if (id.equals(waiter.blocker())) {
        readyWaiters.add(new AddWaiter(waiter.request(), waiter.isQueued(), null));
      }
    }
    // A waiter that is not queued outlives its attempt, because its initiator depends on the Retry.
    Predicate<AddWaiter> isWithdrawn =
        waiter -> waiter.isQueued() && waiter.request().id().equals(id);
    blockedWaiters.removeIf(isWithdrawn.or(waiter -> id.equals(waiter.blocker())));
    readyWaiters.removeIf(isWithdrawn);
    readyWaiters.sort(Comparator.comparing(waiter -> waiter.request().id()));
  }

  /**
   * Updates the values derived from reservations. {@code sign} is 1 to add {@code request}, and -1
   * to remove it.
   */
  private void markReservation(ExchangeMessage.Reserve request, int sign) {
    if (!request.legs().objectLegs().isEmpty()) {
      lock = sign > 0 ? request : null;
      initEffects = sign > 0 ? initEffects : List.of();
      preparedCall = null;
    }
    reservedMoveCount += sign * request.legs().moves().size();
    for (Move move : request.legs().moves()) {
      if (objectId.equals(move.from())) {
        ledger.setReserved(move.item(), sign > 0);
      }
    }
    for (Transfer transfer : request.legs().transfers()) {
      long amount = sign * transfer.amount();
      ledger.adjustReservedBalance(
          transfer.currency(),
          objectId.equals(transfer.from()) ? amount : 0,
          objectId.equals(transfer.to()) ? amount : 0);
    }
    for (Requirement requirement : request.legs().requirements()) {
      adjustPinCount(requirement.item(), sign);
    }
    for (String item : request.pinnedItems()) {
      adjustPinCount(item, sign);
    }
  }

  private void adjustPinCount(String item, int difference) {
    if (pinCounts.merge(item, difference, Integer::sum) == 0) {
      pinCounts.remove(item);
    }
  }
}
