package dev.leasehold.transport.netty;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.clocked.ClockedNetwork;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP connections between nodes. Every loop passed to it must be a {@link NettyEventLoop}.
 * Thread-safe.
 */
public final class NettyNetwork implements Network {
  /** The service that {@link Network#connect} connects to. */
  public static final int DEFAULT_SERVICE_ID = 0;

  /** Carries lease renewals, which a thread without other work answers. */
  public static final int LEASE_SERVICE_ID = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Name resolution blocks, so it stays off the loops. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver-", 0).daemon().factory());

  private final NodeCredentials credentials;
  private final FormatVersions versions;
  private final boolean allowPlaintext;
  private final Map<String, String> proxyAddresses;
  private final Set<String> refusedAddresses = ConcurrentHashMap.newKeySet();

  /** One of the protocols that share a port, with the loop that runs its connections. */
  public record Service(
      NettyEventLoop loop,
      Supplier<Connection.Listener> listenerFactory,
      @Nullable InputBudget inputBudget) {
    public Service(NettyEventLoop loop, Supplier<Connection.Listener> listenerFactory) {
      this(loop, listenerFactory, null);
    }
  }

  /**
   * Creates a network with a random secret: only users of this instance can connect to each other.
   */
  public NettyNetwork() {
    this(NodeCredentials.createEphemeral(), false, Map.of());
  }

  /**
   * Creates a network that, unless {@code allowPlaintext} is set, requires TLS off loopback. A
   * connection to a key of {@code proxyAddresses} is made to its value instead.
   */
  public NettyNetwork(
      NodeCredentials credentials, boolean allowPlaintext, Map<String, String> proxyAddresses) {
    this(credentials, allowPlaintext, proxyAddresses, new FormatVersions());
  }

  public NettyNetwork(
      NodeCredentials credentials,
      boolean allowPlaintext,
      Map<String, String> proxyAddresses,
      FormatVersions versions) {
    this.versions = versions;
    this.proxyAddresses = Map.copyOf(proxyAddresses);
    this.credentials = credentials;
    this.allowPlaintext = allowPlaintext;
    // Without either, every connection is on the loopback interface and uncompressed.
    if (credentials.hasTls() || allowPlaintext) {
      StreamCompression.loadLibrary();
    }
  }

  /** Returns a network whose connections are to the service {@code serviceId}. */
  public Network selectService(int serviceId) {
    return (address, loop, listener) ->
        connect(address, serviceId, (NettyEventLoop) loop, listener);
  }

  public FormatVersions getFormatVersions() {
    return versions;
  }

  /** Parses {@code host:port} without resolving the host. */
  public static InetSocketAddress parseAddress(String address) {
    int separatorIndex = address.lastIndexOf(':');
    try {
      if (separatorIndex > 0) {
        return InetSocketAddress.createUnresolved(
            address.substring(0, separatorIndex),
            Integer.parseInt(address.substring(separatorIndex + 1)));
      }
    } catch (IllegalArgumentException error) {
      throw new IllegalArgumentException("address '" + address + "' has an invalid port", error);
    }
    throw new IllegalArgumentException("address '" + address + "' must have the form host:port");
  }

  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    connect(address, DEFAULT_SERVICE_ID, (NettyEventLoop) loop, listener);
  }

  public void connect(
      String address, int serviceId, NettyEventLoop loop, Connection.Listener listener) {
    RESOLVER.execute(
        () -> {
          try {
            InetSocketAddress remoteAddress =
                resolveAddress(proxyAddresses.getOrDefault(address, address));
            loop.execute(() -> openChannel(remoteAddress, serviceId, loop, listener));
          } catch (IllegalArgumentException error) {
            if (refusedAddresses.add(address)) {
              LOGGER.error("Cannot connect: {}", error.getMessage());
            }
            loop.execute(listener::onClosed);
          }
        });
  }

  private void openChannel(
      InetSocketAddress address, int serviceId, NettyEventLoop loop, Connection.Listener listener) {
    if (loop.getNettyLoop().isShuttingDown()) {
      return;
    }
    // Copying through the loopback interface is cheaper than compressing. Log entries are
    // compressed already.
    boolean isCompressed =
        (serviceId == ClockedNetwork.SERVICE_ID || serviceId == DEFAULT_SERVICE_ID)
            && (credentials.hasTls() || !address.getAddress().isLoopbackAddress());
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.getSocketChannelClass())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            if (serviceId == LEASE_SERVICE_ID || serviceId == ClockedNetwork.SERVICE_ID) {
              CloseOrder.closeFirstAtExit(attempt.channel());
            }
            attempt
                .channel()
                .writeAndFlush(
                    PreambleHandler.encodePreamble(credentials.hasTls(), isCompressed, serviceId));
            new FramedConnection(attempt.channel(), loop, listener, credentials, versions, true)
                .start(isCompressed);
          } else {
            loop.execute(listener::onClosed);
          }
        });
  }

  /**
   * Binds {@code address} and waits for the result, so the caller must not run on {@code
   * acceptLoop}. A connection is refused if {@code services} returns null for its service ID.
   */
  public Listening listenForServices(
      String address, NettyEventLoop acceptLoop, IntFunction<@Nullable Service> services) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptLoop.getNettyLoop())
            .channel(NettyEventLoop.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new PreambleHandler(credentials, versions, services));
                  }
                })
            .bind(resolveAddress(address))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      String message = "Cannot listen on " + address + ": " + binding.cause().getMessage();
      throw new UncheckedIOException(message, new IOException(message, binding.cause()));
    }
    return new Listening(binding.channel());
  }

  /** A bound port. */
  public static final class Listening implements AutoCloseable {
    private final Channel channel;

    private Listening(Channel channel) {
      this.channel = channel;
    }

    public InetSocketAddress getAddress() {
      return (InetSocketAddress) channel.localAddress();
    }

    @Override
    public void close() {
      if (channel.isOpen()) {
        ChannelFuture closing = channel.close();
        if (!channel.eventLoop().inEventLoop()) {
          closing.awaitUninterruptibly();
        }
      }
    }
  }

  /**
   * Resolves {@code address}; throws {@link IllegalArgumentException} if it is invalid, unknown or
   * requires TLS.
   */
  @SuppressWarnings("AddressSelection") // A node has one address.
  public InetSocketAddress resolveAddress(String address) {
    InetSocketAddress parsed = parseAddress(address);
    InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("address " + address + " has an unknown host");
    }
    if (!credentials.hasTls() && !allowPlaintext && !resolved.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "address "
              + address
              + " is not a loopback address and requires TLS: create certificates with"
              + " `leasehold certificates`, or pass --allow-plaintext on a trusted network");
    }
    return resolved;
  }
}
