package dev.leasehold.object.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.exchange.TestWorld.Operation;
import dev.leasehold.object.exchange.TestWorld.TestObject;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExchangeAgentTest {
  private final TestWorld world = new TestWorld(1);
  private final TestObject shop = world.addRoot("shop/1", 0);
  private final TestObject buyer = world.addRoot("player/1", 10);

  @BeforeEach
  void createSword() {
    world.addItem("sword/1", shop.id);
    world.messageCount = 0;
  }

  @Test
  void doesNotRepeatHolderNotificationSentInFirstRecordOfUnfinishedSnapshot() {
    TestWorld.TestObject item = world.getObject("item/imported");
    item.getLedger().setInitialHolder("player/holder", 0);
    item.agent.scheduleHolderNotification();
    ByteWriter log = new ByteWriter();
    item.agent.writeChanges(log);
    item.agent.runPendingTurn(item);
    item.agent.beginSnapshot();
    item.agent.writeChanges(log);

    ExchangeAgent loaded = new ExchangeAgent(item.id);
    ByteReader input = new ByteReader(log.toByteArray());
    loaded.loadChanges(input);
    assertThat(loaded.hasPendingTurn(item)).isTrue();
    loaded.loadChanges(input);
    assertThat(loaded.hasPendingTurn(item)).isFalse();
  }

  @Test
  void saleTakesSixMessagesAndResolvesWithItsLegs() {
    Operation sale = runExchange(shop.id, createSale("sword/1", 7));

    assertThat(world.messageCount).isEqualTo(6);
    assertThat(sale.resultJson)
        .isEqualTo(
            """
        {"exchangeId":"shop/1#0-2",\
        "moves":[{"item":"sword/1","from":"shop/1","to":"player/1","data":[1],"moveCount":1}],\
        "transfers":[{"currency":"gold","amount":7,"from":"player/1","to":"shop/1"}]}""");
    assertThat(world.getObject("sword/1").getLedger().getMoveRecords())
        .extracting(MoveRecord::to)
        .containsExactly(shop.id, buyer.id);
  }

  @Test
  void concurrentSalesOfTheOldestItemNeedNoSecondAttempt() {
    for (int index = 2; index <= 10; index++) {
      world.addItem("sword/" + index, shop.id);
    }
    world.messageCount = 0;
    for (int index = 0; index < 10; index++) {
      world.startExchange(shop.id, () -> createSale(world.listItems(shop.id).getFirst(), 1));
    }
    world.runUntilIdle();

    assertThat(world.listItems(buyer.id)).hasSize(10);
    assertThat(world.messageCount).isEqualTo(60);
  }

  @Test
  void receiverWithHookIsAskedAboutTheItemThatItGets() {
    world.addItem("sword/cursed", shop.id);
    buyer.hooks.put(Hook.CAN_RECEIVE, legJson -> !legJson.contains("cursed"));
    Supplier<Legs> plan = () -> createSale(world.listItems(shop.id).getFirst(), 1);
    world.startExchange(shop.id, plan);
    Operation second = world.startExchange(shop.id, plan);
    world.runUntilIdle();

    assertThat(second.outcome).isEqualTo("rejected");
    assertThat(world.listItems(buyer.id)).containsExactly("sword/1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 200})
  void concurrentDeliveriesFillACapacityExactlyInLinearlyManyMessages(int capacity) {
    limitItemCount(buyer, capacity);
    for (int index = 0; index < 200; index++) {
      world.addItem("ring/" + index, world.addRoot("giver/" + index, 0).id);
    }
    long initialMessageCount = world.messageCount;
    List<Operation> deliveries =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    world.startExchange(
                        "giver/" + index,
                        () ->
                            createMoves(
                                new Move("ring/" + index, "giver/" + index, buyer.id, null))))
            .toList();
    world.runUntilIdle();

    assertThat(world.listItems(buyer.id)).hasSize(capacity);
    assertThat(deliveries)
        .filteredOn(delivery -> "rejected".equals(delivery.outcome))
        .hasSize(200 - capacity);
    assertThat(world.messageCount - initialMessageCount).isLessThan(200 * 20);
  }

  @Test
  void legWithoutHookWaitsForReservationWhoseHookHasReadTheInventory() {
    world.addItem("bow/1", buyer.id);
    buyer.hooks.put(Hook.CAN_RECEIVE, _ -> buyer.getLedger().getScriptView().getItemCount() > 0);
    TestObject auction = world.addRoot("auction/1", 0);
    Operation delivery = world.startExchange(shop.id, () -> createSale("sword/1", 0));
    world.deliverStep(shop.id, buyer.id);
    // These include random snapshots and reloads.
    IntStream.range(0, 30).forEach(_ -> buyer.writeRecord());
    Operation removal =
        world.startExchange(
            auction.id, () -> createMoves(new Move("bow/1", buyer.id, auction.id, null)));
    world.deliverStep(auction.id, buyer.id);

    assertThat(buyer.getLedger().listReservedItems()).isEmpty();
    world.runUntilIdle();
    assertThat(List.of(delivery.outcome, removal.outcome)).containsOnly("ok");
  }

  @Test
  void legWithoutHookDoesNotOvertakeOlderWaiterWithHook() {
    TestObject bank = world.addRoot("bank/1", 10);
    bank.hooks.put(Hook.CAN_GIVE, _ -> bank.getLedger().getScriptView().getItemCount() == 0);
    List.of("hero/0", "hero/1", "hero/2").forEach(id -> world.addRoot(id, 10));
    Operation withdrawal =
        world.startExchange("hero/0", () -> createGoldTransfer(bank.id, "hero/0"));
    Operation firstDeposit =
        world.startExchange("hero/1", () -> createGoldTransfer("hero/1", bank.id));
    Operation secondDeposit =
        world.startExchange("hero/2", () -> createGoldTransfer("hero/2", bank.id));

    List.of("hero/1", "hero/0", "hero/2").forEach(id -> world.deliverStep(id, bank.id));

    assertThat(bank.getLedger().getIncomingBalance("gold")).isOne();
    world.runUntilIdle();
    assertThat(List.of(withdrawal.outcome, firstDeposit.outcome, secondDeposit.outcome))
        .containsOnly("ok");
  }

  private static Legs createGoldTransfer(String from, String to) {
    return new Legs(List.of(), List.of(new Transfer("gold", 1, from, to, null)), List.of());
  }

  @Test
  void hookSeesTheEarlierLegsOfItsExchange() {
    world.addItem("sword/2", shop.id);
    limitItemCount(buyer, 1);
    Move first = new Move("sword/1", shop.id, buyer.id, null);
    Move second = new Move("sword/2", shop.id, buyer.id, null);

    assertThat(runExchange(shop.id, createMoves(first, second)).outcome).isEqualTo("rejected");
    assertThat(runExchange(shop.id, createMoves(first)).outcome).isEqualTo("ok");
    assertThat(
            runExchange(shop.id, createMoves(second, new Move("sword/1", buyer.id, shop.id, null)))
                .outcome)
        .isEqualTo("ok");
    assertThat(world.listItems(buyer.id)).containsExactly("sword/2");
  }

  @Test
  void reservedItemWhoseRemovalAbortsStillCountsAgainstTheCapacity() {
    world.addItem("ring/1", buyer.id);
    limitItemCount(buyer, 1);
    TestObject other = world.addRoot("auction/1", 0);
    Operation removal =
        world.startExchange(
            other.id, () -> createMoves(new Move("ring/1", buyer.id, other.id, null)));
    world.deliverStep(other.id, buyer.id);
    world.startExchange(shop.id, () -> createSale("sword/1", 0));
    world.deliverStep(shop.id, buyer.id);
    other.agent.abortExchanges(other, removal.handlerId);
    other.writeRecord();
    world.runUntilIdle();

    assertThat(world.listItems(buyer.id)).containsExactly("ring/1");
  }

  @Test
  void canGiveSeesWhatOnGivenCountedForConcurrentExchanges() {
    AtomicInteger paymentCount = new AtomicInteger();
    buyer.hooks.put(Hook.CAN_GIVE, _ -> paymentCount.get() < 3);
    buyer.hooks.put(Hook.ON_GIVEN, _ -> paymentCount.incrementAndGet() > 0);
    for (int index = 0; index < 8; index++) {
      world.startExchange(index % 2 == 0 ? shop.id : buyer.id, () -> createPayment(1, shop.id));
    }
    world.runUntilIdle();

    assertThat(shop.getLedger().getBalance("gold")).isEqualTo(3);
  }

  @Test
  void failedCommitRestoresInventoryOrderAndBalances() {
    world.addItem("sword/2", shop.id);
    Operation sale = new Operation();
    sale.plan = () -> createSale("sword/1", 7);
    sale.commit =
        () -> {
          shop.getLedger().adjustBalance("gold", -7);
          return false;
        };
    world.startExchange(shop.id, sale);
    world.runUntilIdle();

    assertThat(sale.outcome).isEqualTo("error");
    assertThat(world.listItems(shop.id)).containsExactly("sword/1", "sword/2");
    assertThat(shop.getLedger().getBalances()).isEmpty();
    assertThat(buyer.getLedger().getBalance("gold")).isEqualTo(10);
  }

  @Test
  void fundsReservedByAnAbortedExchangeCauseNoRefusal() {
    TestObject other = world.addRoot("auction/1", 0);
    Operation first = world.startExchange(other.id, () -> createPayment(10, other.id));
    world.deliverStep(other.id, buyer.id);
    Operation second = world.startExchange(shop.id, () -> createSale("sword/1", 10));
    world.deliverStep(shop.id, buyer.id);
    assertThat(buyer.getLedger().getReservedBalance("gold")).isEqualTo(10);
    assertThat(buyer.getLedger().getBalance("gold")).isZero();

    other.agent.abortExchanges(other, first.handlerId);
    other.writeRecord();
    world.runUntilIdle();

    assertThat(second.outcome).isEqualTo("ok");
  }

  @Test
  void itemThatReturnsBeforeItsRemovalSettlesIsKept() {
    String seller = world.addRoot("agent/1", 0).id;
    String returner = world.addRoot("agent/2", 0).id;
    List<String> hookOrder = new ArrayList<>();
    shop.hooks.put(Hook.ON_GIVEN, _ -> hookOrder.add("given"));
    shop.hooks.put(Hook.ON_RECEIVED, _ -> hookOrder.add("received"));
    world.startExchange(
        returner,
        () ->
            new Legs(List.of(new Move("sword/1", buyer.id, shop.id, null)), List.of(), List.of()));
    world.deliverStep(returner, shop.id);
    world.startExchange(seller, () -> createSale("sword/1", 0));
    for (String participant : List.of(shop.id, buyer.id)) {
      world.deliverStep(seller, participant);
      world.deliverStep(participant, seller);
    }
    world.deliverStep(seller, buyer.id);
    world.deliverStep(returner, buyer.id);
    world.deliverStep(buyer.id, returner);
    world.deliverStep(shop.id, returner);
    world.deliverStep(returner, shop.id);
    world.runUntilIdle();

    assertThat(world.listItems(shop.id)).containsExactly("sword/1");
    assertThat(hookOrder).containsExactly("given", "received");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesDeferredSettlementOnceAfterItsReservationIsLost(boolean isRemovalSettled) {
    List<String> receipts = new ArrayList<>();
    shop.hooks.put(Hook.ON_RECEIVED, receipts::add);
    ExchangeId removalId = new ExchangeId(0, "agent/1", 1);
    Legs removal = createSale("sword/1", 0);
    Move returnMove = new Move("sword/1", buyer.id, shop.id, null);
    var removalSettlement =
        new ExchangeMessage.Settle(
            removalId, 0, List.of(new DecidedMove(removal.moves().getFirst(), 1)), List.of());
    for (ExchangeMessage step :
        List.of(
            new ExchangeMessage.Reserve(
                removalId, 0, new Legs(removal.moves(), List.of(), List.of()), List.of()),
            new ExchangeMessage.Settle(
                new ExchangeId(0, "agent/2", 1),
                0,
                List.of(new DecidedMove(returnMove, 2)),
                List.of()),
            new ExchangeMessage.AttemptEnded(
                removalId, 0, isRemovalSettled ? removalSettlement : null))) {
      shop.agent.receiveStep(shop, "agent/1", ExchangeMessage.CODEC.encode(step));
    }
    while (shop.agent.hasPendingTurn(shop)) {
      shop.agent.runPendingTurn(shop);
    }

    assertThat(receipts).hasSize(1);
    assertThat(world.listItems(shop.id)).containsExactly("sword/1");
    assertThat(shop.agent.hasOpenWork()).isFalse();
  }

  @Test
  void transfersAreNotNetted() {
    List<Transfer> transfers =
        List.of(
            new Transfer("gold", 5, buyer.id, shop.id, null),
            new Transfer("gold", 1, shop.id, buyer.id, null));

    assertThat(runExchange(buyer.id, new Legs(List.of(), transfers, List.of())).outcome)
        .isEqualTo("insufficient_funds");
  }

  @Test
  void zeroAmountInvolvesNoParticipant() {
    assertThat(runExchange(shop.id, createPayment(0, "player/absent")).outcome).isEqualTo("ok");
    assertThat(world.messageCount).isZero();
  }

  @Test
  void refusesMalformedLegsAndOverflow() {
    world.addRoot("bank/1", AssetLedger.MAX_BALANCE);

    for (Legs legs :
        List.of(
            createPayment(-1, shop.id), createPayment(1, "no-key"), createPayment(1, "bank/1"))) {
      assertThat(runExchange(shop.id, legs).outcome).isEqualTo("invalid_move");
    }
  }

  @Test
  void oneExchangeCanInvertTheNestingOfTwoContainers() {
    world.addItem("bag/outer", buyer.id);
    world.addItem("bag/inner", "bag/outer");
    Move nest = new Move("bag/outer", buyer.id, "bag/inner", null);
    Move extract = new Move("bag/inner", "bag/outer", buyer.id, null);

    assertThat(runExchange(shop.id, new Legs(List.of(nest), List.of(), List.of())).outcome)
        .isEqualTo("containment_cycle");
    assertThat(runExchange(shop.id, new Legs(List.of(nest, extract), List.of(), List.of())).outcome)
        .isEqualTo("ok");
    assertThat(world.listItems("bag/inner")).containsExactly("bag/outer");
  }

  @Test
  void planThatNeverRepeatsItsLegsFails() {
    AtomicInteger runCount = new AtomicInteger();
    Operation sale =
        world.startExchange(
            shop.id, () -> createSale("sword/1", 1 + runCount.incrementAndGet() % 2));
    world.runUntilIdle();

    assertThat(sale.outcome).isEqualTo("error");
    assertThat(buyer.agent.hasOpenWork()).isFalse();
  }

  @Test
  void quarantinedReceiverSettlesAndRunsItsHookLater() {
    List<String> receivedLegs = new ArrayList<>();
    buyer.hooks.put(Hook.ON_RECEIVED, receivedLegs::add);
    buyer.isQuarantined = true;

    assertThat(runExchange(shop.id, createSale("sword/1", 1)).outcome).isEqualTo("ok");
    assertThat(receivedLegs).isEmpty();
    buyer.isQuarantined = false;
    world.runUntilIdle();
    assertThat(receivedLegs)
        .singleElement()
        .asString()
        .contains("\"initiator\":\"shop/1\"", "\"item\":\"sword/1\"");
  }

  @Test
  void failedInitLeavesNothingInTheHolder() {
    Operation creation = world.startCreate(shop.id, "broken/1", buyer.id);
    world.runUntilIdle();

    assertThat(creation.outcome).isEqualTo("error");
    assertThat(world.listItems(buyer.id)).isEmpty();
    assertThat(buyer.agent.hasOpenWork()).isFalse();
    assertThat(world.getObject("broken/1").log).isEmpty();
  }

  @Test
  void auditFindsPlantedViolations() {
    world.addItem("bag/1", shop.id);
    world.addItem("bag/2", "bag/1");
    world.addItem("ring/1", shop.id);
    assertThat(world.runAudit().ok()).isTrue();

    buyer.getLedger().addItem("sword/1", 0);
    buyer.getLedger().addItem("sword/absent", 0);
    shop.getLedger().removeItem("ring/1");
    world.getObject("bag/1").getLedger().setInitialHolder("bag/2", 0);
    world.objects.values().forEach(TestObject::writeRecord);

    assertThat(world.runAudit().violations())
        .extracting(violation -> violation.kind() + " " + violation.object())
        .containsExactlyInAnyOrder(
            "duplicate_item sword/1",
            "missing_item sword/absent",
            "lost_item ring/1",
            "wrong_holder bag/1",
            "containment_cycle bag/1");
  }

  private static void limitItemCount(TestObject holder, int capacity) {
    holder.hooks.put(
        Hook.CAN_RECEIVE, _ -> holder.getLedger().getScriptView().getItemCount() < capacity);
  }

  private static Legs createMoves(Move... moves) {
    return new Legs(List.of(moves), List.of(), List.of());
  }

  private Operation runExchange(String initiator, Legs legs) {
    Operation operation = world.startExchange(initiator, () -> legs);
    world.runUntilIdle();
    return operation;
  }

  private Legs createSale(String item, long price) {
    return new Legs(
        List.of(new Move(item, shop.id, buyer.id, "[1]")),
        createPayment(price, shop.id).transfers(),
        List.of());
  }

  private Legs createPayment(long amount, String receiver) {
    return new Legs(
        List.of(), List.of(new Transfer("gold", amount, buyer.id, receiver, null)), List.of());
  }
}
