package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.connection.ClientConnection;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one HTTP connection in order, one at a time. Reading stops while a
 * pipelined request waits, and a response counts as finished only once the socket has accepted it,
 * so a connection buffers at most one read, one request and one response.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** The time in which a connection must begin a request, and then must complete it. */
  static final int REQUEST_TIMEOUT_SECONDS = 120;

  /** An estimate. A pipelined request of 18 bytes becomes two parts and a header table. */
  private static final int DECODED_PART_BYTES = 256;

  private sealed interface State {}

  /** Waits for a request head, and discards the rest of a refused request's body. */
  private record Idle() implements State {}

  private record Receiving(HttpExchange exchange, Endpoint.BodyHandler handler, ByteWriter body)
      implements State {}

  private record Responding(HttpExchange exchange) implements State {}

  private final ClientConnection connection;
  private final Endpoint endpoint;
  private final Queue<HttpObject> input = new ArrayDeque<>(4);
  private State state = new Idle();
  private int waitSeconds;

  HttpConnection(ClientConnection connection, Endpoint endpoint) {
    this.connection = connection;
    this.endpoint = endpoint;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpObject part && context.channel().isActive()) {
      input.add(part);
      connection.addInputOverhead(DECODED_PART_BYTES);
      processInput();
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event != ClientConnection.Signal.TIMER) {
      return;
    }
    waitSeconds += ClientConnection.TIMER_SECONDS;
    if (state instanceof Responding) {
      notifyStream(HttpExchange.StreamListener::onTimer);
    } else if (waitSeconds >= REQUEST_TIMEOUT_SECONDS) {
      connection.close();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      // Deferred, because this event can fire within a write.
      context.executor().execute(() -> notifyStream(HttpExchange.StreamListener::onWritable));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    notifyStream(HttpExchange.StreamListener::onClosed);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    input.forEach(ReferenceCountUtil::release);
    input.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (!(error instanceof IOException || error instanceof CodecException)) {
      LOGGER.error("Closing the HTTP connection from {}", context.channel().remoteAddress(), error);
    }
    connection.close();
  }

  void finishExchange(ChannelFuture written, boolean keepAlive) {
    written.addListener(
        result -> {
          if (keepAlive && result.isSuccess()) {
            state = new Idle();
            waitSeconds = 0;
            connection.setOutputExempt(false);
            if (!input.isEmpty()) {
              // Not called directly, because the endpoint that responded may still be on the stack.
              connection.getChannel().eventLoop().execute(this::processInput);
            }
          } else {
            connection.getChannel().close();
          }
        });
  }

  private void notifyStream(Consumer<HttpExchange.StreamListener> callback) {
    if (state instanceof Responding(HttpExchange exchange)
        && exchange.getStreamListener() != null) {
      callback.accept(exchange.getStreamListener());
    }
  }

  private void processInput() {
    while (!input.isEmpty()
        && !(state instanceof Responding && input.peek() instanceof HttpRequest)) {
      HttpObject part = input.remove();
      try {
        processPart(part);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    connection.getChannel().config().setAutoRead(input.isEmpty());
    if (input.isEmpty() && !(state instanceof Receiving)) {
      connection.markInputConsumed();
    }
  }

  private void processPart(HttpObject part) {
    HttpExchange exchange;
    if (part instanceof HttpRequest request) {
      exchange = new HttpExchange(this, connection, request);
    } else if (state instanceof Receiving receiving) {
      exchange = receiving.exchange();
    } else {
      return;
    }
    try {
      checkSyntax(part, exchange);
      if (part instanceof HttpRequest) {
        acceptHead(exchange);
      }
      if (part instanceof HttpContent content && state instanceof Receiving receiving) {
        acceptContent(receiving, content);
      }
    } catch (ApiException error) {
      state = new Responding(exchange);
      if (part instanceof HttpRequest request && HttpUtil.is100ContinueExpected(request)) {
        // The client may or may not send the body now, so the next request cannot be found.
        HttpUtil.setKeepAlive(request, false);
      }
      endpoint.onRefusal(error);
      exchange.sendProblem(error.getFailure());
    }
  }

  private static void checkSyntax(HttpObject part, HttpExchange exchange) {
    Throwable cause = part.decoderResult().cause();
    if (cause != null) {
      HttpUtil.setKeepAlive(exchange.getRequest(), false);
      throw cause instanceof TooLongFrameException
          ? new ApiException(ErrorCode.TOO_LARGE, String.valueOf(cause.getMessage()))
          : new ApiException(ErrorCode.INVALID_REQUEST, "malformed HTTP request");
    }
  }

  private void acceptHead(HttpExchange exchange) {
    Endpoint.BodyHandler handler = endpoint.acceptRequest(exchange);
    checkBodySize(HttpUtil.getContentLength(exchange.getRequest(), 0L), handler);
    if (HttpUtil.is100ContinueExpected(exchange.getRequest())) {
      connection.write(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE), 0);
    }
    waitSeconds = 0;
    // The buffer grows with the bytes received, not with the length announced.
    state = new Receiving(exchange, handler, new ByteWriter(0));
  }

  private void acceptContent(Receiving receiving, HttpContent content) {
    byte[] bytes = ByteBufUtil.getBytes(content.content());
    checkBodySize((long) receiving.body().size() + bytes.length, receiving.handler());
    receiving.body().writeRaw(bytes, 0, bytes.length);
    if (content instanceof LastHttpContent) {
      state = new Responding(receiving.exchange());
      receiving.handler().action().accept(receiving.body().toByteArray());
    }
  }

  private static void checkBodySize(long byteCount, Endpoint.BodyHandler handler) {
    if (byteCount > handler.maxBytes()) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the request body exceeds the limit of " + handler.maxBytes() + " bytes");
    }
  }
}
