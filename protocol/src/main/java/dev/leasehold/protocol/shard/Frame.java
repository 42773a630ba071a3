package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Codec;

/**
 * The content of one transport frame between a client and a store node.
 *
 * @param groupId a shard ID, or {@link #CONTROL_GROUP_ID}
 * @param linkId chosen by the client; 0 in messages that belong to no link
 */
public record Frame(int groupId, long linkId, Message message) {
  /** Changes only with the preamble or handshake. Everything after them is negotiated. */
  public static final int PROTOCOL_VERSION = 2;

  public static final int MAX_SHARD_COUNT = 64;
  public static final int CONTROL_GROUP_ID = MAX_SHARD_COUNT;
  public static final Codec<Frame> CODEC = Codec.of(Frame.class);

  /**
   * Returns the {@code groupId} of an encoded frame, which takes one byte; negative if malformed.
   */
  public static int peekGroupId(byte[] frame) {
    return frame.length == 0 ? -1 : frame[0];
  }
}
