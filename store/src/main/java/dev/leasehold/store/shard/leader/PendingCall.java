package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.CallIdentity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's call or read that has not been answered, with the attempts that wait for it. */
final class PendingCall extends QueuedInput {
  static final byte[] NO_REPLY = {};

  final long deliveryId;
  final GatewayMessage.CallRequest request;
  final CallIdentity identity;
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

  PendingCall(long deliveryId, GatewayMessage.CallRequest request, CallIdentity identity) {
    this.deliveryId = deliveryId;
    this.request = request;
    this.identity = identity;
  }

  boolean isRead() {
    return request.mode() == GatewayMessage.CallMode.READ;
  }

  @Override
  Delivery toDelivery(String objectId, long epoch) {
    answer = null;
    return isRead()
        ? new Delivery.Read(objectId, epoch, deliveryId, request.key(), request.payload())
        : new Delivery.Call(
            objectId,
            epoch,
            deliveryId,
            new TurnInput.Call(request.key(), request.digest()),
            request.payload());
  }

  @Override
  int getPayloadLength() {
    return request.payload().length;
  }
}
