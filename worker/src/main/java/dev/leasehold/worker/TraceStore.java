package dev.leasehold.worker;

import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.TracedCall;
import dev.leasehold.protocol.control.TracedTurn;
import dev.leasehold.worker.executor.TurnHistory;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Retains this worker's turns of selected calls, which the executors' rings would soon overwrite.
 * Thread-safe.
 */
public final class TraceStore {
  static final int MAX_TURNS_PER_TRACE = 200;

  /** Each reason has its own limit, so that slow calls cannot evict failed ones. */
  static final int MAX_TRACES_PER_REASON = 250;

  /** See {@link dev.leasehold.worker.executor.TurnHistory#takeTurns}. */
  interface TurnSource {
    /** Passes each executor's turns to {@code consumer}, on any thread, and then completes. */
    CompletableFuture<?> takeTurns(
        LongSet callHashes, boolean isForUncommitted, BiConsumer<Long, List<TracedTurn>> consumer);
  }

  private static final class Trace {
    final List<TracedTurn> turns = new ArrayList<>();
    @Nullable TracedCall call;

    boolean isFull() {
      return turns.size() >= MAX_TURNS_PER_TRACE;
    }
  }

  private final TurnSource source;
  private final Map<Long, Trace> tracesByHash = new HashMap<>();
  private final Map<TracedCall.Reason, ArrayDeque<Long>> evictionQueues =
      new EnumMap<>(TracedCall.Reason.class);

  TraceStore(TurnSource source) {
    this.source = source;
  }

  public synchronized void requestTrace(String callId) {
    getOrCreateTrace(callId, TracedCall.Reason.REQUESTED);
  }

  /**
   * Keeps the slowest attempt of each call, because a retry may only have fetched the saved reply.
   */
  public synchronized void retainTraces(List<TracedCall> calls) {
    for (TracedCall call : calls) {
      Trace trace = getOrCreateTrace(call.callId(), call.reason());
      if (trace.call == null || trace.call.latencyMillis() < call.latencyMillis()) {
        trace.call = call;
      }
    }
  }

  /** Lists the latest calls first. */
  public synchronized List<TracedCall> listCalls(int limit) {
    return tracesByHash.values().stream()
        .flatMap(trace -> Stream.ofNullable(trace.call))
        .sorted(Comparator.comparingLong(TracedCall::startMicros).reversed())
        .limit(limit)
        .toList();
  }

  /** Moves the new turns of all selected calls here. Scans the rings on the calling thread. */
  public CompletableFuture<?> collectTurns() {
    LongSet hashes = new LongOpenHashSet();
    synchronized (this) {
      tracesByHash.forEach(
          (hash, trace) -> {
            if (!trace.isFull()) {
              hashes.add(hash.longValue());
            }
          });
    }
    return source.takeTurns(hashes, /* isForUncommitted= */ false, this::addTurns);
  }

  /** Also finds a call that was not selected, while its turns are in the rings, and retains it. */
  public CompletableFuture<NodeResult> readTrace(String callId) {
    Trace trace = getOrCreateTrace(callId, TracedCall.Reason.REQUESTED);
    LongSet hashes = LongSet.of(TurnHistory.hashCallId(callId));
    List<TracedTurn> uncommitted = new CopyOnWriteArrayList<>();
    // In this order, a turn that commits meanwhile is seen twice instead of never.
    return source
        .takeTurns(hashes, /* isForUncommitted= */ true, (_, turns) -> uncommitted.addAll(turns))
        .thenComposeAsync(_ -> collectTurns())
        .thenApply(_ -> describeTrace(trace, uncommitted));
  }

  private synchronized NodeResult.Trace describeTrace(Trace trace, List<TracedTurn> uncommitted) {
    Stream<TracedTurn> unretained =
        uncommitted.stream()
            .filter(turn -> trace.turns.stream().noneMatch(retained -> isSameTurn(retained, turn)));
    return new NodeResult.Trace(
        trace.call, Stream.concat(trace.turns.stream(), unretained).toList(), trace.isFull());
  }

  /** Each reading converts the start time anew, but the durations are exact to the nanosecond. */
  private static boolean isSameTurn(TracedTurn first, TracedTurn second) {
    return first.object().equals(second.object())
        && first.queuedMillis() == second.queuedMillis()
        && first.runningMillis() == second.runningMillis();
  }

  private synchronized void addTurns(Long hash, List<TracedTurn> turns) {
    Trace trace = tracesByHash.get(hash);
    if (trace != null) {
      trace.turns.addAll(turns);
      trace.turns.sort(Comparator.comparingLong(TracedTurn::startMicros));
      if (trace.isFull()) {
        trace.turns.subList(MAX_TURNS_PER_TRACE, trace.turns.size()).clear();
      }
    }
  }

  private synchronized Trace getOrCreateTrace(String callId, TracedCall.Reason reason) {
    long hash = TurnHistory.hashCallId(callId);
    Trace trace = tracesByHash.get(hash);
    if (trace == null) {
      trace = new Trace();
      tracesByHash.put(hash, trace);
      ArrayDeque<Long> queue = evictionQueues.computeIfAbsent(reason, _ -> new ArrayDeque<>());
      queue.addLast(hash);
      if (queue.size() > MAX_TRACES_PER_REASON) {
        tracesByHash.remove(queue.removeFirst());
      }
    }
    return trace;
  }
}
