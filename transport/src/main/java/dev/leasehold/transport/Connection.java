package dev.leasehold.transport;

import java.util.List;

/**
 * An ordered, checksummed stream of frames. It loses frames only by closing. All methods are
 * callable from any thread.
 */
public interface Connection {
  /** Holds one turn that replaces the largest permitted state. */
  int MAX_FRAME_BYTES = 160 << 20;

  /** Throws an {@link IllegalArgumentException} if no connection can send {@code frame}. */
  static void checkFrameSize(byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame has " + frame.length + " bytes; the limit is " + MAX_FRAME_BYTES);
    }
  }

  /**
   * Queues {@code frame}, which the caller must not modify afterwards. Does nothing once the
   * connection is closed.
   */
  void send(byte[] frame);

  /** As {@link #send}, and writes all of {@code frames} with one system call if possible. */
  default void sendAll(List<byte[]> frames) {
    frames.forEach(this::send);
  }

  /**
   * Runs {@code source} on the connection's loop when the connection may send. A client calls this
   * on that loop.
   */
  default void requestFrame(FrameSource source) {
    source.writeMessages();
  }

  /**
   * Returns whether the peer's latest frame reported a standing queue on the way to the shard's
   * sequencer.
   */
  default boolean isPeerCongested(int shardId) {
    return false;
  }

  /** Returns the approximate size of the frames that wait in this process. */
  long getUnsentBytes();

  void close();

  /**
   * Callbacks run on the connection's loop, never from within a call to the connection or network.
   */
  interface Listener {
    void onOpened(Connection connection);

    void onFrame(byte[] frame);

    /**
     * Called once: after a failed connect, a close by either side, or several seconds without a
     * heartbeat.
     */
    void onClosed();
  }
}
