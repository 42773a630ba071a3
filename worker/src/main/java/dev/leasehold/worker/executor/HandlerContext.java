package dev.leasehold.worker.executor;

import dev.leasehold.protocol.codec.Codec;

/**
 * What the runtime knows of a handler. It is saved as the attachment of a handler that suspends.
 */
record HandlerContext(
    ReplyAddress replyAddress,
    String method,
    int releaseNumber,
    Chain chain,
    long startTimeMillis) {
  static final Codec<HandlerContext> CODEC = Codec.of(HandlerContext.class);
}
