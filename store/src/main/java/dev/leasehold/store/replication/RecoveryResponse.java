package dev.leasehold.store.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.store.peer.ReplicaId;

/**
 * The answer to a recovery query.
 *
 * @param areIncarnationsSaved whether the sender would still refuse the earlier processes of the
 *     querying node after a restart
 */
record RecoveryResponse(ReplicaId senderId, boolean areIncarnationsSaved, RecoveryReport report) {
  private static final Codec<RecoveryResponse> CODEC = Codec.of(RecoveryResponse.class);

  RecoveryResponse(ReplicaContext context, RecoveryReport report) {
    this(context.getLocalId(), context.areIncarnationsSaved().getAsBoolean(), report);
  }

  static RecoveryResponse decode(BytesValue message) {
    return CODEC.decode(message.getValue().toByteArray());
  }

  BytesValue encode() {
    return BytesValue.of(ByteString.copyFrom(CODEC.encode(this)));
  }
}
