package dev.leasehold.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;

/** Numbered WebSocket connections that are used from, and report on, one event loop. */
public interface SocketPool {
  /** Receives a pool's events. Each {@link #connect} ends in exactly one {@link #onClosed}. */
  interface Listener {
    void onConnected(int socketId);

    /** {@code message} is valid only during the call. */
    void onMessage(int socketId, ByteBuf message);

    void onClosed(int socketId);

    void onEcho();
  }

  /** Creates a pool that reports to {@code listener} on {@code loop}. */
  interface Factory {
    SocketPool createPool(EventLoop loop, Listener listener) throws IOException;
  }

  /** Causes one {@link Listener#onEcho}, which passes through the same queues as a message. */
  void requestEcho();

  void connect(int socketId, URI gatewayUrl, String token);

  /** Sends and releases {@code message}. It is dropped if the connection has closed. */
  void send(int socketId, ByteBuf message);

  /** Closes the connection, also during its handshake. */
  void disconnect(int socketId);
}
