package dev.leasehold.worker.executor;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.shard.CallKey;
import org.jspecify.annotations.Nullable;

/** Where the result or failure of a handler goes. */
sealed interface ReplyAddress {
  ReplyAddress NONE = new None();
  ReplyAddress TICK = new Tick();

  /**
   * {@code init}, a migration, {@code canGive} or {@code canReceive}, whose outcome the runtime
   * takes directly.
   */
  @Tag(0)
  record None() implements ReplyAddress {}

  @Tag(1)
  record Tick() implements ReplyAddress {}

  @Tag(2)
  record ClientCall(CallKey key) implements ReplyAddress {}

  /**
   * Valid only on the link and under the epoch of the delivery; after that the read is sent again.
   */
  @Tag(3)
  record ClientRead(
      long epoch, int linkNumber, long deliveryId, @Added @Nullable SubscriptionCheck check)
      implements ReplyAddress {}

  /**
   * The client, or the calling query's {@code operation} if that is not null. It is never stored.
   */
  @Tag(20)
  record UnloggedQuery(
      long deliveryId, @Nullable OperationId operation, @Added @Nullable SubscriptionCheck check)
      implements ReplyAddress {}

  @Tag(4)
  record ObjectCall(String caller, OperationId operation) implements ReplyAddress {}

  /** A send, or a timer if {@code sender} is null. A failure becomes a dead letter. */
  @Tag(5)
  record OneWay(@Nullable String sender, byte[] arguments) implements ReplyAddress {}

  /** {@code onGiven}, {@code onReceived} or a session hook. A failure becomes a dead letter. */
  @Tag(10)
  record SettlementHook(byte[] leg) implements ReplyAddress {}
}
