package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.CallKey;

/** The scope within which a call takes effect at most once. */
public record CallIdentity(String objectId, CallKey key) {
  private static final Codec<CallIdentity> CODEC = Codec.of(CallIdentity.class);

  static CallIdentity fromStorageKey(byte[] key) {
    return CODEC.decode(StorageKeys.decodeTimedKeySuffix(key));
  }

  long getTimestampMillis() {
    return CallIds.getTimestampMillis(key.callId());
  }

  byte[] toStorageKey() {
    return StorageKeys.encodeTimedKey(StorageKeys.CALL, getTimestampMillis(), CODEC.encode(this));
  }
}
