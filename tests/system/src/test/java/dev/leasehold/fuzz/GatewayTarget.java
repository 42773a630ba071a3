package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.gateway.api.ApiEndpoint;
import dev.leasehold.gateway.api.CallMetrics;
import dev.leasehold.gateway.api.ObjectApi;
import dev.leasehold.gateway.auth.Authenticator;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.connection.ClientConnections;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.gateway.http.HttpServer;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.EventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * The gateway's whole client pipeline, in front of a shard that echoes arguments. No handler may
 * throw, and every WebSocket request must get exactly one response that is valid JSON.
 */
final class GatewayTarget implements FuzzTarget, EventLoop {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final String HEAD = " HTTP/1.1\r\nAuthorization: Bearer TOKEN\r\n";
  private static final String HANDSHAKE =
      "GET /v1/ws"
          + HEAD
          + "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

  private final boolean isWebSocketMessage;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Authenticator authenticator = new Authenticator(this::getTimeMillis);
  private final CallMetrics metrics = new CallMetrics(new SimpleMeterRegistry());
  private final ListAppender<ILoggingEvent> loggedErrors = new ListAppender<>();
  private final String token;

  /** The input is one message if {@code isWebSocketMessage}, and otherwise a connection's bytes. */
  GatewayTarget(boolean isWebSocketMessage) {
    this.isWebSocketMessage = isWebSocketMessage;
    TokenKey key = new TokenKey("fuzz", new byte[32], Role.ADMIN);
    authenticator.setKeys(List.of(key));
    token = Tokens.issue(key, Role.ADMIN, "admin", Instant.EPOCH, Duration.ofDays(1));
    loggedErrors.start();
    ((Logger) LoggerFactory.getLogger("dev.leasehold.gateway")).addAppender(loggedErrors);
  }

  @Override
  public List<byte[]> createSeeds() {
    List<String> messages =
        List.of(
            "{'id':1,'op':'call','object':'orc/1','method':'echo','args':{'a':[1.5e3,'\\u00e9',null]},'callId':'c','caller':'p/1','timeoutMs':5}",
            "{'args':-12,'op':'call','object':'orc/1','method':'echo','id':'a'}",
            "{'id':2,'op':'subscribe','object':'orc/1','after':3}",
            "{'id':3,'op':'authenticate','token':'TOKEN'}");
    List<String> streams =
        List.of(
            "POST /v1/objects/orc/%C3%A9/calls/echo"
                + HEAD
                + "Idempotency-Key: a\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n[1]GET /v1/objects/orc/1?a=b"
                + HEAD
                + "\r\n",
            "POST /v1/objects/orc/1/calls/echo"
                + HEAD
                + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
            "GET /v1/objects/orc/1/events" + HEAD + "Last-Event-ID: 1\r\n\r\n",
            HANDSHAKE
                + "\u0001\u0081\0\0\0\0{\u0089\u0080\0\0\0\0\u0080\u0081\0\0\0\0}\u0088\u0080\0\0\0\0");
    return (isWebSocketMessage ? messages : streams)
        .stream().map(text -> text.replace('\'', '"').getBytes(ISO_8859_1)).toList();
  }

  @Override
  public boolean decodeInput(byte[] input) throws Exception {
    Forwarder forwarder = createForwarder();
    EmbeddedChannel channel = new EmbeddedChannel(false, false);
    ObjectApi api =
        new ObjectApi(
            this,
            this::getTimeMillis,
            forwarder,
            forwarder::submitCall,
            new PlayerQuotas(1),
            metrics);
    HttpServer.configurePipeline(
        channel,
        new ClientConnections(this, 1, 1 << 24),
        new ApiEndpoint(api, authenticator, new Routes(), CompletableFuture.completedFuture(true)));
    channel.config().setAllocator(new UnpooledByteBufAllocator(false, true));
    channel.register();
    String text = new String(input, ISO_8859_1).replace("TOKEN", token);
    boolean isAccepted =
        isWebSocketMessage
            ? exchangeMessage(channel, text)
            : exchangeBytes(channel, text).contains("HTTP/1.1 200");
    channel.finishAndReleaseAll();
    assertThat(loggedErrors.list).isEmpty();
    assertThat(forwarder.getSubscriptionCount() + forwarder.getPendingCallCount()).isZero();
    return isAccepted;
  }

  private boolean exchangeMessage(EmbeddedChannel channel, String message) throws IOException {
    exchangeBytes(channel, HANDSHAKE.replace("TOKEN", token));
    channel
        .pipeline()
        .context(WebSocket13FrameDecoder.class)
        .fireChannelRead(new TextWebSocketFrame(Unpooled.copiedBuffer(message, ISO_8859_1)));
    EmbeddedChannel client =
        new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, 1 << 24));
    client.writeInbound(Unpooled.copiedBuffer(exchangeBytes(channel, ""), ISO_8859_1));
    List<JsonNode> messages = new ArrayList<>();
    for (TextWebSocketFrame frame = client.readInbound();
        frame != null;
        frame = client.readInbound()) {
      messages.add(MAPPER.readTree(ByteBufUtil.getBytes(frame.content())));
      frame.release();
    }
    JsonNode response = messages.removeFirst();
    assertThat(messages).allMatch(later -> !later.has("id") && later.has("gap"));
    assertThat(response.has("id") && response.has("result") != response.has("error")).isTrue();
    return response.has("result");
  }

  /** Delivers the first request head and the rest in separate reads, as after a handshake. */
  private String exchangeBytes(EmbeddedChannel channel, String bytes) {
    for (String part : bytes.split("(?<=\r\n\r\n)", 2)) {
      if (channel.isOpen()) {
        channel.writeInbound(Unpooled.copiedBuffer(part, ISO_8859_1));
      }
      while (!tasks.isEmpty()) {
        tasks.remove().run();
        channel.runPendingTasks();
      }
    }
    StringBuilder output = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      output.append(part.toString(ISO_8859_1));
      part.release();
    }
    return output.toString();
  }

  private Forwarder createForwarder() {
    Forwarder forwarder = new Forwarder(this, _ -> true);
    forwarder.joinCluster(
        new LinkMessage.Welcome(1, "fuzz", ShardMap.createUniform(1, false), List.of()));
    TypeManifest type =
        new TypeManifest("orc", List.of("echo"), List.of(), 1, 0, true, Map.of(), List.of());
    forwarder.updateWorld(
        new WorldView(
            new WorldSettings(1, 1, false, List.of()), new ReleaseManifest(List.of(type))));
    forwarder.onLinkOpened(
        0,
        request -> {
          Message response =
              switch (request) {
                case GatewayMessage.Calls calls ->
                    new GatewayMessage.Results(
                        calls.requests().stream().map(GatewayTarget::echoArguments).toList(),
                        List.of());
                case GatewayMessage.Subscribe subscribe ->
                    new GatewayMessage.Subscribed(
                        subscribe.requestId(), subscribe.objectId(), 0, List.of());
                default -> new GatewayMessage.Results(List.of(), List.of());
              };
          execute(() -> forwarder.onMessage(0, response));
        });
    return forwarder;
  }

  private static GatewayMessage.CallResponse echoArguments(GatewayMessage.CallRequest call) {
    byte[] result =
        ObjectRequest.CODEC.decode(call.payload()) instanceof ObjectRequest.Invoke invoke
            ? invoke.arguments()
            : "{}".getBytes(UTF_8);
    return new GatewayMessage.CallResponse(
        call.requestId(),
        GatewayMessage.Verdict.REPLY,
        ObjectReply.CODEC.encode(new ObjectReply.Success(result, 1)));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** The clock stands still, so no timer is ever due. */
  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return () -> {};
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }
}
