package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;

/**
 * An object's decision on a player's subscription.
 *
 * @param release the release whose {@code playerAccess} and {@code canSubscribe} decided
 * @param admissionNumber the player may replay the events above this number, in the shard's
 *     numbering
 */
public record SubscriptionVerdict(boolean isAllowed, int release, long admissionNumber) {
  public static final Codec<SubscriptionVerdict> CODEC = Codec.of(SubscriptionVerdict.class);
}
