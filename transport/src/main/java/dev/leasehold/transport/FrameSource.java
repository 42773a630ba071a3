package dev.leasehold.transport;

/** Collects output until its connection sends a frame. */
public interface FrameSource {
  /** Sends what has accumulated. Runs on the connection's loop. */
  void writeMessages();

  /** Returns whether more output will follow shortly, so that the frame should wait for it. */
  default boolean isBusy() {
    return false;
  }
}
