package dev.leasehold.object.exchange;

import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.RuntimeTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Pure functions over the legs of a plan. */
final class Plans {
  static final int MAX_LEG_COUNT = 10_000;
  static final int MAX_CALL_COUNT = 100;
  static final int MAX_DATA_LENGTH = 1 << 20;
  static final Legs NO_LEGS = new Legs(List.of(), List.of(), List.of());

  private Plans() {}

  /** Returns why {@code legs} can never apply, or null if they are well formed. */
  static @Nullable Failure validateLegs(String initiator, Legs legs) {
    int legCount = legs.moves().size() + legs.transfers().size() + legs.requirements().size();
    for (ObjectLeg leg : legs.objectLegs()) {
      // Every other object leg is also a move or a requirement.
      legCount +=
          leg instanceof ObjectLeg.Call
                  || (leg instanceof ObjectLeg.Creation creation && creation.holder() == null)
              ? 1
              : 0;
    }
    if (legCount > MAX_LEG_COUNT) {
      return Refusals.invalidMove(
          initiator, "The plan has " + legCount + " legs; the limit is " + MAX_LEG_COUNT);
    }
    Failure callFailure = validateCalls(initiator, legs);
    if (callFailure != null) {
      return callFailure;
    }
    long dataLength = 0;
    Set<String> items = new HashSet<>();
    for (Move move : legs.moves()) {
      Failure failure = validateMove(move);
      if (failure != null) {
        return failure;
      }
      if (!items.add(move.item())) {
        return Refusals.invalidMove(
            move.item(), "The plan moves, creates or destroys " + move.item() + " more than once");
      }
      dataLength += move.dataJson() == null ? 0 : move.dataJson().length();
    }
    for (Transfer transfer : legs.transfers()) {
      Failure failure = validateTransfer(transfer);
      if (failure != null) {
        return failure;
      }
      dataLength += transfer.dataJson() == null ? 0 : transfer.dataJson().length();
    }
    for (Requirement requirement : legs.requirements()) {
      Failure failure = validateIds(requirement.item(), requirement.holder());
      if (failure != null) {
        return failure;
      }
    }
    return dataLength > MAX_DATA_LENGTH
        ? Refusals.invalidMove(
            initiator,
            "The legs carry " + dataLength + " characters of data; the limit is " + MAX_DATA_LENGTH)
        : validateObjectLegs(legs);
  }

  private static @Nullable Failure validateCalls(String initiator, Legs legs) {
    Set<String> callees = new HashSet<>();
    for (ObjectLeg.Call call : legs.listCalls()) {
      String problem = null;
      if (call.item().equals(initiator)) {
        problem = "names the initiator; change its state in commit";
      } else if (call.item().startsWith(RuntimeTypes.PREFIX)) {
        problem = "names an object of the runtime";
      } else if (!callees.add(call.item())) {
        problem = "is the second on that object; a plan can call each object once";
      } else if (callees.size() > MAX_CALL_COUNT) {
        problem = "exceeds the limit of " + MAX_CALL_COUNT + " calls";
      } else if (legs.destroysObject(call.item())) {
        problem = "names an object that the plan destroys";
      }
      if (problem != null) {
        return Refusals.invalidMove(call.item(), call.describe() + " " + problem);
      }
    }
    return null;
  }

  private static @Nullable Failure validateObjectLegs(Legs legs) {
    if (legs.objectLegs().isEmpty()) {
      return null;
    }
    Map<String, Legs> shares = splitByParticipant(legs);
    for (ObjectLeg leg : legs.objectLegs()) {
      Failure failure =
          leg instanceof ObjectLeg.Creation creation
              ? validateCreation(creation.item(), creation.holder())
              : null;
      if (failure != null) {
        return failure;
      }
      Legs share = Objects.requireNonNull(shares.get(leg.item()));
      if (leg instanceof ObjectLeg.Creation
          && !share.equals(new Legs(List.of(), List.of(), List.of(), List.of(leg)))) {
        return Refusals.invalidMove(
            leg.item(), leg.item() + " cannot be in another leg of the plan that creates it");
      }
      if (leg instanceof ObjectLeg.Destruction && receivesAssets(share, leg.item())) {
        return Refusals.invalidMove(
            leg.item(), leg.item() + " cannot receive anything in the plan that destroys it");
      }
    }
    return null;
  }

  static @Nullable Failure validateCreation(String item, @Nullable String holder) {
    String error = ObjectIds.findCreationError(item);
    if (error != null) {
      return Refusals.invalidMove(item, error);
    }
    Failure failure = validateTarget(item);
    return failure != null || holder == null ? failure : validateTarget(holder);
  }

  /** Validates an object that is created or receives. Assets of the runtime's objects may leave. */
  private static @Nullable Failure validateTarget(String objectId) {
    Failure failure = validateIds(objectId);
    return failure == null && objectId.startsWith(RuntimeTypes.PREFIX)
        ? Refusals.invalidMove(
            objectId,
            objectId + " belongs to the runtime, so a script cannot create it or give it anything")
        : failure;
  }

  static @Nullable Failure validateIds(@Nullable String... objectIds) {
    for (String objectId : objectIds) {
      if (objectId == null || !ObjectIds.isValid(objectId)) {
        return Refusals.invalidMove(
            String.valueOf(objectId), "Object ID (" + objectId + ") must be " + ObjectIds.SYNTAX);
      }
    }
    return null;
  }

  private static @Nullable Failure validateMove(Move move) {
    Failure failure =
        validateIds(
            move.item(),
            Objects.requireNonNullElse(move.from(), move.item()),
            Objects.requireNonNullElse(move.to(), move.item()));
    if (failure == null && move.to() != null) {
      failure = validateTarget(move.to());
    }
    if (failure != null) {
      return failure;
    }
    if (Objects.equals(move.from(), move.to())) {
      return Refusals.invalidMove(
          move.item(), "from and to of " + move.item() + " are both " + move.to());
    }
    return move.item().equals(move.to()) ? Refusals.containmentCycle(move.item()) : null;
  }

  private static @Nullable Failure validateTransfer(Transfer transfer) {
    if (transfer.amount() < 0 || transfer.amount() > AssetLedger.MAX_BALANCE) {
      return Refusals.invalidMove(
          transfer.from(),
          "amount (" + transfer.amount() + ") must be a non-negative safe integer");
    }
    if (!AssetLedger.isValidCurrency(transfer.currency())) {
      return Refusals.invalidMove(
          transfer.from(),
          "currency must have 1 to " + AssetLedger.MAX_CURRENCY_LENGTH + " characters");
    }
    Failure failure = validateIds(transfer.from());
    return failure != null ? failure : validateTarget(transfer.to());
  }

  /**
   * Returns the share of each giver, receiver, required holder and locked object. Transfers of 0
   * are in no share.
   */
  static Map<String, Legs> splitByParticipant(Legs legs) {
    Map<String, Legs> shares = new LinkedHashMap<>(4);
    Function<String, Legs> createShare =
        _ ->
            new Legs(
                new ArrayList<>(1),
                new ArrayList<>(1),
                new ArrayList<>(),
                legs.objectLegs().isEmpty() ? List.of() : new ArrayList<>());
    for (Move move : legs.moves()) {
      if (move.from() != null) {
        shares.computeIfAbsent(move.from(), createShare).moves().add(move);
      }
      if (move.to() != null) {
        shares.computeIfAbsent(move.to(), createShare).moves().add(move);
      }
    }
    distributeTransfers(
        legs.transfers(),
        participant -> shares.computeIfAbsent(participant, createShare).transfers());
    for (Requirement requirement : legs.requirements()) {
      shares.computeIfAbsent(requirement.holder(), createShare).requirements().add(requirement);
    }
    for (ObjectLeg leg : legs.objectLegs()) {
      shares.computeIfAbsent(leg.item(), createShare).objectLegs().add(leg);
    }
    return shares;
  }

  /**
   * Returns what each giver, receiver and moved item must apply. The share of an object that {@code
   * objectLegs} call, create or destroy may be empty, because its reservation has that leg.
   */
  static Map<String, ExchangeMessage.Settle> splitSettlement(
      ExchangeMessage.Settle whole, List<ObjectLeg> objectLegs) {
    Map<String, ExchangeMessage.Settle> shares = new LinkedHashMap<>(8);
    Function<String, ExchangeMessage.Settle> createShare =
        _ ->
            new ExchangeMessage.Settle(
                whole.id(), whole.timeMillis(), new ArrayList<>(1), new ArrayList<>(1));
    for (DecidedMove decided : whole.moves()) {
      Move move = decided.move();
      if (move.from() != null) {
        shares.computeIfAbsent(move.item(), createShare).moves().add(decided);
        shares.computeIfAbsent(move.from(), createShare).moves().add(decided);
      }
      if (move.to() != null) {
        shares.computeIfAbsent(move.to(), createShare).moves().add(decided);
      }
    }
    for (ObjectLeg leg : objectLegs) {
      if (!(leg instanceof ObjectLeg.VersionCheck)) {
        shares.computeIfAbsent(leg.item(), createShare);
      }
    }
    distributeTransfers(
        whole.transfers(),
        participant -> shares.computeIfAbsent(participant, createShare).transfers());
    return shares;
  }

  private static void distributeTransfers(
      List<Transfer> transfers, Function<String, List<Transfer>> getShare) {
    for (Transfer transfer : transfers) {
      if (transfer.amount() > 0) {
        getShare.apply(transfer.from()).add(transfer);
        if (!transfer.to().equals(transfer.from())) {
          getShare.apply(transfer.to()).add(transfer);
        }
      }
    }
  }

  static boolean movesItem(Legs legs, String item) {
    for (Move move : legs.moves()) {
      if (move.item().equals(item)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the creation in one participant's {@code share}, which is its only leg, or null. */
  static ObjectLeg.@Nullable Creation findCreation(Legs share) {
    return !share.objectLegs().isEmpty()
            && share.objectLegs().getFirst() instanceof ObjectLeg.Creation creation
        ? creation
        : null;
  }

  /** Returns the first call in {@code legs}, or null. A participant's share has at most one. */
  static ObjectLeg.@Nullable Call findCall(Legs legs) {
    for (ObjectLeg leg : legs.objectLegs()) {
      if (leg instanceof ObjectLeg.Call call) {
        return call;
      }
    }
    return null;
  }

  static boolean receivesAssets(Legs share, String objectId) {
    return share.moves().stream().anyMatch(move -> objectId.equals(move.to()))
        || share.transfers().stream().anyMatch(transfer -> objectId.equals(transfer.to()));
  }

  /**
   * Returns whether {@code objectId} receives an existing item. A new item is empty, so it cannot
   * close a cycle.
   */
  static boolean receivesExistingItem(Legs legs, String objectId) {
    for (Move move : legs.moves()) {
      if (move.from() != null && objectId.equals(move.to())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the reservations of {@code exchange} are exactly those that a new attempt with
   * {@code legs} would get. That is so if only the choice among the initiator's own items has
   * changed, and their receivers do not inspect them. Without this rule, concurrent sales of "the
   * oldest potion" would complete at one per round trip.
   */
  static boolean areCoveredByVotes(Legs legs, Exchange exchange) {
    Legs reserved = exchange.legs;
    if (!exchange.pinnedHolders.isEmpty()
        || legs.moves().size() != reserved.moves().size()
        || !legs.transfers().equals(reserved.transfers())
        || !legs.requirements().equals(reserved.requirements())
        || !legs.objectLegs().equals(reserved.objectLegs())) {
      return false;
    }
    String initiator = exchange.getId().initiator();
    for (int index = 0; index < legs.moves().size(); index++) {
      Move move = legs.moves().get(index);
      Move reservedMove = reserved.moves().get(index);
      ExchangeMessage.Reserved vote = exchange.votes.get(move.to());
      boolean isSubstitute =
          initiator.equals(move.from())
              && initiator.equals(reservedMove.from())
              && Objects.equals(move.to(), reservedMove.to())
              && vote != null
              && vote.acceptsAnyItem()
              && vote.holder() == null
              && !exchange.votes.containsKey(reservedMove.item());
      if (!isSubstitute && !move.equals(reservedMove)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns an item that would contain itself after {@code moves}, or null.
   *
   * @param pinnedHolders the holder of every receiver and ancestor that has one and is not moved
   *     itself
   */
  static @Nullable String findCycle(List<Move> moves, Map<String, String> pinnedHolders) {
    if (moves.size() < 2 && pinnedHolders.isEmpty()) {
      return null;
    }
    Map<String, String> holders = new HashMap<>(pinnedHolders);
    for (Move move : moves) {
      holders.put(move.item(), move.to());
    }
    Map<String, Integer> firstVisits = new HashMap<>();
    for (int index = 0; index < moves.size(); index++) {
      for (String node = moves.get(index).item(); node != null; node = holders.get(node)) {
        Integer firstVisit = firstVisits.putIfAbsent(node, index);
        if (firstVisit != null) {
          if (firstVisit == index) {
            return node;
          }
          break;
        }
      }
    }
    return null;
  }
}
