package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallResponse;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls to one shard. A call waits here while the shard has no leader, while the
 * worker's lease is unconfirmed, or for newer settings. It is sent again on every new link, in
 * submission order, until it has a verdict or its timeout passes.
 */
final class ShardCalls {
  /** How long a shard may be unreachable, as in an election, before clients are sent elsewhere. */
  static final long ELECTION_WAIT_NANOS = 3_000_000_000L;

  /** How long after a call's timeout the shard's "not executed" verdict is still awaited. */
  private static final long VERDICT_WAIT_NANOS = 500_000_000L;

  /** One periodic scan replaces a timer per call. It also polls the lease. */
  private static final long SCAN_INTERVAL_NANOS = 50_000_000L;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final int shardId;
  private final EventLoop loop;
  private final Supplier<WorldView> world;
  private final IntPredicate leaseCheck;
  private final Long2ObjectLinkedOpenHashMap<ForwardedCall> calls =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<CallRequest> batch = new ArrayList<>();
  private final Runnable sendBatchTask = this::sendBatch;
  private @Nullable Link link;
  private int batchBytes;
  private boolean isScanScheduled;

  /** When the shard was found unreachable; null once the calls held since then have been sent. */
  private @Nullable Long outageStartNanos;

  ShardCalls(int shardId, EventLoop loop, Supplier<WorldView> world, IntPredicate leaseCheck) {
    this.shardId = shardId;
    this.loop = loop;
    this.world = world;
    this.leaseCheck = leaseCheck;
  }

  boolean isReachable() {
    return link != null && leaseCheck.test(shardId);
  }

  void submitCall(ForwardedCall call, long nowNanos) {
    calls.put(call.requestId, call);
    scheduleScan();
    if (!isReachable()) {
      if (measureOutageNanos(nowNanos) > ELECTION_WAIT_NANOS) {
        expireCall(call);
      }
    } else if (outageStartNanos != null) {
      sendWaitingCalls();
    } else {
      startAttempt(call, nowNanos);
    }
  }

  void openLink(Link openedLink) {
    link = openedLink;
    sendWaitingCalls();
  }

  void closeLink() {
    link = null;
    batch.clear();
    batchBytes = 0;
    calls.values().forEach(ForwardedCall::abandonAttempt);
    measureOutageNanos(loop.getNanoTime());
    scheduleScan();
  }

  void sendWaitingCalls() {
    if (isReachable()) {
      outageStartNanos = null;
      long nowNanos = loop.getNanoTime();
      for (ForwardedCall call : calls.values()) {
        if (call.canStartAttempt(world.get(), nowNanos)) {
          startAttempt(call, nowNanos);
        }
      }
    }
  }

  void handleResponse(CallResponse response) {
    ForwardedCall call = calls.get(response.requestId());
    if (call == null) {
      return;
    }
    call.finishAttempt();
    switch (response.verdict()) {
      case REPLY -> finishCall(call, ObjectReply.CODEC.decode(response.reply()));
      case NOT_FOUND -> finishCall(call, call.createNotFoundFailure());
      case STALE_SETTINGS -> call.requireNewerSettings();
      case OVERLOADED -> refuseOrRetry(call, ErrorCode.OVERLOADED, "too many calls are waiting");
      case UNAVAILABLE ->
          refuseOrRetry(
              call,
              ErrorCode.UNAVAILABLE,
              "no worker started the call within its timeout, or the object waits for an unfinished import");
      case CALL_ID_CONFLICT ->
          finishCall(
              call,
              new ObjectReply.Failure(
                  ErrorCode.CALL_ID_CONFLICT,
                  "the call ID was used with another method or other arguments"));
      case CALL_ID_EXPIRED ->
          finishCall(
              call,
              call.createFailure(
                  ErrorCode.CALL_ID_EXPIRED,
                  "the call ID's timestamp is more than 10 minutes old",
                  null));
    }
  }

  /** After a lost attempt only a reply can settle the outcome, so the next scan tries again. */
  private void refuseOrRetry(ForwardedCall call, ErrorCode code, String message) {
    if (!call.hasLostAttempt()) {
      finishCall(call, call.createFailure(code, message, null));
    }
  }

  private void startAttempt(ForwardedCall call, long nowNanos) {
    if (batch.isEmpty()) {
      loop.execute(sendBatchTask);
    }
    batch.add(call.startAttempt(world.get(), nowNanos));
    batchBytes += call.getPayloadBytes();
    if (batchBytes >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  private void sendBatch() {
    if (!batch.isEmpty()) {
      requireNonNull(link).send(new GatewayMessage.Calls(batch));
      batch.clear();
      batchBytes = 0;
    }
  }

  private void finishCall(ForwardedCall call, ObjectReply reply) {
    calls.remove(call.requestId);
    call.replyConsumer.accept(reply);
  }

  private void expireCall(ForwardedCall call) {
    call.abandonAttempt();
    finishCall(
        call,
        outageStartNanos == null
            ? call.createFailure(ErrorCode.UNAVAILABLE, "no reply within the timeout", null)
            : call.createFailure(
                ErrorCode.UNAVAILABLE,
                "this worker cannot reach shard " + shardId,
                ApiException.GATEWAY_UNAVAILABLE));
  }

  private long measureOutageNanos(long nowNanos) {
    if (outageStartNanos == null) {
      outageStartNanos = nowNanos;
    }
    return nowNanos - outageStartNanos;
  }

  private void scheduleScan() {
    if (!isScanScheduled) {
      isScanScheduled = true;
      loop.schedule(SCAN_INTERVAL_NANOS, this::scanCalls);
    }
  }

  private void scanCalls() {
    isScanScheduled = false;
    sendWaitingCalls();
    long nowNanos = loop.getNanoTime();
    boolean isOutageTooLong = !isReachable() && measureOutageNanos(nowNanos) > ELECTION_WAIT_NANOS;
    List<ForwardedCall> expired = new ArrayList<>();
    for (ForwardedCall call : calls.values()) {
      long remainingNanos = call.getRemainingNanos(nowNanos);
      if (call.isInFlight()
          ? remainingNanos <= -VERDICT_WAIT_NANOS
          : (remainingNanos <= 0 || (isOutageTooLong && !call.hasLostAttempt()))) {
        expired.add(call);
      }
    }
    expired.forEach(this::expireCall);
    // Scans continue through an outage, so that its end is seen before the next one begins.
    if (!calls.isEmpty() || outageStartNanos != null) {
      scheduleScan();
    }
  }
}
