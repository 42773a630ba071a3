package dev.leasehold.worker.executor;

import dev.leasehold.object.log.VolatileSource;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.script.state.VolatileState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the volatile state of the objects that this executor has released, until their next owners
 * fetch it. The releasing record names this executor in a {@link VolatileSource}, so any handoff
 * and any range move carries the state, and no store node sees it.
 *
 * <p>The next owner has read that record from the committed log. Everything that the state may show
 * is therefore committed too.
 */
final class ReleasedStates {
  private static final long RETENTION_MILLIS = 5_000;

  /** Escapes can make the text of a state several times as long as its size. */
  private static final int MAX_JSON_BYTES = 8 * VolatileState.MAX_BYTES;

  /**
   * What the next owner gets.
   *
   * @param stateVersion see {@link VolatileObject#stateVersion}
   * @param unsentSignals those that waited for a commit
   */
  record Transfer(
      int stateVersion,
      int releaseNumber,
      long frameMillis,
      byte[] stateJson,
      List<Signal> receivedSignals,
      List<Signal.Addressed> unsentSignals,
      List<SignalOrder.Position> sentPositions,
      List<SignalOrder.Position> receivedPositions) {
    static final Codec<Transfer> CODEC = Codec.of(Transfer.class);
  }

  /** {@code object} still takes the signals that were in transit. */
  private record Entry(long recordVersion, VolatileObject object, byte[] stateJson) {}

  private final ExecutorContext context;
  private final TurnClock clock;
  private final MemoryBudget memory;
  private final Map<String, Entry> entries = new HashMap<>();
  private CompletableFuture<Boolean> emptied = CompletableFuture.completedFuture(true);

  ReleasedStates(ExecutorContext context, TurnClock clock, MemoryBudget memory) {
    this.context = context;
    this.clock = clock;
    this.memory = memory;
  }

  /** Must directly precede the record that releases {@code activation}. */
  void keepState(Activation activation) {
    VolatileObject object = activation.volatileObject;
    if (object == null
        || activation.isLogUnusable()
        || (object.stateVersion == 0
            && object.gate.listSignals().isEmpty()
            && object.order.listSentPositions(clock.getWallTimeMillis()).isEmpty())) {
      return;
    }
    String objectId = activation.objectId;
    Entry entry =
        new Entry(
            activation.getRecordVersion() + 1,
            object,
            activation.getScript().getVolatileState().toJson(MAX_JSON_BYTES));
    activation
        .getLog()
        .setVolatileSource(
            new VolatileSource(
                context.direct().address(),
                entry.recordVersion(),
                clock.getWallTimeMillis() + RETENTION_MILLIS));
    removeEntry(objectId);
    if (entries.isEmpty()) {
      emptied = new CompletableFuture<>();
    }
    entries.put(objectId, entry);
    memory.addCopyBytes(entry.stateJson().length);
    long recordVersion = entry.recordVersion();
    context
        .getLoop()
        .schedule(
            RETENTION_MILLIS * TurnClock.NANOS_PER_MILLI, () -> takeEntry(objectId, recordVersion));
  }

  /** Returns false unless the state of the discarded {@code activation} is still here. */
  boolean tryAddSignal(Activation activation, Signal signal) {
    Entry entry = entries.get(activation.objectId);
    if (entry == null || !entry.object().equals(activation.volatileObject)) {
      return false;
    }
    entry.object().order.acceptSignal(signal, context.getLoop(), () -> {});
    return true;
  }

  /** Returns an encoded {@link Transfer}, only once, and otherwise an empty array. */
  byte[] takeState(String objectId, long recordVersion) {
    Entry entry = takeEntry(objectId, recordVersion);
    if (entry == null) {
      return new byte[0];
    }
    VolatileObject object = entry.object();
    object.order.releaseAllSignals(clock.getNanoTime());
    return Transfer.CODEC.encode(
        new Transfer(
            object.stateVersion,
            object.releaseNumber,
            object.frameMillis,
            entry.stateJson(),
            object.inbox.listSignals(),
            object.gate.listSignals(),
            object.order.listSentPositions(clock.getWallTimeMillis()),
            object.order.listReceivedPositions()));
  }

  /** Completes when each state that is here now has been fetched, or has expired. */
  CompletableFuture<Boolean> awaitEmpty() {
    return emptied;
  }

  private @Nullable Entry takeEntry(String objectId, long recordVersion) {
    Entry entry = entries.get(objectId);
    return entry == null || entry.recordVersion() != recordVersion ? null : removeEntry(objectId);
  }

  private @Nullable Entry removeEntry(String objectId) {
    Entry entry = entries.remove(objectId);
    if (entry != null) {
      memory.addCopyBytes(-entry.stateJson().length);
    }
    if (entries.isEmpty()) {
      emptied.complete(true);
    }
    return entry;
  }
}
