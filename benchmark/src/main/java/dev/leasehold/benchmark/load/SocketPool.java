package dev.leasehold.benchmark.load;

import io.netty.buffer.ByteBuf;
import java.net.URI;

/** Numbered WebSocket connections that are used from, and report on, one event loop. */
interface SocketPool {
  /** Receives a pool's events. Each {@link #connect} ends in exactly one {@link #onClosed}. */
  interface Listener {
    void onConnected(int index);

    /** {@code message} is valid only during the call. */
    void onMessage(int index, ByteBuf message);

    void onClosed(int index);
  }

  void connect(int index, URI gatewayUrl, String token);

  /** Sends and releases {@code message}. It is dropped if the connection has closed. */
  void send(int index, ByteBuf message);

  void disconnect(int index);
}
