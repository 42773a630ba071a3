package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects what one turn does, and appends it to the registration's batch as one record. An
 * executor reuses a single instance.
 */
final class Turn {
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private record ReadReply(long deliveryId, byte[] reply) {}

  final TurnHistory history;
  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private final List<ReadReply> readReplies = new ArrayList<>();

  /** Neither script steps nor the exchange agent are reentrant, so what they cause waits here. */
  private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();

  private final ArrayDeque<byte[]> deadLetters = new ArrayDeque<>();
  private RecordBuffer record = new RecordBuffer();
  private ByteWriter scratch = new ByteWriter();
  private @Nullable Activation activation;
  private @Nullable MethodBinding chargedMethod;
  private @Nullable ChainRoot root;
  private int initialStatusFlags;
  private double hotLoad;

  Turn(TurnClock clock, TurnHistory history, WorkerMetrics metrics) {
    this.clock = clock;
    this.history = history;
    this.metrics = metrics;
  }

  void begin(Activation target) {
    activation = target;
    history.beginTurn();
    root = null;
    initialStatusFlags = target.getStatusFlags();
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
    record.input = consumed;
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

  void sendMessage(List<String> targets, ObjectMessage message) {
    boolean isRequest = message instanceof ObjectMessage.Request;
    // The handler that awaits a response knows its root.
    if (root != null && (isRequest || message instanceof ObjectMessage.ExchangeMessage)) {
      root.writePrefix(scratch, isRequest);
    }
    ObjectMessage.CODEC.write(scratch, message);
    addMessage(
        isRequest
            ? getActivation().getLog().getExchanges().deferUntilCreated(targets, scratch)
            : targets);
  }

  void sendPayload(List<String> targets, byte[] payload) {
    scratch.writeRaw(payload, 0, payload.length);
    addMessage(targets);
  }

  /** Consumes the payload in {@link #scratch}. */
  private void addMessage(List<String> targets) {
    if (!targets.isEmpty()) {
      record.addMessage(targets, scratch);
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
    boolean isConsumedCall = record.input instanceof TurnInput.Call call && call.key().equals(key);
    ObjectReply.CODEC.write(scratch, reply);
    record.addReply(isConsumedCall ? null : key, scratch);
    scratch.truncate(0);
  }

  void replyToRead(long deliveryId, ObjectReply reply) {
    ObjectReply.CODEC.write(scratch, reply);
    readReplies.add(new ReadReply(deliveryId, scratch.toByteArray()));
    scratch.truncate(0);
  }

  void addEvent(ObjectEvent event) {
    ObjectEvent.CODEC.write(scratch, SubscriberAdmissions.recordEvent(getActivation(), event));
    record.addEvent(scratch);
    scratch.truncate(0);
  }

  void addDeadLetter(DeadLetterContent letter) {
    metrics.deadLetters.increment();
    deadLetters.addLast(DeadLetterContent.CODEC.encode(letter));
  }

  /**
   * Runs the deferred actions, and writes the record unless the turn consumed and changed nothing.
   */
  void finish() {
    for (Runnable action = deferredActions.pollFirst();
        action != null;
        action = deferredActions.pollFirst()) {
      action.run();
    }
    Activation current = getActivation();
    boolean hasOutput = record.hasOutput() || !deadLetters.isEmpty();
    boolean hasChanges =
        current.getLog().hasChanges() || current.getStatusFlags() != initialStatusFlags;
    if (hasChanges) {
      current.getLog().advanceVersion();
    }
    boolean hasRecord = hasChanges || hasOutput || !(record.input instanceof TurnInput.None);
    if (hasRecord) {
      appendRecord(current, 0, false);
    }
    // A record holds one dead letter. Several handlers rarely fail in one turn.
    while (!deadLetters.isEmpty()) {
      appendRecord(current, 0, false);
    }
    for (int index = 0; index < readReplies.size(); index++) {
      ReadReply read = readReplies.get(index);
      current.registration.addAnswer(current, read.deliveryId(), read.reply());
    }
    readReplies.clear();
    metrics.turns.increment();
    long startNanos = clock.getNanoTime();
    chargeElapsedTime(current);
    if (history.isRecordingTurn()) {
      current.registration.traceTurn(current.objectId, startNanos, hasRecord);
    }
  }

  /** Writes a record that runs no script, outside any turn. */
  void writeRecord(Activation target, int actionFlags) {
    appendRecord(target, actionFlags, false);
    chargeElapsedTime(target);
  }

  /** Writes a record with the next chunk of an unfinished snapshot, outside any turn. */
  void writeSnapshotChunk(Activation target) {
    appendRecord(target, 0, true);
    chargeElapsedTime(target);
  }

  /** Returns the highest {@link CostCounter#getHotLoad} of an object since the previous call. */
  double takeHotLoad() {
    double taken = hotLoad;
    hotLoad = 0;
    return taken;
  }

  /** Forgets a turn that ended in an exception. */
  void discard() {
    clearRecord();
    readReplies.clear();
    deferredActions.clear();
    deadLetters.clear();
    scratch.truncate(0);
    chargedMethod = null;
  }

  private void appendRecord(Activation target, int actionFlags, boolean continuesSnapshot) {
    ObjectLog log = target.getLog();
    int flags;
    long wakeTimeMillis;
    if (target.isLogUnusable()) {
      flags = target.getStoredStatusFlags();
      wakeTimeMillis = target.getStoredWakeTimeMillis();
    } else {
      flags =
          log.writeRecordData(record.data, scratch, continuesSnapshot) | target.getStatusFlags();
      wakeTimeMillis = log.getWakeTimeMillis();
    }
    record.epoch = target.epoch;
    record.version = target.advanceRecordVersion(flags, wakeTimeMillis);
    record.release = target.getRecordReleaseNumber();
    record.flags = flags | actionFlags;
    record.wakeTimeMillis = wakeTimeMillis;
    record.deadLetter = deadLetters.pollFirst();
    target.registration.appendRecord(target.objectId, record);
    clearRecord();
  }

  private void clearRecord() {
    record.clear();
    if (record.getCapacityBytes() + scratch.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      record = new RecordBuffer();
      scratch = new ByteWriter();
    }
  }

  private void chargeElapsedTime(Activation target) {
    long startNanos = clock.getNanoTime();
    clock.refresh();
    long elapsedNanos = clock.getNanoTime() - startNanos;
    target.cost.addTurn(clock.getUptimeMillis(), elapsedNanos);
    hotLoad = Math.max(hotLoad, target.cost.getHotLoad(clock.getUptimeMillis()));
    if (chargedMethod != null) {
      chargedMethod.cost.addTurn(clock.getUptimeMillis(), elapsedNanos);
      chargedMethod = null;
    }
  }
}
