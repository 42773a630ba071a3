package dev.leasehold.worker.executor;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChainRoot;
import org.jspecify.annotations.Nullable;

/**
 * What the runtime knows of a handler. It is saved as the attachment of a handler that suspends.
 *
 * @param root see {@link Turn#setRoot}
 */
record HandlerContext(
    ReplyAddress replyAddress,
    String method,
    int releaseNumber,
    Chain chain,
    long startTimeMillis,
    @Added @Nullable ChainRoot root) {
  static final Codec<HandlerContext> CODEC = Codec.of(HandlerContext.class);
}
