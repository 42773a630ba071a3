package dev.leasehold.store.warmup;

import static java.util.Objects.requireNonNull;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects every client to a listener from {@code acceptor}, on the client's own loop. */
record MemoryNetwork(Supplier<Connection.Listener> acceptor) implements Network {
  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    Endpoint client = new Endpoint(loop, listener);
    Endpoint server = new Endpoint(loop, acceptor.get());
    client.peer = server;
    server.peer = client;
    loop.execute(
        () -> {
          server.listener.onOpened(server);
          client.listener.onOpened(client);
        });
  }

  private static final class Endpoint implements Connection {
    private final EventLoop loop;
    private final Listener listener;
    private @Nullable Endpoint peer;
    private boolean isClosed;

    Endpoint(EventLoop loop, Listener listener) {
      this.loop = loop;
      this.listener = listener;
    }

    @Override
    public void send(byte[] frame) {
      if (!isClosed) {
        loop.execute(() -> requireNonNull(peer).listener.onFrame(frame));
      }
    }

    @Override
    public long getUnsentBytes() {
      return 0;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        loop.execute(listener::onClosed);
        requireNonNull(peer).close();
      }
    }
  }
}
