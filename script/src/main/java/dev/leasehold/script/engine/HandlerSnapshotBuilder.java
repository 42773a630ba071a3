package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ReadRecorder;
import dev.leasehold.script.state.StateTree;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Builds a {@link HandlerSnapshot} during a {@link HandlerReplay}. */
final class HandlerSnapshotBuilder {
  static final byte[] NO_READS = {};

  private final HandlerTable handlers;
  private final StateTree tree;
  private final ReadRecorder recorder;
  private final long maxReadBytes;
  private final List<HandlerSnapshot.Entry> entries = new ArrayList<>();
  private final List<byte[]> removedNodes = new ArrayList<>();

  /** By handler ID, the length of its reads and removed nodes. */
  private final Long2LongOpenHashMap readBytes = new Long2LongOpenHashMap();

  private long totalReadBytes;

  HandlerSnapshotBuilder(HandlerTable handlers, StateTree tree, long maxReadBytes) {
    this.handlers = handlers;
    this.tree = tree;
    this.maxReadBytes = maxReadBytes;
    recorder = new ReadRecorder(tree);
  }

  void addSuspension(LogEntry.Suspension suspension) {
    if (handlers.findHandler(suspension.handlerId()) != null) {
      entries.add(new HandlerSnapshot.Entry(suspension, NO_READS));
    }
  }

  /** Runs {@code step}, the replay of {@code entry}, and adds it with what it reads. */
  void recordStep(LogEntry.HandlerStep entry, Step step) {
    recorder.beginStep(step.continuation.views.listNodes());
    tree.replayStep(entry.changes(), step::run);
    addStep(entry, recorder.endStep(entry.handlerId()));
  }

  void addStep(LogEntry.HandlerStep entry, byte[] reads) {
    if (admitReads(entry.handlerId(), reads.length)) {
      entries.add(new HandlerSnapshot.Entry(entry, reads));
    }
  }

  /** Ends the recording, after the last entry of the log. */
  void finishReplay() {
    recorder.releaseNodes();
    tree.beginGeneration();
    for (Handler handler : handlers.listAllHandlers()) {
      if (handler.continuation == null) {
        var stop = new LogEntry.Stop(handler.id, requireNonNull(handler.findStopReason()));
        entries.add(new HandlerSnapshot.Entry(stop, NO_READS));
      } else {
        handler.continuation.views.listNodes().forEach(node -> addIfRemoved(handler, node));
      }
      if (handler.isCancellationPending) {
        entries.add(
            new HandlerSnapshot.Entry(new LogEntry.Cancellation(handler.id, true), NO_READS));
      }
      if (!handler.deferredInputs.isEmpty()) {
        var deferral = new LogEntry.Deferral(handler.id, handler.deferredInputs);
        entries.add(new HandlerSnapshot.Entry(deferral, NO_READS));
      }
    }
    // Later deltas must not depend on this snapshot, which may never be written.
    tree.beginGeneration();
  }

  private void addIfRemoved(Handler handler, Node node) {
    try {
      byte[] definition = tree.defineNode(node);
      if (definition.length > 0 && admitReads(handler.id, definition.length)) {
        removedNodes.add(definition);
      }
    } catch (InvalidValueException _) {
      // The container has grown too large or too deep for a delta.
      admitReads(handler.id, maxReadBytes + 1);
    }
  }

  private boolean admitReads(long handlerId, long byteCount) {
    readBytes.addTo(handlerId, byteCount);
    totalReadBytes += byteCount;
    return totalReadBytes <= maxReadBytes;
  }

  /** Lists the fewest handlers without which the reads are within their limit. */
  List<Handler> listExcessHandlers() {
    List<Handler> candidates = handlers.listAllHandlers();
    candidates.sort(Comparator.comparingLong(handler -> -readBytes.get(handler.id)));
    int count = 0;
    for (long remainingBytes = totalReadBytes; remainingBytes > maxReadBytes; count++) {
      remainingBytes -= readBytes.get(candidates.get(count).id);
    }
    return candidates.subList(0, count);
  }

  /** Requires that {@link #listExcessHandlers} is empty. */
  HandlerSnapshot build() {
    return new HandlerSnapshot(entries, removedNodes);
  }
}
