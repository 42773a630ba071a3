package dev.leasehold.gateway;

import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A gateway on a free loopback port, in front of a {@link FakeStore}. */
final class TestGateway implements AutoCloseable {
  static final int MAX_BUFFERED_BYTES = 16 << 20;

  final FakeStore store = new FakeStore();
  final Routes routes = new Routes();
  final GatewayServer server;

  /** The cluster's time minus that of this machine. */
  volatile long clockOffsetMillis;

  private final MeterRegistry registry = new SimpleMeterRegistry();
  final TokenKey key = TokenKey.generate(Role.ADMIN);
  private final NettyEventLoop loop = new NettyEventLoop("gateway");
  private final List<RawClient> clients = new ArrayList<>();

  TestGateway() throws Exception {
    this(null);
  }

  TestGateway(Supplier<SslContext> sslContext) throws Exception {
    this(sslContext, /* hasKeys= */ true);
  }

  TestGateway(Supplier<SslContext> sslContext, boolean hasKeys) throws Exception {
    GatewayConfig config =
        new GatewayConfig(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            sslContext,
            100,
            65_536,
            MAX_BUFFERED_BYTES);
    server =
        new GatewayServer(
            config,
            List.of(new ClusterRouter(loop, store, List.of("store:1"))),
            _ -> true,
            (_, _, listener) -> loop.execute(listener::onClosed),
            () -> System.currentTimeMillis() + clockOffsetMillis,
            routes,
            registry);

    server.updateWorld(TestWorlds.createWorld(1));
    if (hasKeys) {
      server.setTokenKeys(List.of(key));
      Polling.awaitCondition("the gateway is ready", () -> server.isReady(true));
    }
  }

  /** Returns a token for the subject {@code orc/me}. */
  String issueToken(Role role) {
    return Tokens.issue(key, role, "orc/me", Instant.now(), Duration.ofHours(1));
  }

  RawClient connect() throws IOException {
    clients.add(
        new RawClient(new Socket(server.getAddress().getAddress(), server.getAddress().getPort())));
    return clients.getLast();
  }

  long readMetric(String name) {
    return (long)
        registry.get("leasehold.gateway." + name).meter().measure().iterator().next().getValue();
  }

  @Override
  public void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    server.close();
    loop.close();
  }
}
