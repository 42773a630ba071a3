package dev.leasehold.object.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.exchange.TestWorld.Operation;
import dev.leasehold.object.exchange.TestWorld.TestObject;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.asset.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Races random exchanges, creations, destructions and aborts over a few objects, with reloads and
 * snapshots. A sequential model applies each exchange at its decision; every decision must be legal
 * in the model, and the world must end equal to it.
 */
final class ExchangeInterleavingTest {
  private static final int SEED_COUNT = Integer.getInteger("leasehold.exchange.seedCount", 40);
  private static final int ROOT_COUNT = 4;
  private static final long INITIAL_GOLD = 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decisionsAreSerializableAndEveryExchangeEnds(boolean hasObjectLegs) {
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed, hasObjectLegs);
      try {
        scenario.run();
      } catch (RuntimeException | AssertionError error) {
        throw new AssertionError("Failed with seed " + seed, error);
      }
      scenario.world.operations.forEach(
          operation -> outcomeCounts.merge(operation.outcome, 1, Integer::sum));
    }
    assertThat(outcomeCounts)
        .containsKeys(
            "error",
            "not_holder",
            "insufficient_funds",
            "containment_cycle",
            "rejected",
            "no_such_object",
            "already_exists",
            "not_empty",
            "busy");
    assertThat(outcomeCounts.containsKey("version_changed")).isEqualTo(hasObjectLegs);
    assertThat(outcomeCounts.get("ok")).isGreaterThan(SEED_COUNT * 50);
  }

  @Test
  void callsAreSerializableWithOtherLegsAndEveryExchangeEnds() {
    int committedCallCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed, /* hasObjectLegs= */ seed % 2 == 0);
      scenario.hasCalls = true;
      try {
        scenario.run();
      } catch (RuntimeException | AssertionError error) {
        throw new AssertionError("Failed with seed " + seed, error);
      }
      committedCallCount += scenario.committedCallCount;
    }
    assertThat(committedCallCount).isGreaterThan(SEED_COUNT * 30);
  }

  private static final class Scenario {
    final TestWorld world;
    final SplittableRandom random;
    final List<String> roots = new ArrayList<>();
    final List<String> items = new ArrayList<>();
    final Map<String, String> expectedHolders = new HashMap<>();
    final Map<String, Long> expectedMoveCounts = new HashMap<>();
    final Map<String, Long> expectedGold = new HashMap<>();
    final Map<String, Integer> capacities = new HashMap<>();

    int expectedHookCount;
    int hookCount;
    boolean hasCalls;
    int committedCallCount;
    final Map<String, Long> expectedPoints = new HashMap<>();

    final boolean hasObjectLegs;
    final Set<String> destroyedByPlans = new HashSet<>();

    Scenario(long seed, boolean hasObjectLegs) {
      this.hasObjectLegs = hasObjectLegs;
      world = new TestWorld(seed);
      random = world.random;
    }

    void run() {
      world.lifecycleListener = this::applyLifecycleChange;
      for (int index = 0; index < ROOT_COUNT; index++) {
        roots.add(world.addRoot("player/" + index, INITIAL_GOLD).id);
        expectedGold.put(roots.getLast(), INITIAL_GOLD);
      }
      world.getObject("player/0").hooks.put(Hook.ON_RECEIVED, _ -> ++hookCount > 0);
      for (int index = 0; index < 6; index++) {
        items.add("bag/" + index);
        world.addItem(items.getLast(), chooseFrom(roots));
      }
      world.getObject("player/1").hooks.put(Hook.CAN_RECEIVE, _ -> random.nextInt(8) > 0);
      for (String holder : List.of("player/2", "bag/0")) {
        TestObject object = world.getObject(holder);
        int capacity = Math.max(1, object.getLedger().getItemCount());
        capacities.put(holder, capacity);
        object.hooks.put(
            Hook.CAN_RECEIVE, _ -> object.getLedger().getScriptView().getItemCount() < capacity);
      }
      int maxStepsBetweenStarts = 2 + random.nextInt(30);
      for (int index = 0; index < 250; index++) {
        startRandomOperation(index);
        for (int remaining = random.nextInt(maxStepsBetweenStarts); remaining > 0; remaining--) {
          world.runStep();
        }
        if (index % 5 == 0) {
          checkCut();
        }
      }
      world.runUntilIdle();
      checkCut();
      checkFinalState();
    }

    void startRandomOperation(int index) {
      TestObject initiator = world.getObject(chooseObject());
      int choice = random.nextInt(40);
      if (hasObjectLegs && !initiator.agent.isLocked()) {
        initiator.version++;
      }
      if (initiator.agent.isLocked() || initiator.agent.isDestructionPending()) {
        return;
      }
      if (!initiator.exists) {
        if (initiator.isDestroyed || choice < 8) {
          items.set(items.indexOf(initiator.id), "bag/new" + index);
          world.startCreate(chooseFrom(roots), "bag/new" + index, chooseObject());
        }
      } else if (choice == 0) {
        world.startCreate(initiator.id, chooseFrom(items), chooseObject());
      } else if (hasObjectLegs && choice == 1 && items.contains(initiator.id)) {
        world.scheduleDestruction(initiator.id);
      } else if (choice < 6 && items.contains(initiator.id)) {
        world.startDestroy(initiator.id);
      } else if (choice == 6) {
        for (long handlerId = Math.max(0, world.operations.size() - 3);
            handlerId < world.operations.size();
            handlerId++) {

          initiator.agent.abortExchanges(initiator, handlerId);
        }
        initiator.writeRecord();
      } else {
        Operation operation = new Operation();
        operation.plan = createPlan(initiator);
        if (hasObjectLegs && random.nextBoolean()) {
          operation.plan = addObjectLegs(operation.plan, index);
        }
        if (hasCalls && random.nextInt(3) > 0) {
          operation.plan =
              addCalls(random.nextBoolean() ? operation.plan : () -> Plans.NO_LEGS, initiator);
        }
        operation.commit =
            () ->
                random.nextInt(20) > 0
                    && applyDecision(operation.latestLegs)
                    && applyCalls(operation, initiator);
        world.startExchange(initiator.id, operation);
      }
    }

    Supplier<Legs> createPlan(TestObject initiator) {
      Map<String, String> receivers = new LinkedHashMap<>();
      List<Transfer> transfers = new ArrayList<>();
      for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
        receivers.put(chooseFrom(items), chooseObject());
      }
      for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
        transfers.add(
            new Transfer("gold", random.nextInt(12), chooseFrom(roots), chooseFrom(roots), null));
      }
      List<String> required = random.nextInt(4) == 0 ? List.of(chooseFrom(items)) : List.of();
      Supplier<Legs> currentPlan =
          () ->
              new Legs(
                  receivers.entrySet().stream()
                      .map(
                          entry ->
                              new Move(
                                  entry.getKey(),
                                  getHolder(entry.getKey()),
                                  entry.getValue(),
                                  null))
                      .toList(),
                  transfers,
                  required.stream().map(item -> new Requirement(item, getHolder(item))).toList());
      Legs initialLegs = currentPlan.get();
      String receiver = chooseObject();
      return switch (random.nextInt(4)) {
        case 0 -> () -> initialLegs;
        case 1 ->
            () ->
                new Legs(
                    initiator.getLedger().listItems("bag", 0, 1).stream()
                        .map(item -> new Move(item, initiator.id, receiver, null))
                        .toList(),
                    transfers,
                    List.of());
        default -> currentPlan;
      };
    }

    /** Neighboring plans create the same ID, and others use it while its creation is undecided. */
    Supplier<Legs> addObjectLegs(Supplier<Legs> plan, int index) {
      String checked = chooseFrom(items);
      long version = world.getObject(checked).version;
      String destroyed = chooseFrom(items);
      String created = (random.nextInt(10) == 0 ? "broken/" : "bag/crafted") + index / 4;
      String holder = chooseObject();
      int legMask = 1 + random.nextInt(7);
      if (created.startsWith("bag/")
          && !items.contains(created)
          && !world.getObject(destroyed).exists) {
        items.set(items.indexOf(destroyed), created);
      }
      return () -> {
        Legs legs = plan.get();
        List<Move> moves = new ArrayList<>(legs.moves());
        List<Requirement> requirements = new ArrayList<>(legs.requirements());
        List<ObjectLeg> objectLegs = new ArrayList<>();
        if ((legMask & 1) != 0) {
          requirements.add(new Requirement(checked, getHolder(checked)));
          objectLegs.add(new ObjectLeg.VersionCheck(checked, getHolder(checked), version));
        }
        if ((legMask & 2) != 0) {
          moves.add(new Move(destroyed, getHolder(destroyed), null, null));
          objectLegs.add(new ObjectLeg.Destruction(destroyed, getHolder(destroyed)));
        }
        if ((legMask & 4) != 0) {
          moves.add(new Move(created, null, holder, null));
          objectLegs.add(new ObjectLeg.Creation(created, holder, "{}"));
        }
        return new Legs(moves, legs.transfers(), requirements, objectLegs);
      };
    }

    Supplier<Legs> addCalls(Supplier<Legs> plan, TestObject initiator) {
      List<ObjectLeg> calls =
          Stream.generate(this::chooseObject)
              .limit(1 + random.nextInt(3))
              .distinct()
              .filter(callee -> !callee.equals(initiator.id))
              .<ObjectLeg>map(
                  callee ->
                      new ObjectLeg.Call(callee, "add", Integer.toString(random.nextInt(-2, 5))))
              .toList();
      return () -> {
        Legs legs = plan.get();
        return new Legs(
            legs.moves(),
            legs.transfers(),
            legs.requirements(),
            Stream.concat(legs.objectLegs().stream(), calls.stream()).toList());
      };
    }

    /** Each call, and the initiator, must have seen exactly the exchanges decided before. */
    boolean applyCalls(Operation operation, TestObject initiator) {
      StringJoiner expectedResults = new StringJoiner(",", "[", "]").setEmptyValue("");
      for (ObjectLeg.Call call : operation.latestLegs.listCalls()) {
        expectedResults.add(expectedPoints.getOrDefault(call.item(), 0L).toString());
        expectedPoints.merge(call.item(), Long.parseLong(call.argumentsJson()), Long::sum);
        committedCallCount++;
      }
      assertThat(operation.callResultsJson).isEqualTo(expectedResults.toString());
      assertThat(++initiator.points).isEqualTo(expectedPoints.merge(initiator.id, 1L, Long::sum));
      return true;
    }

    boolean applyDecision(Legs legs) {
      for (ObjectLeg leg : legs.objectLegs()) {
        TestObject item = world.getObject(leg.item());
        switch (leg) {
          case ObjectLeg.VersionCheck check ->
              assertThat(item.version).isEqualTo(check.objectVersion());
          case ObjectLeg.Call _ -> assertThat(item.exists && item.agent.isLocked()).isTrue();
          case ObjectLeg.Restoration _ -> throw new AssertionError("a plan cannot restore");
          case ObjectLeg.Creation _ -> assertThat(item.isPrepared).isTrue();
          case ObjectLeg.Destruction _ -> assertThat(destroyedByPlans.add(item.id)).isTrue();
        }
      }
      legs.requirements()
          .forEach(
              requirement ->
                  assertThat(expectedHolders)
                      .containsEntry(requirement.item(), requirement.holder()));
      for (Move move : legs.moves()) {
        assertThat(
                move.to() == null
                    ? expectedHolders.remove(move.item())
                    : setExpectedHolder(move.item(), move.to()))
            .isEqualTo(move.from());
        expectedMoveCounts.merge(move.item(), move.from() == null ? 0L : 1L, Long::sum);
      }
      assertThat(expectedHolders.values()).noneMatch(destroyedByPlans::contains);
      for (Move move : legs.moves()) {
        Set<String> ancestors = new HashSet<>();
        for (String node = move.item(); node != null; node = expectedHolders.get(node)) {
          assertThat(ancestors.add(node)).as("no cycle").isTrue();
        }
      }
      legs.transfers()
          .forEach(
              transfer ->
                  assertThat(expectedGold.merge(transfer.from(), -transfer.amount(), Long::sum))
                      .isNotNegative());
      for (Transfer transfer : legs.transfers()) {
        expectedGold.merge(transfer.to(), transfer.amount(), Long::sum);
        expectedHookCount += transfer.amount() > 0 && transfer.to().equals("player/0") ? 1 : 0;
      }
      checkCapacities();
      return true;
    }

    void checkCapacities() {
      capacities.forEach(
          (holder, capacity) ->
              assertThat(Collections.frequency(expectedHolders.values(), holder))
                  .as(holder)
                  .isLessThanOrEqualTo(capacity));
    }

    void applyLifecycleChange(TestObject object) {
      if (object.exists) {
        assertThat(setExpectedHolder(object.id, object.getLedger().getHolder())).isNull();
        checkCapacities();
      } else {
        assertThat(expectedHolders).doesNotContainValue(object.id);
        expectedHolders.remove(object.id);
      }
    }

    String setExpectedHolder(String item, String holder) {
      assertThat(world.getObject(holder).exists && !destroyedByPlans.contains(holder)).isTrue();
      expectedHookCount += holder.equals("player/0") ? 1 : 0;
      return expectedHolders.put(item, holder);
    }

    void checkCut() {
      assertThat(world.objects.keySet().stream().flatMap(id -> world.listItems(id).stream()))
          .doesNotHaveDuplicates();
      AssetAudit audit = new AssetAudit();
      AuditReport report = world.runAudit(audit);
      for (TestObject object : world.objects.values()) {
        PreparedCall call = audit.findDecidedCall(object.id);
        assertThat(call == null ? object.points : Long.parseLong(new String(call.changes(), UTF_8)))
            .isEqualTo(expectedPoints.getOrDefault(object.id, 0L));
      }
      assertThat(report.violations()).isEmpty();
      assertThat(report.balances().get("gold")).isEqualTo(ROOT_COUNT * INITIAL_GOLD);
    }

    void checkFinalState() {
      assertThat(world.operations)
          .allMatch(operation -> operation.outcome != null)
          .allMatch(
              operation ->
                  operation.plan == null
                      || "ok".equals(operation.outcome) == (operation.committedLegs != null));
      assertThat(hookCount).isEqualTo(expectedHookCount);
      for (TestObject object : world.objects.values()) {
        assertThat(object.agent.hasOpenWork() || object.isPrepared).isFalse();
        assertThat(object.exists)
            .isEqualTo(roots.contains(object.id) || expectedHolders.containsKey(object.id));
        assertThat(object.getLedger().getBalance("gold"))
            .isEqualTo(expectedGold.getOrDefault(object.id, 0L));
        if (object.exists) {
          assertThat(object.getLedger().getHolder()).isEqualTo(expectedHolders.get(object.id));
          assertThat(object.getLedger().getMoveCount())
              .isEqualTo(expectedMoveCounts.getOrDefault(object.id, 0L));
        }
      }
    }

    String getHolder(String item) {
      return expectedHolders.getOrDefault(item, "player/3");
    }

    String chooseObject() {
      return chooseFrom(random.nextBoolean() ? roots : items);
    }

    String chooseFrom(List<String> ids) {
      return ids.get(random.nextInt(ids.size()));
    }
  }
}
