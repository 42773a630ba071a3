package dev.leasehold.transport;

/** Opens connections between nodes. An address has the form {@code host:port}. */
public interface Network {
  /** Makes one connection attempt; {@code listener} runs on {@code loop}. */
  void connect(String address, EventLoop loop, Connection.Listener listener);
}
