package dev.leasehold.peers.pekko;

import static java.util.Objects.requireNonNull;

import com.typesafe.config.ConfigFactory;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.UntypedAbstractActor;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ClusterShardingSettings;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.pattern.Patterns;
import org.jspecify.annotations.Nullable;

/**
 * One Pekko Cluster Sharding node with a Netty HTTP front end. Arguments: HTTP port, "memory" or
 * "postgres".
 */
public final class CounterNode {
  static final int SHARD_COUNT = 30,
      SNAPSHOT_INTERVAL = 500,
      REMEMBERED_CALL_COUNT = 64,
      TICK_INTERVAL_MS = 2000;
  static final byte INITIALIZE = 0,
      INCREMENT = 1,
      GET_COUNTER = 2,
      CALL_CHAIN = 3,
      GET_FIRST_TICK = 4,
      TICK = 5,
      REPLY = 6;
  static final Map<String, Byte> OPERATIONS =
      Map.of(
          "initialize",
          INITIALIZE,
          "increment",
          INCREMENT,
          "getCounter",
          GET_COUNTER,
          "callChain",
          CALL_CHAIN,
          "getFirstTickMs",
          GET_FIRST_TICK);
  static final byte[] NO_BYTES = {};

  @SuppressWarnings("NullAway.Init") // Set by main.
  static volatile ActorRef region;

  private CounterNode() {}

  static final Map<Long, Channel> openRequests = new ConcurrentHashMap<>();
  static final AtomicLong requestIds = new AtomicLong();

  /** Replaces the ask pattern, which would create a temporary actor and a timer for each call. */
  public static final class ReplyActor extends UntypedAbstractActor {
    @Override
    public void onReceive(Object object) {
      Message reply = (Message) object;
      Channel channel = openRequests.remove(reply.requestId());
      if (channel == null) {
        return;
      }
      channel
          .eventLoop()
          .execute(
              () -> {
                var response =
                    new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1,
                        HttpResponseStatus.OK,
                        ByteBufUtil.writeAscii(channel.alloc(), Long.toString(reply.value())));
                response
                    .headers()
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
                channel.writeAndFlush(response, channel.voidPromise());
              });
    }
  }

  static final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    final ActorRef replyActor;
    long requestId;

    RequestHandler(ActorRef replyActor) {
      this.replyActor = replyActor;
    }

    /**
     * Accepts POST /counter/KEY/METHOD with an optional body {"value":N} or
     * {"value":N,"payload":"..."}.
     */
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      String[] segments = request.uri().split("/", -1);
      long value = 0, callId = 0;
      byte[] payload = NO_BYTES;
      if (request.content().isReadable()) {
        String[] tokens = request.content().toString(StandardCharsets.US_ASCII).split("\"", -1);
        value = Long.parseLong(tokens[2].substring(1, tokens[2].length() - 1));
        if (tokens.length > 5) {
          payload = tokens[5].getBytes(StandardCharsets.US_ASCII);
        }
      }
      String idempotencyKey = request.headers().get("idempotency-key");
      if (idempotencyKey != null) {
        callId = UUID.fromString(idempotencyKey).getLeastSignificantBits();
      }
      requestId = requestIds.incrementAndGet();
      openRequests.put(requestId, context.channel());
      region.tell(
          new Message(
              requireNonNull(OPERATIONS.get(segments[3])),
              Integer.parseInt(segments[2]),
              requestId,
              callId,
              value,
              payload),
          replyActor);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      openRequests.remove(requestId);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      context.close();
    }
  }

  static int countRegions() {
    return Patterns.ask(region, ShardRegion.getCurrentRegionsInstance(), Duration.ofSeconds(1))
        .handle(
            (reply, error) ->
                error == null ? ((ShardRegion.CurrentRegions) reply).getRegions().size() : 0)
        .toCompletableFuture()
        .join();
  }

  public static void main(String[] arguments) throws Exception {
    boolean isPersistent = arguments[1].equals("postgres");
    ActorSystem system = ActorSystem.create("peers", ConfigFactory.load());
    region =
        ClusterSharding.get(system)
            .start(
                "counter",
                Props.create(isPersistent ? PersistentEntity.class : MemoryEntity.class),
                ClusterShardingSettings.create(system).withRememberEntities(isPersistent),
                new ShardRegion.MessageExtractor() {
                  @Override
                  public @Nullable String entityId(Object message) {
                    return message instanceof Message command
                        ? Integer.toString(command.key())
                        : null;
                  }

                  @Override
                  public Object entityMessage(Object message) {
                    return message;
                  }

                  @Override
                  public String shardId(Object message) {
                    int key =
                        message instanceof ShardRegion.StartEntity start
                            ? Integer.parseInt(start.entityId())
                            : ((Message) message).key();
                    return Integer.toString(key % SHARD_COUNT);
                  }
                });
    while (countRegions() < 3) {
      Thread.sleep(200);
    } // The first shards would otherwise all start on one node.
    int threadCount = Integer.getInteger("http.threads", 2);
    ActorRef[] replyActors = new ActorRef[threadCount];
    Arrays.setAll(
        replyActors, index -> system.actorOf(Props.create(ReplyActor.class), "reply" + index));
    AtomicLong connectionCount = new AtomicLong();
    new ServerBootstrap()
        .group(new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory()))
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_BACKLOG, 4096)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new HttpServerCodec(),
                        new HttpObjectAggregator(65536),
                        new RequestHandler(
                            replyActors[(int) (connectionCount.getAndIncrement() % threadCount)]));
              }
            })
        .bind("127.0.0.1", Integer.parseInt(arguments[0]))
        .sync();
  }
}
