package dev.leasehold.worker.executor;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.script.ScriptFailure;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a message between objects. Outboxes store it, so a changed variant takes a new
 * tag.
 */
sealed interface ObjectMessage {
  Codec<ObjectMessage> CODEC = Codec.of(ObjectMessage.class);

  /**
   * A call, a send, or the request for {@code init} inside a creation.
   *
   * @param operation the caller's promise; null for a send
   * @param releaseNumber the sender's release. The receiver's shard may not have learned of it yet
   */
  @Tag(0)
  record Request(
      String method,
      byte[] arguments,
      @Nullable OperationId operation,
      boolean queryOnly,
      int releaseNumber,
      Chain chain)
      implements ObjectMessage {}

  @Tag(1)
  record Result(OperationId operation, byte[] result) implements ObjectMessage {}

  @Tag(2)
  record Rejection(OperationId operation, ScriptFailure failure) implements ObjectMessage {}

  @Tag(3)
  record ExchangeMessage(int releaseNumber, byte[] step) implements ObjectMessage {}
}
