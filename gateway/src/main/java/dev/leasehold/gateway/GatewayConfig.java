package dev.leasehold.gateway;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link GatewayServer}.
 *
 * @param sslContext asked for each new connection; null for plain HTTP
 * @param playerRequestsPerSecond the sustained rate of calls and subscriptions for each player
 * @param maxBufferedBytes the budget for all incomplete requests and unsent responses
 */
public record GatewayConfig(
    InetSocketAddress address,
    @Nullable Supplier<SslContext> sslContext,
    int playerRequestsPerSecond,
    int maxConnectionCount,
    long maxBufferedBytes) {
  public static final int DEFAULT_PLAYER_REQUESTS_PER_SECOND = 50;

  /** Uses the default limits on connections and buffers. */
  public GatewayConfig(
      InetSocketAddress address,
      @Nullable Supplier<SslContext> sslContext,
      int playerRequestsPerSecond) {
    this(
        address,
        sslContext,
        playerRequestsPerSecond,
        65_536,
        Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 4));
  }
}
