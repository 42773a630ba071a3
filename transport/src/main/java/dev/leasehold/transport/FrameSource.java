package dev.leasehold.transport;

/** Collects output until its connection sends a frame. */
public interface FrameSource {
  /** Sends what has accumulated. Runs on the connection's loop. */
  void writeMessages();

  /** A failed source may have lost messages, which {@code connection} may do only by closing. */
  default void writeMessagesOrClose(Connection connection) {
    try {
      writeMessages();
    } catch (RuntimeException | Error error) {
      connection.close();
      throw error;
    }
  }

  /**
   * Returns the shard that gets the output, or -1. The source waits while that shard is stalled.
   */
  default int getShardId() {
    return -1;
  }

  /** Returns whether more output will follow shortly, so that the frame should wait for it. */
  default boolean isBusy() {
    return false;
  }
}
