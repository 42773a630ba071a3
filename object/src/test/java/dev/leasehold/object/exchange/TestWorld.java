package dev.leasehold.object.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.FieldValues;
import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Objects with in-memory hosts, FIFO channels that deliver in a seeded order, and object logs from
 * which they reload.
 */
final class TestWorld {
  /** Comparing all fields at each reload takes most of a run's time. */
  private static final int COMPARED_SEED_COUNT = 8;

  /** One promise. */
  static final class Operation {
    Supplier<Legs> plan;
    BooleanSupplier commit = () -> true;
    Legs latestLegs;
    Legs committedLegs;
    String resultJson;
    String callResultsJson;

    /** "ok", a refusal's reason, or "error"; null while pending. */
    String outcome;

    long handlerId;
  }

  final class TestObject implements ExchangeHost {
    final String id;
    final Map<Hook, Predicate<String>> hooks = new EnumMap<>(Hook.class);
    final List<byte[]> log = new ArrayList<>();

    /** The creations and the messages of {@link #sendMessage} that have left this object. */
    final List<String> sentMessages = new ArrayList<>();

    ExchangeAgent agent;
    boolean exists;
    boolean isDestroyed;
    boolean isQuarantined;
    boolean isPrepared;
    long version;

    /** The script state. A call adds its argument, and returns the earlier value. */
    long points;

    private Integer snapshotStartIndex;

    TestObject(String id) {
      this.id = id;
      this.agent = new ExchangeAgent(id);
    }

    AssetLedger getLedger() {
      return agent.getLedger();
    }

    ExchangeAgent loadAgent() {
      ExchangeAgent loaded = new ExchangeAgent(id);
      log.forEach(section -> loaded.loadChanges(new ByteReader(section)));
      return loaded;
    }

    /** Ends a turn record, with a random part of a snapshot and a random reload. */
    void writeRecord() {
      if (snapshotStartIndex == null && random.nextInt(6) == 0) {
        snapshotStartIndex = log.size();
        agent.beginSnapshot();
      }
      if (snapshotStartIndex != null && agent.continueSnapshot(64)) {
        log.subList(0, snapshotStartIndex).clear();
        snapshotStartIndex = null;
      }
      if (agent.hasChanges()) {
        ByteWriter output = new ByteWriter();
        agent.writeChanges(output);
        log.add(output.toByteArray());
      }
      if (random.nextInt(5) == 0) {
        List<Object> expected = describeLedger();
        ExchangeAgent live = agent;
        agent = loadAgent();
        if (comparesAllFields) {
          assertThat(copyFields(agent)).isEqualTo(copyFields(live));
        }
        snapshotStartIndex = null;
        assertThat(describeLedger()).isEqualTo(expected);
      }
    }

    /** Requires that all changes are written. */
    private static Object copyFields(ExchangeAgent agent) {
      // This discards an idle state. Any other one includes the agent's ledger and sequence.
      agent.writeChanges(new ByteWriter());
      return FieldValues.copyValue(agent.getState() == null ? agent : agent.getState());
    }

    private List<Object> describeLedger() {
      AssetLedger ledger = getLedger();
      return Arrays.asList(
          listItems(id),
          ledger.listReservedItems(),
          ledger.getBalances(),
          ledger.getReservedBalances(),
          ledger.getHolder(),
          ledger.getMoveRecords());
    }

    @Override
    public long getRecoveryTimeMicros() {
      return 0;
    }

    @Override
    public boolean publishesLedger() {
      return false;
    }

    @Override
    public RestorationHost getRestorationHost() {
      throw new AssertionError("no test restores an object");
    }

    @Override
    public void publishToLedger(OperationId operation, String dataJson) {
      throw new AssertionError("published " + dataJson + " without a ledger feed");
    }

    @Override
    public boolean objectExists() {
      return exists;
    }

    @Override
    public boolean isDestroyed() {
      return isDestroyed;
    }

    @Override
    public boolean canRunScript() {
      return !isQuarantined;
    }

    @Override
    public long getWallTimeMillis() {
      return messageCount / 10;
    }

    @Override
    public void sendStep(String target, byte[] step) {
      messageCount++;
      if (ExchangeMessage.CODEC.decode(step) instanceof ExchangeMessage.Create(_, var holder, _)) {
        sentMessages.add("create in " + holder);
      }
      channels.computeIfAbsent(new Channel(id, target), _ -> new ArrayDeque<>()).add(step);
    }

    @Override
    public void sendCallStep(String target, byte[] step, boolean isRequest) {
      sendStep(target, step);
    }

    @Override
    public Legs runPlan(OperationId operationId) {
      Operation operation = getOperation(operationId);
      operation.latestLegs = operation.plan.get();
      if (operation.latestLegs == null) {
        settlePromise(operationId, "error");
      }
      return operation.latestLegs;
    }

    @Override
    public boolean runCommit(OperationId operationId, byte[] callResults) {
      Operation operation = getOperation(operationId);
      operation.callResultsJson = new String(callResults, UTF_8);
      assertThat(operation.committedLegs).isNull();
      if (!operation.commit.getAsBoolean()) {
        settlePromise(operationId, "error");
        return false;
      }
      operation.committedLegs = operation.latestLegs;
      return true;
    }

    @Override
    public CallOutcome previewCall(String caller, ObjectLeg.Call call, byte[] origin) {
      long newPoints = points + Long.parseLong(call.argumentsJson());
      return newPoints < 0
          ? new CallFailure(new Failure(ErrorCode.REFUSED, "overdrawn", "overdrawn", null))
          : new CallSuccess(
              Long.toString(points).getBytes(UTF_8),
              new PreparedCall(Long.toString(newPoints).getBytes(UTF_8), List.of()));
    }

    @Override
    public void applyCall(
        String caller, ObjectLeg.Call call, byte[] origin, PreparedCall prepared) {
      points = Long.parseLong(new String(prepared.changes(), UTF_8));
    }

    @Override
    public void previewHook(Hook hook, String legJson, String player) {}

    @Override
    public String findPlayer(OperationId operation) {
      return null;
    }

    @Override
    public Function<Hook, Failure> startHookLimit(String player) {
      return _ -> null;
    }

    @Override
    public Failure checkHookBudget(Hook hook, String player) {
      return null;
    }

    @Override
    public void undoPreviews() {}

    @Override
    public void sendDeferredMessage(String target, byte[] payload) {
      sentMessages.add("message " + payload[0]);
    }

    /** Sends a message that is only listed in {@link #sentMessages}. */
    void sendMessage(String target, int number) {
      ByteWriter payload = new ByteWriter();
      payload.writeByte(number);
      if (!agent.deferUntilCreated(List.of(target), payload).isEmpty()) {
        sendDeferredMessage(target, payload.toByteArray());
      }
      writeRecord();
    }

    @Override
    public boolean hasHook(Hook hook) {
      return hooks.containsKey(hook);
    }

    @Override
    public Failure runHook(Hook hook, String legJson, String player) {
      return hooks.get(hook).test(legJson) ? null : ExchangeHost.HOOK_RETURNED_FALSE;
    }

    @Override
    public Failure initObject(String creator, byte[] initRequest) {
      if (id.startsWith("broken/")) {
        return Failure.createScriptError("init threw");
      }
      exists = true;
      lifecycleListener.accept(this);
      return null;
    }

    @Override
    public byte[] encodeOrigin(OperationId operation) {
      return new byte[0];
    }

    @Override
    public Failure prepareObject(
        String creator, String argumentsJson, byte[] origin, Consumer<byte[]> effectSink) {
      assertThat(isPrepared || exists || isDestroyed).isFalse();
      if (id.startsWith("broken/")) {
        return Failure.createScriptError("init threw");
      }
      isPrepared = true;
      effectSink.accept(new byte[] {1});
      return null;
    }

    @Override
    public void publishObject(List<byte[]> effects) {
      assertThat(effects).containsExactly(new byte[] {1});
      discardObject();
      exists = true;
    }

    @Override
    public void discardObject() {
      assertThat(isPrepared).isTrue();
      isPrepared = false;
    }

    @Override
    public boolean isUnchangedSince(long objectVersion) {
      return objectVersion == version;
    }

    @Override
    public int getSuspendedHandlerCount() {
      return 0;
    }

    @Override
    public void reportFailedDestruction(Failure failure) {
      assertThat(failure.reason()).isEqualTo("not_empty");
    }

    @Override
    public void destroyObject() {
      exists = false;
      isDestroyed = true;
      lifecycleListener.accept(this);
    }

    @Override
    public void resolveOperation(OperationId operationId, String resultJson) {
      if (operationId.equals(Initiator.PENDING_DESTRUCTION)) {
        return;
      }
      settlePromise(operationId, "ok");
      getOperation(operationId).resultJson = resultJson;
    }

    @Override
    public void rejectOperation(OperationId operationId, Failure failure) {
      settlePromise(operationId, failure.reason() == null ? "error" : failure.reason());
    }
  }

  private record Channel(String sender, String target) {}

  final SplittableRandom random;
  final Map<String, TestObject> objects = new LinkedHashMap<>();
  final List<Operation> operations = new ArrayList<>();
  Consumer<TestObject> lifecycleListener = _ -> {};
  long messageCount;
  private final Map<Channel, Deque<byte[]>> channels = new LinkedHashMap<>();
  private final boolean comparesAllFields;

  TestWorld(long seed) {
    comparesAllFields = seed < COMPARED_SEED_COUNT;
    random = new SplittableRandom(seed);
  }

  TestObject getObject(String id) {
    return objects.computeIfAbsent(id, TestObject::new);
  }

  TestObject addRoot(String id, long gold) {
    TestObject object = getObject(id);
    object.exists = true;
    object.getLedger().adjustBalance("gold", gold);
    object.writeRecord();
    return object;
  }

  void addItem(String id, String holder) {
    Operation operation = startCreate(holder, id, holder);
    runUntilIdle();
    assertThat(operation.outcome).isEqualTo("ok");
  }

  List<String> listItems(String holder) {
    return getObject(holder).getLedger().listItems(null, 0, Integer.MAX_VALUE);
  }

  Operation startExchange(String initiator, Supplier<Legs> plan) {
    Operation operation = new Operation();
    operation.plan = plan;
    return startExchange(initiator, operation);
  }

  Operation startExchange(String initiator, Operation operation) {
    return startOperation(
        initiator, operation, (object, id) -> object.agent.startExchange(object, id));
  }

  Operation startCreate(String initiator, String item, String holder) {
    return startOperation(
        initiator,
        new Operation(),
        (object, id) -> object.agent.startCreate(object, id, item, holder, new byte[0]));
  }

  Operation startDestroy(String initiator) {
    return startOperation(
        initiator, new Operation(), (object, id) -> object.agent.startDestroy(object, id));
  }

  Operation scheduleDestruction(String initiator) {
    return startOperation(
        initiator, new Operation(), (object, id) -> object.agent.scheduleDestruction(object, id));
  }

  /** Runs one randomly chosen message or pending turn, and returns false if there is none. */
  boolean runStep() {
    List<Runnable> steps = new ArrayList<>();
    channels
        .keySet()
        .forEach(channel -> steps.add(() -> deliverStep(channel.sender(), channel.target())));
    for (TestObject object : objects.values()) {
      if (object.agent.hasPendingTurn(object)) {
        steps.add(
            () -> {
              object.agent.runPendingTurn(object);
              object.writeRecord();
            });
      }
    }
    if (!steps.isEmpty()) {
      steps.get(random.nextInt(steps.size())).run();
    }
    return !steps.isEmpty();
  }

  void deliverStep(String sender, String target) {
    Channel channel = new Channel(sender, target);
    byte[] step = channels.get(channel).remove();
    channels.values().removeIf(Deque::isEmpty);
    TestObject object = getObject(target);
    object.agent.receiveStep(object, sender, step);
    object.writeRecord();
  }

  void runUntilIdle() {
    for (int stepCount = 0; runStep(); stepCount++) {
      assertThat(stepCount).as("steps without becoming idle").isLessThan(100_000);
    }
  }

  /** Audits the stored logs. Between two steps they are a consistent cut. */
  AuditReport runAudit() {
    return runAudit(new AssetAudit());
  }

  AuditReport runAudit(AssetAudit audit) {
    objects
        .values()
        .forEach(object -> audit.addObject(object.id, object.exists, object.loadAgent()));
    return audit.createReport();
  }

  private Operation startOperation(
      String initiator, Operation operation, BiConsumer<TestObject, OperationId> start) {
    operation.handlerId = operations.size();
    operations.add(operation);
    TestObject object = getObject(initiator);
    start.accept(object, new OperationId(operation.handlerId, 1));
    object.writeRecord();
    return operation;
  }

  private Operation getOperation(OperationId id) {
    return operations.get((int) id.handlerId());
  }

  private void settlePromise(OperationId id, String outcome) {
    assertThat(getOperation(id).outcome).as("earlier outcome").isNull();
    getOperation(id).outcome = outcome;
  }
}
