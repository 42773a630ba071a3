package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.TurnInput;
import org.jspecify.annotations.Nullable;

/** A decoded delivery in a mailbox. */
sealed interface Input {
  long arrivalNanos();

  /**
   * Returns whether this message descends from a client's command, as far as it shows: a response
   * names no root. An exchange step always counts, because it holds reservations. So does an
   * operator's request, which may be the remedy for an overload.
   */
  default boolean isClientMessage() {
    return switch (this) {
      case FromObject(_, _, ChainRoot root, ObjectMessage message, _) ->
          ChainRoot.isCommand(root) || message instanceof ObjectMessage.ExchangeMessage;
      case FromQuery _ -> true;
      case FromClient call ->
          !(call.request() instanceof ObjectRequest.Invoke
              || call.request() instanceof ObjectRequest.InvokeForGateway);
    };
  }

  record FromObject(
      TurnInput.MessageId id,
      String sender,
      @Nullable ChainRoot root,
      ObjectMessage message,
      long arrivalNanos)
      implements Input {}

  /** An unlogged query's call, or the response to one. */
  record FromQuery(long deliveryId, String sender, ObjectMessage message, long arrivalNanos)
      implements Input {}

  /** {@code call} is null for a read, and {@code isLogged} then applies if its handler suspends. */
  record FromClient(
      long deliveryId,
      CallKey key,
      TurnInput.@Nullable Call call,
      boolean isLogged,
      ObjectRequest request,
      int payloadBytes,
      long arrivalNanos)
      implements Input {}
}
