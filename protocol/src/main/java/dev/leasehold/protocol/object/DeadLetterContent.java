package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a dead letter: a send or timer whose handler failed.
 *
 * @param sender null for a timer
 * @param arguments UTF-8 JSON
 */
public record DeadLetterContent(
    @Nullable String sender,
    String method,
    byte[] arguments,
    @Nullable String callId,
    int release,
    long timeMillis,
    ObjectReply.Failure failure) {
  public static final Codec<DeadLetterContent> CODEC = Codec.of(DeadLetterContent.class);
}
