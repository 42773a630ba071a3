package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChainRoot;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a dead letter: a send, timer or exchange hook whose handler failed.
 *
 * @param sender null for a timer or hook
 * @param arguments UTF-8 JSON
 * @param isHook whether {@code method} names a hook, whose argument is the leg
 * @param source what began the failed handler's chain; null before format version 3
 * @param recordsSuspension whether {@link ObjectReply.Failure#isAfterSuspension} is known; false
 *     before format version 4
 */
public record DeadLetterContent(
    @Nullable String sender,
    String method,
    byte[] arguments,
    @Nullable String callId,
    int release,
    long timeMillis,
    ObjectReply.Failure failure,
    @Added boolean isHook,
    @Added @Nullable ChainRoot source,
    @Added boolean recordsSuspension) {
  public static final Codec<DeadLetterContent> CODEC = Codec.of(DeadLetterContent.class);
}
