package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs an operator's request on one object, through the ordinary call path. */
@FunctionalInterface
public interface ObjectCaller {
  /** The future fails with an {@link ApiException}. A null {@code callId} assigns a new one. */
  CompletableFuture<ObjectReply.Success> callObject(
      String objectId,
      ObjectRequest request,
      GatewayMessage.CallMode mode,
      @Nullable String callId);
}
