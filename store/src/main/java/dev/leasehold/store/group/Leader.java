package dev.leasehold.store.group;

import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.Link;

/**
 * Serves a group's clients for one term. Unless stated otherwise, methods run on the group's loop.
 */
public interface Leader {
  /** Returns the handler for a new link. */
  LinkHandler acceptLink(Link link);

  /** Returns whether a transfer would restart the recovery from an election. Thread-safe. */
  default boolean isRecovering() {
    return false;
  }

  /** Ends the term. Its links are closed without {@link LinkHandler#onClosed}. */
  void stop();

  interface LinkHandler {
    /** The result of {@link #prepareMessage} that leaves nothing to the group's loop. */
    Runnable NO_TASK = () -> {};

    void onMessage(Message message);

    /**
     * Runs on the connection's thread, so it must be thread-safe. Returns the task that stands for
     * {@link #onMessage} on the group's loop.
     */
    default Runnable prepareMessage(Message message) {
      return () -> onMessage(message);
    }

    void onClosed();
  }
}
