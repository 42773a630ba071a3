package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.StoredCallKey;
import dev.leasehold.store.shard.state.StoredMessages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's call or read that has not been answered, with the attempts that wait for it. */
final class PendingCall extends UnloggedInput {
  static final byte[] NO_REPLY = {};
  private static final int MAX_ATTEMPTS = 16;

  final GatewayMessage.CallRequest request;
  final StoredCallKey identity;
  final List<Attempt> attempts = new ArrayList<>(1);

  /** See {@link Delivery.Read}. */
  final boolean isLoggedRead;

  /** Null until a read calls another query. */
  NestedQueries.@Nullable Tree tree;

  /** Whether the latest delivery was withdrawn. */
  boolean isWithdrawn;

  /** Whether a quorum has confirmed the leader since the request arrived. */
  boolean isConfirmed;

  /** The unlogged answer to the latest delivery, until it may be sent. */
  UnloggedOutput.@Nullable Answer answer;

  record Attempt(ClientLink link, long requestId, long deadlineNanos) {
    void sendVerdict(GatewayMessage.Verdict verdict) {
      link.sendResponse(requestId, verdict, NO_REPLY);
    }
  }

  PendingCall(
      long deliveryId,
      GatewayMessage.CallRequest request,
      StoredCallKey identity,
      boolean isLoggedRead) {
    super(deliveryId);
    this.isLoggedRead = isLoggedRead;
    this.request = request;
    this.identity = identity;
  }

  /** Makes {@code retry} wait for this call's reply, or refuses it if too many attempts do. */
  void addRetry(Attempt retry) {
    if (attempts.size() < MAX_ATTEMPTS) {
      attempts.add(retry);
    } else {
      retry.sendVerdict(GatewayMessage.Verdict.OVERLOADED);
    }
  }

  /** Returns whether every attempt has timed out. */
  boolean isOverdue(long nowNanos) {
    for (Attempt attempt : attempts) {
      if (nowNanos - attempt.deadlineNanos() < 0) {
        return false;
      }
    }
    return true;
  }

  boolean isRead() {
    return request.mode() == GatewayMessage.CallMode.READ;
  }

  @Override
  void deliverTo(WorkerSession session, long epoch, StoredMessages stored) {
    answer = null;
    isWithdrawn = false;
    deliveryCount++;
    session.addDelivery(
        () ->
            isRead()
                ? new Delivery.Read(
                    request.objectId(),
                    epoch,
                    deliveryId,
                    request.key(),
                    isLoggedRead,
                    request.payload())
                : new Delivery.Call(
                    request.objectId(),
                    epoch,
                    deliveryId,
                    new TurnInput.Call(request.key(), request.digest()),
                    request.payload()),
        getByteCount());
  }

  @Override
  int getByteCount() {
    return MessageTable.MESSAGE_OVERHEAD_BYTES + request.payload().length;
  }
}
