package dev.leasehold.worker.executor;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.shard.ChainRoot;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a message between objects, after its {@link ChainRoot}. Shards store it, so a
 * changed variant takes a new tag.
 */
sealed interface ObjectMessage {
  Codec<ObjectMessage> CODEC = Codec.of(ObjectMessage.class);

  /**
   * Writes this message after {@code root}, which the handler that awaits a response knows already.
   */
  default void writePayload(ByteWriter output, @Nullable ChainRoot root) {
    if (root != null && (this instanceof Request || this instanceof ExchangeMessage)) {
      root.writePrefix(output, !isContinuation());
    }
    CODEC.write(output, this);
  }

  /** Returns whether this message overtakes calls and sends, as a service's response does too. */
  default boolean isContinuation() {
    return !(this instanceof Request request) || request.method().equals(QueueBridge.RESPOND);
  }

  /**
   * Returns this message as its receiver would decode it. The encoding replaces unpaired surrogates
   * in a failure's text, and a handler must see what its replay will read from the log.
   */
  default ObjectMessage toDelivered() {
    return this instanceof Rejection ? CODEC.decode(CODEC.encode(this)) : this;
  }

  /**
   * A call, a send, or the request for {@code init} inside a creation.
   *
   * @param operation the caller's promise; null for a send
   * @param releaseNumber the sender's release. The receiver's shard may not have learned of it yet
   */
  @Tag(ChainRoot.REQUEST)
  record Request(
      String method,
      byte[] arguments,
      @Nullable OperationId operation,
      boolean queryOnly,
      int releaseNumber,
      Chain chain)
      implements ObjectMessage {}

  @Tag(ChainRoot.RESULT)
  record Result(OperationId operation, byte[] result) implements ObjectMessage {}

  @Tag(ChainRoot.REJECTION)
  record Rejection(OperationId operation, Failure failure) implements ObjectMessage {}

  @Tag(3)
  record ExchangeMessage(int releaseNumber, byte[] step) implements ObjectMessage {}
}
