package dev.leasehold.transport;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ReplicaMessage;
import org.jspecify.annotations.Nullable;

/** Either end of a FIFO stream between a client and one term of a group's leader. */
public interface Link {
  /**
   * Encodes {@code message} before returning, so the caller may reuse its lists. The message is
   * dropped if the link has closed.
   */
  void send(Message message);

  /**
   * Runs {@code source} when the link can send, which may be later and on the connection's thread.
   */
  default void requestFrame(FrameSource source) {
    source.writeMessages();
  }

  /** At a leader's end, returns the loop of the link's connection. */
  default @Nullable EventLoop getLoop() {
    return null;
  }

  /** See {@link Connection#getUnsentBytes}. */
  default long getUnsentBytes() {
    return 0;
  }

  /** See {@link Connection#isPeerCongested}. */
  default boolean isPeerCongested() {
    return false;
  }

  /** At a leader's end, closes the connection with all its links. */
  default void closeConnection() {}

  /** Returns the link {@code linkId} to or from group {@code groupId} over {@code connection}. */
  static Link create(Connection connection, int groupId, long linkId) {
    return new Link() {
      @Override
      public void send(Message message) {
        connection.send(Frame.CODEC.encode(new Frame(groupId, linkId, message)));
      }

      @Override
      public void requestFrame(FrameSource source) {
        connection.requestFrame(source);
      }

      @Override
      public long getUnsentBytes() {
        return connection.getUnsentBytes();
      }

      @Override
      public boolean isPeerCongested() {
        return connection.isPeerCongested(groupId);
      }
    };
  }

  /**
   * A client's callbacks, which run on its router's loop. Opened and closed alternate for each
   * group.
   */
  interface Listener {
    void onLinkOpened(int groupId, Link link);

    void onMessage(int groupId, Message message);

    void onLinkClosed(int groupId);

    /** Receives the answers to {@link ClusterRouter#sendToReplica}. */
    default void onReplicaMessage(int groupId, ReplicaMessage message) {}

    /** Receives each map that is later than the one with which the listener was created. */
    default void onShardMapChanged(ShardMap shardMap) {}

    /** Follows each change of {@link ClusterRouter#listReplicaAddresses}. */
    default void onStoresChanged() {}
  }
}
