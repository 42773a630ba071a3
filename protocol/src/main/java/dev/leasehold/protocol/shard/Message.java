package dev.leasehold.protocol.shard;

/** Every message that a {@link Frame} can carry. */
public sealed interface Message
    permits LinkMessage, WorkerMessage, GatewayMessage, ChannelMessage, ReplicaMessage {}
