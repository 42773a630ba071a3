package dev.leasehold.transport;

import java.util.function.Supplier;

/** Opens connections between nodes. An address has the form {@code host:port}. */
public interface Network {
  /** Makes one connection attempt; {@code listener} runs on {@code loop}. */
  void connect(String address, EventLoop loop, Connection.Listener listener);

  /**
   * Accepts connections until the result is closed. Each gets a new listener, which runs on {@code
   * loop}.
   */
  AutoCloseable listen(
      String address, EventLoop loop, Supplier<Connection.Listener> listenerFactory);
}
