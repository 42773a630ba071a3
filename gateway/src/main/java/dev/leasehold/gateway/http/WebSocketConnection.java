package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.connection.ClientConnection;
import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The framing, liveness and closing of one WebSocket. A {@link Listener} interprets its messages.
 */
public final class WebSocketConnection extends SimpleChannelInboundHandler<WebSocketFrame> {
  /**
   * Above the limit on arguments, so that a call somewhat over that limit gets an error response.
   */
  public static final int MAX_MESSAGE_BYTES = 4 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(WebSocketConnection.class);
  private static final WebSocketDecoderConfig DECODER_CONFIG =
      WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(MAX_MESSAGE_BYTES).build();

  /** The longest header of an unmasked frame with a 16-bit length (RFC 6455, section 5.2). */
  private static final int SHORT_HEADER_BYTES = 4;

  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int FINAL_BINARY_FRAME = 0x82;

  /** No UTF-8 text has this byte, so no part of a message begins with it. */
  private static final int BINARY_UPDATE_MARKER = 0xFF;

  private static final int SHORT_LENGTH_MARKER = 126;
  private static final int MAX_PART_BYTES = 8 << 10;
  private static final int PING_AFTER_SECONDS = 30;
  private static final int CLOSE_AFTER_SECONDS = 90;

  /**
   * The frames read from an untrusted client per timer period; each KiB counts as another frame.
   * Refusing a request costs CPU time too, so a flood has to be left in the socket.
   */
  private static final int MAX_UNTRUSTED_FRAMES = 4096;

  /** Reading pauses while {@link #chargeInput} is this far ahead of the clock. */
  private static final long MAX_INPUT_DEBT_NANOS = 4_000_000;

  /** Callbacks run on the connection's loop. */
  public interface Listener extends HttpExchange.StreamListener {
    void onMessage(byte[] message);

    /** Returns whether the client may send at any rate. */
    boolean isTrusted();
  }

  private final ClientConnection connection;
  private final Listener listener;
  private @Nullable ByteWriter fragments;

  /** The beginning of an array of messages, which precedes all later output. */
  private @Nullable ByteBuf batch;

  private int frameCount;
  private boolean sendsParts;
  private boolean sendsBatches;
  private boolean isClosing;
  private boolean isPaused;
  private boolean isInDebt;
  private long debtEndNanos = System.nanoTime();

  private WebSocketConnection(
      ClientConnection connection, Function<WebSocketConnection, Listener> listenerFactory) {
    this.connection = connection;
    this.listener = listenerFactory.apply(this);
  }

  /** Completes the handshake that {@code exchange} began, or throws an {@link ApiException}. */
  public static void upgrade(
      HttpExchange exchange, Function<WebSocketConnection, Listener> listenerFactory) {
    HttpRequest head = exchange.getRequest();
    if (!head.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "expected a WebSocket handshake of version 13");
    }
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            head.protocolVersion(),
            head.method(),
            head.uri(),
            Unpooled.EMPTY_BUFFER,
            head.headers(),
            EmptyHttpHeaders.INSTANCE);
    try {
      new WebSocketServerHandshaker13(head.uri(), null, DECODER_CONFIG)
          .handshake(exchange.getConnection().getChannel(), request);
    } catch (WebSocketHandshakeException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()), error);
    }
    exchange.getConnection().limitSocketBuffers();
    exchange
        .getConnection()
        .bypassEncoder(
            exchange.getConnection().getChannel().pipeline().context(WebSocketFrameEncoder.class));
    exchange.switchProtocol(new WebSocketConnection(exchange.getConnection(), listenerFactory));
  }

  /** Returns a writer for a message of about {@code expectedBytes}. */
  public JsonOutput createMessage(int expectedBytes) {
    return new JsonOutput(allocateFrame(expectedBytes));
  }

  /** Sends later large messages in parts, because a browser reports no progress within one. */
  public void enableParts() {
    sendsParts = true;
  }

  /**
   * Joins the small messages that follow the first of a loop iteration into arrays, because some
   * WebSocket libraries need a thread handoff or a system call for each message.
   */
  public void enableBatches() {
    sendsBatches = true;
  }

  /** {@code message} must come from {@link #createMessage}. */
  public void sendMessage(JsonOutput message) {
    ByteBuf text = message.finish();
    if (text.readableBytes() <= MAX_PART_BYTES && !isClosing) {
      if (sendsBatches && connection.isFlushScheduled()) {
        addToBatch(text);
      } else {
        sendShortFrame(text, FINAL_TEXT_FRAME);
      }
      return;
    }
    while (sendsParts && text.readableBytes() > MAX_PART_BYTES) {
      int length = MAX_PART_BYTES;
      // Each part ends at a character boundary, which no UTF-8 continuation byte follows.
      while ((text.getByte(text.readerIndex() + length) & 0xC0) == 0x80
          && length > MAX_PART_BYTES - 3) {
        length--;
      }
      sendFrame(new BinaryWebSocketFrame(text.readRetainedSlice(length)));
    }
    sendFrame(new TextWebSocketFrame(text));
  }

  /**
   * Once {@code future} completes, ends a {@link #pauseReading} and runs {@code action} on the
   * loop, unless the connection has closed.
   */
  public void resumeAfter(CompletableFuture<?> future, Runnable action) {
    future.whenCompleteAsync(
        (_, _) -> {
          isPaused = false;
          if (connection.getChannel().isActive()) {
            action.run();
            updateAutoRead();
          }
        },
        connection.getChannel().eventLoop());
  }

  /** Sends {@code changes} of the watch {@code idJson}, which has at most 255 bytes. */
  public void sendBinaryUpdate(byte[] idJson, ByteWriter changes) {
    ByteBuf message =
        allocateFrame(2 + idJson.length + changes.size())
            .writeByte(BINARY_UPDATE_MARKER)
            .writeByte(idJson.length)
            .writeBytes(idJson)
            .writeBytes(changes.getBuffer(), 0, changes.size());
    if (message.readableBytes() <= MAX_PART_BYTES && !isClosing) {
      endBatch();
      sendShortFrame(message, FINAL_BINARY_FRAME);
    } else {
      sendFrame(new BinaryWebSocketFrame(message));
    }
  }

  /** See {@link ClientConnection#limitBacklog}. */
  public void limitBacklog() {
    connection.limitBacklog();
  }

  /** See {@link ClientConnection#hasBacklog}. */
  public boolean hasBacklog() {
    return connection.hasBacklog();
  }

  /** Limits the rate of input that has no response, and so no other back pressure. */
  public void chargeInput(long costNanos) {
    long nowNanos = System.nanoTime();
    debtEndNanos = nowNanos + Math.max(0, debtEndNanos - nowNanos) + costNanos;
    if (!isInDebt) {
      updateDebt(nowNanos);
    }
  }

  private void updateDebt(long nowNanos) {
    long debtNanos = debtEndNanos - nowNanos;
    if (debtNanos > MAX_INPUT_DEBT_NANOS) {
      isInDebt = true;
      updateAutoRead();
      var _ =
          connection
              .getChannel()
              .eventLoop()
              .schedule(() -> updateDebt(System.nanoTime()), debtNanos, TimeUnit.NANOSECONDS);
    } else if (isInDebt) {
      isInDebt = false;
      updateAutoRead();
    }
  }

  public void pauseReading() {
    isPaused = true;
    updateAutoRead();
  }

  public boolean isCongested() {
    return connection.isCongested();
  }

  /**
   * Sends a close frame, and closes the socket when the client answers or at the next timer event.
   */
  public void close(WebSocketCloseStatus status, String reason) {
    sendFrame(new CloseWebSocketFrame(status, reason));
    isClosing = true;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    frameCount += 1 + (frame.content().readableBytes() >> 10);
    if (frameCount > MAX_UNTRUSTED_FRAMES) {
      updateAutoRead();
    }
    switch (frame) {
      case CloseWebSocketFrame close -> {
        sendFrame(close.retain());
        isClosing = true;
        context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      }
      case PingWebSocketFrame ping -> sendFrame(new PongWebSocketFrame(ping.content().copy()));
      case PongWebSocketFrame _ -> {}
      default -> acceptData(ByteBufUtil.getBytes(frame.content()), frame.isFinalFragment());
    }
    if (fragments == null) {
      connection.markInputConsumed();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientConnection.Signal.SHUTDOWN) {
      close(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE, "the worker is shutting down");
    } else if (event == ClientConnection.Signal.TIMER) {
      frameCount = 0;
      updateAutoRead();
      checkLiveness();
      listener.onTimer();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      // Deferred, because this event can fire within a write, before that message is complete.
      context.executor().execute(listener::onWritable);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.onClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (!(error instanceof IOException || error instanceof CodecException)) {
      LOGGER.error("Closing the WebSocket from {}", context.channel().remoteAddress(), error);
    }
    connection.close();
  }

  private void updateAutoRead() {
    boolean isWithinRate = frameCount <= MAX_UNTRUSTED_FRAMES || listener.isTrusted();
    connection.getChannel().config().setAutoRead(isWithinRate && !isPaused && !isInDebt);
  }

  private void acceptData(byte[] data, boolean isFinal) {
    if (isClosing) {
      return;
    }
    if (isFinal && fragments == null) {
      listener.onMessage(data);
      return;
    }
    ByteWriter message = fragments == null ? new ByteWriter(0) : fragments;
    message.writeRaw(data, 0, data.length);
    fragments = isFinal ? null : message;
    if (message.size() > MAX_MESSAGE_BYTES) {
      close(
          WebSocketCloseStatus.MESSAGE_TOO_BIG,
          "the message exceeds " + MAX_MESSAGE_BYTES + " bytes");
    } else if (isFinal) {
      listener.onMessage(message.toByteArray());
    }
  }

  private void checkLiveness() {
    int silentSeconds = connection.getSilentSeconds();
    if (isClosing) {
      connection.close();
    } else if (silentSeconds > CLOSE_AFTER_SECONDS) {
      close(
          WebSocketCloseStatus.ENDPOINT_UNAVAILABLE, "no input for " + CLOSE_AFTER_SECONDS + " s");
    } else if (silentSeconds % PING_AFTER_SECONDS == 0) {
      sendFrame(new PingWebSocketFrame());
    }
  }

  private void addToBatch(ByteBuf text) {
    if (batch != null && batch.readableBytes() + text.readableBytes() + 2 > MAX_PART_BYTES) {
      endBatch();
    }
    if (batch == null) {
      batch = allocateFrame(4 * text.readableBytes()).writeByte('[');
      connection.runBeforeFlush(this::endBatch);
    } else {
      batch.writeByte(',');
    }
    batch.writeBytes(text);
    text.release();
  }

  private void endBatch() {
    ByteBuf text = batch;
    if (text != null) {
      batch = null;
      sendShortFrame(text.writeByte(']'), FINAL_TEXT_FRAME);
    }
  }

  /** Returns an empty buffer with room for the header of {@link #sendShortFrame}. */
  private ByteBuf allocateFrame(int expectedBytes) {
    return connection
        .getChannel()
        .alloc()
        .buffer(SHORT_HEADER_BYTES + expectedBytes)
        .setIndex(SHORT_HEADER_BYTES, SHORT_HEADER_BYTES);
  }

  /** Netty's encoder would allocate a second buffer, and copy the text or write both. */
  private void sendShortFrame(ByteBuf text, int firstByte) {
    int length = text.readableBytes();
    if (length < SHORT_LENGTH_MARKER) {
      text.setByte(2, firstByte).setByte(3, length).readerIndex(2);
    } else {
      text.setByte(0, firstByte).setByte(1, SHORT_LENGTH_MARKER).setShort(2, length).readerIndex(0);
    }
    connection.write(text, text.readableBytes());
  }

  private void sendFrame(WebSocketFrame frame) {
    if (isClosing) {
      frame.release();
    } else {
      endBatch();
      connection.write(frame, frame.content().readableBytes());
    }
  }
}
