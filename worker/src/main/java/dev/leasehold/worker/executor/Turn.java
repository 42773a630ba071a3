package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds what one turn does to its {@link TurnGroup}. An executor reuses a single instance. */
final class Turn {
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  /** One exchange and its response always run in the turn that causes them. */
  private static final int MIN_DEFERRED_STEP_COUNT = 2;

  // A turn that has reached one of these limits admits no further step.
  private static final int MAX_DEFERRED_STEP_COUNT = 256;
  private static final long MAX_NANOS = 10_000_000;

  final TurnHistory history;
  final TurnGroup group = new TurnGroup();
  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private final AdmissionControl admission;
  private final LoadReporter loads;

  /** Neither script steps nor the exchange agent are reentrant, so what they cause waits here. */
  private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();

  private ByteWriter scratch = new ByteWriter();
  private Runnable indexKeyUpdater = () -> {};
  private @Nullable Activation activation;
  private @Nullable MethodBinding chargedMethod;
  private @Nullable ChainRoot root;
  private int initialStatusFlags;
  private int deferredStepCount;
  private long begunCount;

  Turn(
      TurnClock clock,
      TurnHistory history,
      WorkerMetrics metrics,
      AdmissionControl admission,
      LoadReporter loads) {
    this.loads = loads;
    this.clock = clock;
    this.history = history;
    this.metrics = metrics;
    this.admission = admission;
  }

  /** {@code updater} computes the index keys of the current object. */
  void setIndexKeyUpdater(Runnable updater) {
    indexKeyUpdater = updater;
  }

  /** Begins the first turn of a group. */
  void begin(Activation target) {
    group.begin(target);
    initializeTurn(target);
  }

  /** Begins a further turn of the group, whose input is a local message. */
  void beginLocal(Activation target) {
    group.join(target);
    initializeTurn(target);
    target.markInputConsumed();
  }

  private void initializeTurn(Activation target) {
    activation = target;
    begunCount++;
    history.beginTurn();
    root = null;
    deferredStepCount = 0;
    initialStatusFlags = target.getStatusFlags();
  }

  /** Returns how many turns the executor has begun. */
  long getBegunCount() {
    return begunCount;
  }

  Activation getActivation() {
    return requireNonNull(activation);
  }

  /**
   * Sets what began the running chain. Null is this object's schedule, and an empty ID this object.
   */
  void setRoot(@Nullable ChainRoot newRoot) {
    root = newRoot;
    if (ChainRoot.isCommand(newRoot)) {
      getActivation().markClientHandler();
    }
  }

  @Nullable ChainRoot getRoot() {
    return root;
  }

  /** Returns the running chain's root with its full object ID. */
  ChainRoot resolveRoot() {
    return root != null && !root.objectId().isEmpty()
        ? root
        : new ChainRoot(
            getActivation().objectId, root == null ? ChainRoot.SCHEDULE : root.methodHash());
  }

  void consumeInput(TurnInput consumed) {
    getRecord().input = consumed;
    getActivation().markInputConsumed();
  }

  /** Adds the turn's running time to {@code method}, unless another function runs after it. */
  void chargeTo(@Nullable MethodBinding method) {
    chargedMethod = method;
  }

  @Nullable MethodBinding getChargedMethod() {
    return chargedMethod;
  }

  /** Runs {@code action} in this turn, after the current step and the actions before it. */
  void defer(Runnable action) {
    deferredActions.addLast(action);
  }

  /**
   * Returns whether a deferred action may run script in this turn. If not, no later one may either.
   * The limits of scripts apply to each step alone, and each step can defer further ones.
   */
  boolean admitDeferredStep() {
    return ++deferredStepCount <= MIN_DEFERRED_STEP_COUNT
        || (deferredStepCount <= MAX_DEFERRED_STEP_COUNT
            && clock.measureElapsedNanos() < MAX_NANOS);
  }

  void sendMessage(List<String> targets, ObjectMessage message) {
    Activation sender = getActivation();
    ExchangeAgent exchanges = sender.getLog().getExchanges();
    boolean isRequest = message instanceof ObjectMessage.Request;
    if (targets.size() != 1
        || message instanceof ObjectMessage.ExchangeMessage
        || exchanges.hasUnsentCreation(targets.getFirst())) {
      message.writePayload(scratch, root);
      logMessage(isRequest ? exchanges.deferUntilCreated(targets, scratch) : targets);
    } else {
      sendToOne(targets, message, isRequest);
    }
  }

  /**
   * Sends to the only element of {@code targets}, by {@link LocalDelivery} if possible.
   *
   * @param isRequest whether the message counts toward a move to its target
   */
  void sendToOne(List<String> targets, ObjectMessage message, boolean isRequest) {
    Activation sender = getActivation();
    Activation target = sender.registration.getActivations().findActivation(targets.getFirst());
    if (isRequest) {
      sender.registration.affinity.countSentRequest(sender, targets.getFirst(), target);
    }
    if (target != null) {
      group.addLocalMessage(target, root, message.toDelivered());
    } else {
      message.writePayload(scratch, root);
      group.logRemoteMessage(targets, scratch);
      scratch.truncate(0);
    }
  }

  void sendPayload(List<String> targets, byte[] payload) {
    scratch.writeRaw(payload, 0, payload.length);
    logMessage(targets);
  }

  /** Consumes the payload in {@link #scratch}. */
  private void logMessage(List<String> targets) {
    if (!targets.isEmpty()) {
      group.logMessage(targets, scratch);
    }
    scratch.truncate(0);
  }

  /** Sends after the deferred actions, so that a send to a new object follows its creation. */
  void sendInScriptOrder(List<String> targets, ObjectMessage message) {
    if (deferredActions.isEmpty()) {
      sendMessage(targets, message);
    } else {
      defer(() -> sendMessage(targets, message));
    }
  }

  void replyToCall(CallKey key, ObjectReply reply) {
    RecordBuffer record = getRecord();
    boolean isConsumedCall = record.input instanceof TurnInput.Call call && call.key().equals(key);
    ObjectReply.CODEC.write(scratch, reply);
    record.addReply(isConsumedCall ? null : key.normalize(), scratch);
    scratch.truncate(0);
  }

  void replyToRead(long deliveryId, ObjectReply reply) {
    ObjectReply.CODEC.write(scratch, reply);
    group.getCurrent().readReplies.add(new TurnGroup.ReadReply(deliveryId, scratch.toByteArray()));
    scratch.truncate(0);
  }

  void addEvent(ObjectEvent event) {
    ObjectEvent.CODEC.write(scratch, SubscriberAdmissions.recordEvent(getActivation(), event));
    getRecord().addEvent(scratch);
    scratch.truncate(0);
  }

  void addDeadLetter(DeadLetterContent letter) {
    metrics.deadLetters.increment();
    group.getCurrent().deadLetters.addLast(DeadLetterContent.CODEC.encode(letter));
  }

  /** Runs the deferred actions and ends the turn. {@link TurnGroup#complete} writes its record. */
  void finish() {
    for (Runnable action = deferredActions.pollFirst();
        action != null;
        action = deferredActions.pollFirst()) {
      action.run();
    }
    Activation current = getActivation();
    if (current.getLog().hasChanges() || current.getStatusFlags() != initialStatusFlags) {
      current.getLog().advanceVersion();
      if (current.indexKeys != null
          && (current.getScript().hasStateDelta()
              || (initialStatusFlags & ObjectFlags.EXISTS) == 0)) {
        indexKeyUpdater.run();
      }
    }
    if (scratch.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      scratch = new ByteWriter();
    }
    metrics.turns.increment();
    long startNanos = clock.getNanoTime();
    chargeElapsedTime(current);
    if (root != null && ChainRoot.isCommand(root) && !root.objectId().isEmpty()) {
      admission.chargeRoot(root, clock.getNanoTime() - startNanos);
    }
    if (history.isRecordingTurn()) {
      current.registration.traceTurn(current.objectId, startNanos, group.hasRecord());
    }
  }

  /** Writes a record that runs no script, outside any turn. */
  void writeRecord(Activation target, int actionFlags) {
    group.writeRecord(target, actionFlags, false);
    chargeElapsedTime(target);
  }

  /** Writes a record with the next chunk of an unfinished snapshot, outside any turn. */
  void writeSnapshotChunk(Activation target) {
    group.writeRecord(target, 0, true);
    chargeElapsedTime(target);
  }

  /** Forgets a turn that ended in an exception, and the rest of its group. */
  void discard() {
    group.discard();
    deferredActions.clear();
    scratch.truncate(0);
    chargedMethod = null;
  }

  private RecordBuffer getRecord() {
    return group.getCurrent().record;
  }

  private void chargeElapsedTime(Activation target) {
    long startNanos = clock.getNanoTime();
    clock.refresh();
    long elapsedNanos = clock.getNanoTime() - startNanos;
    target.cost.addTurn(clock.getUptimeMillis(), elapsedNanos);
    loads.addTurn(target, elapsedNanos);
    if (chargedMethod != null) {
      chargedMethod.cost.addTurn(clock.getUptimeMillis(), elapsedNanos);
      chargedMethod = null;
    }
  }
}
