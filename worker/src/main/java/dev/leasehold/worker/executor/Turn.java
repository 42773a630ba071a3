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
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects what one turn does, and appends it to the registration's batch as one record. An
 * executor reuses a single instance.
 */
final class Turn {
  private static final byte[] NO_DATA = {};
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private record ReadReply(long deliveryId, byte[] reply) {}

  final TurnHistory history;
  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private final List<TurnRecord.OutgoingMessage> messages = new ArrayList<>();
  private final List<TurnRecord.CallReply> replies = new ArrayList<>();
  private final List<ReadReply> readReplies = new ArrayList<>();
  private final List<byte[]> events = new ArrayList<>();

  /** Neither script steps nor the exchange agent are reentrant, so what they cause waits here. */
  private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();

  private final ArrayDeque<byte[]> deadLetters = new ArrayDeque<>();
  private ByteWriter data = new ByteWriter();
  private ByteWriter scratch = new ByteWriter();
  private @Nullable Activation activation;
  private @Nullable MethodBinding chargedMethod;
  private TurnInput input = TurnInput.NONE;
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
  }

  @Nullable ChainRoot getRoot() {
    return root;
  }

  void consumeInput(TurnInput consumed) {
    input = consumed;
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
    byte[] payload = takeScratch();
    sendPayload(
        isRequest
            ? getActivation().getLog().getExchanges().deferUntilCreated(targets, payload)
            : targets,
        payload);
  }

  void sendPayload(List<String> targets, byte[] payload) {
    if (!targets.isEmpty()) {
      messages.add(new TurnRecord.OutgoingMessage(targets, payload));
    }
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
    boolean isConsumedCall = input instanceof TurnInput.Call call && call.key().equals(key);
    ObjectReply.CODEC.write(scratch, reply);
    replies.add(new TurnRecord.CallReply(isConsumedCall ? null : key, takeScratch()));
  }

  void replyToRead(long deliveryId, ObjectReply reply) {
    ObjectReply.CODEC.write(scratch, reply);
    readReplies.add(new ReadReply(deliveryId, takeScratch()));
  }

  void addEvent(ObjectEvent event) {
    ObjectEvent.CODEC.write(scratch, SubscriberAdmissions.recordEvent(getActivation(), event));
    events.add(takeScratch());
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
    boolean hasOutput =
        !messages.isEmpty() || !replies.isEmpty() || !events.isEmpty() || !deadLetters.isEmpty();
    boolean hasChanges =
        current.getLog().hasChanges() || current.getStatusFlags() != initialStatusFlags;
    if (hasChanges) {
      current.getLog().advanceVersion();
    }
    boolean hasRecord = hasChanges || hasOutput || !(input instanceof TurnInput.None);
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
      flags = log.writeRecordData(data, scratch, continuesSnapshot) | target.getStatusFlags();
      wakeTimeMillis = log.getWakeTimeMillis();
    }
    long recordVersion = target.advanceRecordVersion(flags, wakeTimeMillis);
    target.registration.appendRecord(
        new TurnRecord(
            target.objectId,
            target.epoch,
            recordVersion,
            target.getRecordReleaseNumber(),
            input,
            flags | actionFlags,
            wakeTimeMillis,
            data.size() == 0 ? NO_DATA : data.toByteArray(),
            messages,
            replies,
            events,
            deadLetters.pollFirst()));
    clearRecord();
  }

  private void clearRecord() {
    input = TurnInput.NONE;
    messages.clear();
    replies.clear();
    events.clear();
    data.truncate(0);
    if (data.getBuffer().length + scratch.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      data = new ByteWriter();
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

  private byte[] takeScratch() {
    byte[] bytes = scratch.toByteArray();
    scratch.truncate(0);
    return bytes;
  }
}
