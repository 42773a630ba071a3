package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;

/**
 * What a shard stores about an object besides the content of its export line. An export saves
 * these, so a changed variant takes a new tag.
 */
public sealed interface RuntimeRecord {
  String objectId();

  /** Returns this record with any call ID in the spelling under which it is saved. */
  default RuntimeRecord normalize() {
    return this;
  }

  /** A call ID that has taken effect, with the reply for its retries. */
  @Tag(0)
  record UsedCallId(String objectId, CallKey key, long digest, byte[] reply)
      implements RuntimeRecord {
    @Override
    public UsedCallId normalize() {
      return new UsedCallId(objectId, key.normalize(), digest, reply);
    }
  }

  @Tag(1)
  record DeadLetter(String objectId, long version, byte[] payload) implements RuntimeRecord {}

  /** A subscriber that resumes would discard new events if their numbers started over. */
  @Tag(2)
  record EventCount(String objectId, long eventCount) implements RuntimeRecord {}

  /** Follows the object's other records, which apply only while its ID is unused. */
  @Tag(3)
  record DestroyedId(String objectId) implements RuntimeRecord {}

  @Tag(4)
  record QuarantinedId(String objectId, Quarantine quarantine) implements RuntimeRecord {}
}
