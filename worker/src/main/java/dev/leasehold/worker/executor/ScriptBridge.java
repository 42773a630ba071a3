package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.CallPreview;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LedgerView;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ServiceCall;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements {@code ctx} for the handler that is running, by adding its effects to the turn. */
final class ScriptBridge implements ScriptHost {
  private static final HandlerContext NO_HANDLER =
      new HandlerContext(
          ReplyAddress.NONE, "", 0, new Chain(0, null, 0, 0, 0, CreatorTypes.NONE, null), 0, null);
  private static final long TIMER_BACKOFF_NANOS = 10_000_000_000L;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final ReleaseCache releases;
  private final ChainBudget chainBudget;
  private final MemoryBudget memory;
  private final Turn turn;
  private final ExchangeBridge exchanges;
  private final QueueBridge queues;
  private HandlerContext handler = NO_HANDLER;

  /**
   * The tick is not in the schedule yet, because a throw in this step would not consume its number.
   */
  private boolean isFirstStepOfTick;

  private boolean isPlan;

  /** The {@code ctx.caller} of {@link #handler}, for the ledger. */
  private @Nullable String caller;

  /** Not null during a provisional {@code init}. */
  private @Nullable Consumer<InitEffect> initEffectSink;

  /** Not null during an exchange's call, whose effects wait for the decision. */
  private @Nullable List<PreparedCall.Effect> callEffects;

  private int messageCount;

  ScriptBridge(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      ReleaseCache releases,
      ChainBudget chainBudget,
      MemoryBudget memory,
      ExchangeBridge exchanges) {
    this.context = context;
    this.clock = clock;
    this.releases = releases;
    this.chainBudget = chainBudget;
    this.memory = memory;
    this.turn = turn;
    this.exchanges = exchanges;
    queues =
        new QueueBridge(
            context.random(),
            clock,
            turn,
            releases,
            context.metrics(),
            exchanges,
            this::sendOneWay);
  }

  QueueBridge getQueues() {
    return queues;
  }

  void beginStep(HandlerContext handler, boolean isFirstStepOfTick) {
    this.handler = handler;
    this.isFirstStepOfTick = isFirstStepOfTick;
    messageCount = 0;
    isPlan = false;
  }

  /** Call it after {@link #beginStep} of a step that can mint or burn. */
  void setCaller(@Nullable String handlerCaller) {
    caller = handlerCaller;
  }

  /** See {@link Chain#player}. */
  @Nullable String getPlayer() {
    return handler.chain().player();
  }

  /** Marks the current step as an exchange's plan. */
  void markPlan() {
    isPlan = true;
  }

  /** Runs {@code init}, and passes its messages and events to {@code sink} and not to the turn. */
  @Nullable Failure divertEffects(Consumer<InitEffect> sink, Supplier<@Nullable Failure> init) {
    initEffectSink = sink;
    try {
      return init.get();
    } finally {
      initEffectSink = null;
    }
  }

  /** Runs an exchange's call, and adds its effects to {@code effects} and not to the turn. */
  CallPreview recordEffects(List<PreparedCall.Effect> effects, Supplier<CallPreview> call) {
    callEffects = effects;
    try {
      return call.get();
    } finally {
      callEffects = null;
    }
  }

  /** Applies an effect that {@link #recordEffects} has kept. */
  void applyEffect(PreparedCall.Effect effect) {
    switch (effect) {
      case PreparedCall.Send message ->
          send(message.targets(), message.method(), message.arguments());
      case PreparedCall.Emit(ObjectEvent event) -> emit(event);
      case PreparedCall.Publish(String topic, byte[] data) -> publish(topic, data);
      case PreparedCall.ChangeBalance(String currency, long difference) ->
          changeBalance(currency, difference);
      case PreparedCall.SetTimer(ObjectTimer timer) ->
          turn.getActivation().getSchedule().setTimer(timer);
      case PreparedCall.SendSignal sent -> signal(sent.targets(), sent.name(), sent.arguments());
      case PreparedCall.CancelTimer(String name) -> cancelTimer(name);
      case PreparedCall.SetTicking(boolean isTicking) -> setTicking(isTicking);
    }
  }

  void endStep() {
    chainBudget.countMessages(handler.chain(), messageCount);
  }

  /** Plans the tick in the record that starts the ticks, so that a failover cannot postpone it. */
  void planFirstTick() {
    Activation activation = turn.getActivation();
    TypeBinding type = activation.getType();
    if (activation.isTicking() && type != null && type.hasTick() && !isFirstStepOfTick) {
      activation.planNextTick(getWallTimeMillis());
    }
  }

  @Override
  public LoadedRelease getRelease(int number) {
    return releases.getScripts(number);
  }

  @Override
  public long getWallTimeMillis() {
    return clock.getWallTimeMillis();
  }

  @Override
  public long nextRandomSeed() {
    return context.random().nextLong();
  }

  @Override
  public long getTickNumber() {
    return turn.getActivation().getTickNumber() + (isFirstStepOfTick ? 1 : 0);
  }

  @Override
  public long getElapsedMillis() {
    VolatileObject volatileObject = turn.getActivation().volatileObject;
    MethodBinding method = turn.getChargedMethod();
    if (volatileObject != null && method != null && method.kind == HandlerKind.FRAME) {
      return volatileObject.frameElapsedMillis;
    }
    Schedule schedule = turn.getActivation().getSchedule();
    return isFirstStepOfTick
        ? schedule.computeElapsedMillis(getWallTimeMillis())
        : schedule.getElapsedMillis();
  }

  @Override
  public long getObjectVersion() {
    // An exchange's own records raise the version, which must not change the legs of its plan.
    ObjectLog log = turn.getActivation().getLog();
    return isPlan ? log.getContentVersion() : log.getWrittenVersion();
  }

  @Override
  public List<String> listSessionIds() {
    return SessionHooks.listSessionIds(turn.getActivation());
  }

  @Override
  public boolean isDestroyed() {
    return turn.getActivation().isDestroyed();
  }

  @Override
  public LedgerView getLedger() {
    return getAgent().getLedger().getScriptView();
  }

  @Override
  public @Nullable String checkGrowth(
      long stateGrowthBytes, int sleepCount, Map<String, Integer> timerBytes) {
    Activation activation = turn.getActivation();
    long addedTimerBytes = (long) sleepCount * Schedule.TIMER_OVERHEAD_BYTES;
    for (Map.Entry<String, Integer> timer : timerBytes.entrySet()) {
      addedTimerBytes +=
          (timer.getValue() == 0 ? 0 : timer.getValue() + Schedule.TIMER_OVERHEAD_BYTES)
              - activation.getSchedule().getTimerBytes(timer.getKey());
    }
    String violation = findMemoryViolation(activation, stateGrowthBytes, addedTimerBytes);
    if (violation != null
        && addedTimerBytes > 0
        && activation.getType() != null
        && CreatorTypes.containsType(
            handler.chain().creatorTypes(), activation.getType().typeHash)) {
      // Timers that multiply would otherwise stay at the limit, and fail as fast as they can run.
      activation.delayTick(clock.getNanoTime() + TIMER_BACKOFF_NANOS);
    }
    return violation;
  }

  @Override
  public @Nullable String admitQueueNames(List<String> names) {
    return turn.getActivation().registration.queueLimits.admitQueues(names);
  }

  private @Nullable String findMemoryViolation(
      Activation activation, long stateGrowthBytes, long addedTimerBytes) {
    if (addedTimerBytes > 0
        && activation.getLog().getTimerBytes() + addedTimerBytes > Schedule.MAX_TIMER_BYTES) {
      return "The timers of %s would exceed the limit of %d MiB, counting %d bytes for each and its arguments. Check for a timer that sets several more"
          .formatted(
              activation.objectId, Schedule.MAX_TIMER_BYTES >> 20, Schedule.TIMER_OVERHEAD_BYTES);
    }
    long heapBytes = activation.getLog().estimateHeapBytes();
    // This step may have been the first to decode the state.
    memory.setSize(activation, heapBytes - stateGrowthBytes);
    return memory.checkGrowth(activation, heapBytes + addedTimerBytes);
  }

  @Override
  public byte[] createAttachment() {
    return HandlerContext.CODEC.encode(handler);
  }

  @Override
  public void call(
      long handlerId,
      int operationIndex,
      String target,
      String method,
      byte[] arguments,
      boolean queryOnly) {
    messageCount++;
    int releaseNumber = handler.releaseNumber();
    var request =
        new ObjectMessage.Request(
            method,
            arguments,
            new OperationId(
                handlerId,
                operationIndex,
                turn.getActivation().getScript().getGeneration(handlerId, operationIndex)),
            queryOnly,
            releaseNumber,
            handler.chain().extendByCall(releaseNumber));
    if (handler.replyAddress() instanceof ReplyAddress.UnloggedQuery query) {
      UnloggedQueries.sendCall(turn.getActivation(), query.deliveryId(), target, request);
    } else {
      turn.sendInScriptOrder(List.of(target), request);
    }
  }

  @Override
  public void send(List<String> targets, String method, byte[] arguments) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.Send(targets, method, arguments));
      return;
    }
    messageCount += targets.size();
    int releaseNumber = handler.releaseNumber();
    ObjectMessage message =
        new ObjectMessage.Request(
            method,
            arguments,
            null,
            false,
            releaseNumber,
            handler.chain().extendBySend(releaseNumber));
    sendOneWay(targets, message);
  }

  @Override
  public void callService(long handlerId, int operationIndex, ServiceCall call) {
    queues.sendRequest(handlerId, operationIndex, call);
  }

  @Override
  public void find(long handlerId, int operationIndex, IndexQuery query) {
    Activation activation = turn.getActivation();
    activation.registration.finds.beginFind(activation, handlerId, operationIndex, query);
  }

  @Override
  public void publish(String topic, byte[] data) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.Publish(topic, data));
      return;
    }
    queues.publishEntry(topic, new String(data, UTF_8));
  }

  @Override
  public void changeBalance(String currency, long difference) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.ChangeBalance(currency, difference));
      return;
    }
    getLedger().adjustBalance(currency, difference);
    if (queues.publishesLedger()) {
      queues.publishBalanceChange(
          LedgerOrigin.describeHandler(turn.getActivation().objectId, handler, caller),
          currency,
          difference);
    }
  }

  private void sendOneWay(List<String> targets, ObjectMessage message) {
    if (initEffectSink == null) {
      turn.sendInScriptOrder(targets, message);
    } else {
      initEffectSink.accept(new InitEffect.Send(targets, message));
    }
  }

  @Override
  public void create(
      long handlerId,
      int operationIndex,
      String objectId,
      byte[] arguments,
      @Nullable String holder) {
    messageCount++;
    int releaseNumber = handler.releaseNumber();
    byte[] initRequest =
        ObjectMessage.CODEC.encode(
            new ObjectMessage.Request(
                "init",
                arguments,
                null,
                false,
                releaseNumber,
                handler.chain().extendByCall(releaseNumber)));
    turn.defer(
        () ->
            getAgent()
                .startCreate(
                    exchanges,
                    new OperationId(handlerId, operationIndex),
                    objectId,
                    holder,
                    initRequest));
  }

  @Override
  public void destroy(long handlerId, int operationIndex, boolean whenIdle) {
    OperationId operation = new OperationId(handlerId, operationIndex);
    if (whenIdle) {
      turn.defer(() -> getAgent().scheduleDestruction(exchanges, operation));
    } else {
      turn.defer(() -> getAgent().startDestroy(exchanges, operation));
    }
  }

  @Override
  public void sleep(long handlerId, int operationIndex, long delayMillis) {

    turn.getActivation()
        .getLog()
        .getOrCreateSleeps()
        .addSleep(
            new SleepTable.Sleep(handlerId, operationIndex, getWallTimeMillis() + delayMillis));
  }

  @Override
  public void exchange(long handlerId, int operationIndex, boolean isAtomicBlock) {
    exchanges.startExchange(new OperationId(handlerId, operationIndex), isAtomicBlock);
  }

  @Override
  public void emit(ObjectEvent event) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.Emit(event));
      return;
    }
    if (initEffectSink == null) {
      turn.addEvent(event);
    } else {
      initEffectSink.accept(new InitEffect.Emit(event));
    }
  }

  @Override
  public void signal(List<String> targets, String name, byte[] arguments) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.SendSignal(targets, name, arguments));
    } else {
      VolatileObject.sendSignal(turn.getActivation(), context.metrics(), targets, name, arguments);
    }
  }

  @Override
  public void setTimer(String name, long delayMillis, String method, byte[] arguments) {
    var timer =
        new ObjectTimer(name, getWallTimeMillis() + delayMillis, method, arguments, getPlayer());
    if (callEffects != null) {
      callEffects.add(new PreparedCall.SetTimer(timer));
    } else if (!turn.getActivation().isDestroyed()) {
      turn.getActivation().getSchedule().setTimer(timer);
    }
  }

  @Override
  public void cancelTimer(String name) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.CancelTimer(name));
      return;
    }
    turn.getActivation().getSchedule().removeTimer(name);
  }

  @Override
  public void setTicking(boolean ticking) {
    if (callEffects != null) {
      callEffects.add(new PreparedCall.SetTicking(ticking));
      return;
    }
    Activation activation = turn.getActivation();
    activation.getSchedule().setStopped(!ticking);
    activation.setTicking(ticking && activation.exists());
    planFirstTick();
  }

  @Override
  public void log(String level, String message) {
    if (level.equals(ScriptLogEntry.SCRIPT_ERROR)) {
      context.metrics().countScriptError(handler.releaseNumber());
    }
    context
        .scriptLog()
        .accept(
            new ScriptLogEntry(
                getWallTimeMillis(),
                level,
                turn.getActivation().objectId,
                handler.method(),
                handler.chain().callId(),
                handler.releaseNumber(),
                message));
  }

  private ExchangeAgent getAgent() {
    return turn.getActivation().getLog().getExchanges();
  }
}
