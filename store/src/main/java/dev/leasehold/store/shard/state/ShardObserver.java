package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.TurnInput;

/** Receives the committed effects of log entries. A follower uses {@link #NONE}. */
public interface ShardObserver {
  ShardObserver NONE = new ShardObserver() {};

  default void onBatchApplied(Registration registration, int byteCount) {}

  default void onExpired(Registration registration) {}

  default void onRevoked(Registration registration, StoredObject object) {}

  /** The object's lease has ended, or it has changed while it had no owner. */
  default void onUnowned(StoredObject object) {}

  default void onCallConsumed(StoredCallKey call, long digest) {}

  default void onCallFinished(StoredCallKey call, byte[] reply) {}

  default void onMessageConsumed(InboxMessage message) {}

  default void beforeSpill() {}

  /** The object still has its owner. */
  default void beforeLeaseEnd(StoredObject object) {}

  default void onStoredMessageConsumed(TurnInput.MessageId id) {}

  /** The message has moved from memory to {@link StoredMessages}. */
  default void onMessageSpilled(InboxMessage message) {}

  default void onMessageSent(int targetShardId, ChannelMessage.Envelope envelope) {}

  /** The event's number is {@code object.eventCount}. */
  default void onEvent(StoredObject object, byte[] payload) {}

  default void onSettingsChanged() {}
}
