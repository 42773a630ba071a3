package dev.leasehold.transport;

/** Collects output until its connection sends a frame. */
public interface FrameSource {
  /** Sends what has accumulated. Runs on the connection's loop. */
  void writeMessages();
}
