package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.StoredCallKey;
import dev.leasehold.store.shard.state.StoredMessages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's call or read that has not been answered, with the attempts that wait for it. */
final class PendingCall extends QueuedInput {
  static final byte[] NO_REPLY = {};

  final long deliveryId;
  final GatewayMessage.CallRequest request;
  final StoredCallKey identity;
  final List<Attempt> attempts = new ArrayList<>(1);

  /** Whether a quorum has confirmed the leader since the request arrived. */
  boolean isConfirmed;

  /** The unlogged answer to the latest delivery, until it may be sent. */
  WorkerMessage.@Nullable ReadResponse answer;

  record Attempt(ClientLink link, long requestId, long deadlineNanos) {
    void sendVerdict(GatewayMessage.Verdict verdict) {
      link.sendResponse(requestId, verdict, NO_REPLY);
    }
  }

  PendingCall(long deliveryId, GatewayMessage.CallRequest request, StoredCallKey identity) {
    this.deliveryId = deliveryId;
    this.request = request;
    this.identity = identity;
  }

  boolean isRead() {
    return request.mode() == GatewayMessage.CallMode.READ;
  }

  @Override
  void deliverTo(WorkerSession session, long epoch, StoredMessages stored) {
    answer = null;
    session.addDelivery(
        () ->
            isRead()
                ? new Delivery.Read(
                    request.objectId(), epoch, deliveryId, request.key(), request.payload())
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
