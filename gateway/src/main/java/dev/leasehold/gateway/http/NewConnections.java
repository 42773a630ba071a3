package dev.leasehold.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps accepted connections on the listener's loop through their TLS handshake and until their
 * first request arrives, and then moves a few at a time to the loops that serve them. Starting a
 * connection costs as much as dozens of calls, and a worker's death brings thousands at once. All
 * state belongs to the listener's loop.
 */
final class NewConnections {
  /** Beyond this the oldest is closed, so that idle sockets cannot keep new clients out. */
  private static final int MAX_AWAITING_INPUT = 8192;

  /** Beyond this, new connections wait in the kernel's backlog. */
  private static final int MAX_AWAITING_MOVE = 1024;

  /** Also the most that a serving loop starts in one iteration. */
  private static final int MAX_CONCURRENT_MOVES = 16;

  private final Channel listener;
  private final Executor listenerLoop;
  private final @Nullable Supplier<SslContext> sslContext;
  private final SequencedSet<NewConnection> awaitingInput = new LinkedHashSet<>();
  private final SequencedSet<NewConnection> awaitingMove = new LinkedHashSet<>();
  private int moveCount;

  NewConnections(
      Channel listener, Executor listenerLoop, @Nullable Supplier<SslContext> sslContext) {
    this.listener = listener;
    this.listenerLoop = listenerLoop;
    this.sslContext = sslContext;
  }

  /** Takes over an accepted channel that is not registered yet. */
  void addConnection(Channel channel, HttpServer.Reactor reactor) {
    if (sslContext != null) {
      channel.pipeline().addLast(sslContext.get().newHandler(channel.alloc()));
    }
    NewConnection connection = new NewConnection(channel, reactor);
    channel.pipeline().addLast(connection);
    awaitingInput.add(connection);
    listener.eventLoop().register(channel);
    if (awaitingInput.size() > MAX_AWAITING_INPUT) {
      awaitingInput.removeFirst().channel.close();
    }
  }

  private void startMoves() {
    while (moveCount < MAX_CONCURRENT_MOVES && !awaitingMove.isEmpty()) {
      moveCount++;
      awaitingMove.removeFirst().moveToReactor();
    }
    listener.config().setAutoRead(awaitingMove.size() < MAX_AWAITING_MOVE);
  }

  private void finishMove() {
    moveCount--;
    startMoves();
  }

  private final class NewConnection extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final HttpServer.Reactor reactor;
    private final Future<?> idleTimer;
    private final List<Object> firstInput = new ArrayList<>(1);

    NewConnection(Channel channel, HttpServer.Reactor reactor) {
      this.channel = channel;
      this.reactor = reactor;
      idleTimer =
          listener
              .eventLoop()
              .schedule(
                  () -> channel.close(), HttpConnection.REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      firstInput.add(message);
      if (firstInput.size() == 1 && awaitingInput.remove(this)) {
        idleTimer.cancel(false);
        channel.config().setAutoRead(false);
        awaitingMove.add(this);
        startMoves();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      firstInput.forEach(ReferenceCountUtil::release);
      if (listener.eventLoop().inEventLoop()) {
        idleTimer.cancel(false);
        awaitingInput.remove(this);
        awaitingMove.remove(this);
      }
    }

    void moveToReactor() {
      channel
          .deregister()
          .addListener(
              _ -> {
                if (channel.isOpen()) {
                  // Unlike an ordinary task, a scheduled one waits until the loop has polled its
                  // sockets.
                  reactor.loop().schedule(this::registerWithReactor, 0, TimeUnit.SECONDS);
                } else {
                  finishMove();
                }
              });
    }

    private void registerWithReactor() {
      listenerLoop.execute(NewConnections.this::finishMove);
      // The listener is added first, so that it runs before the new loop reads.
      ChannelPromise registered = channel.newPromise().addListener(_ -> startServing());
      reactor.loop().register(registered);
    }

    private void startServing() {
      if (channel.isActive()) {
        HttpServer.configurePipeline(channel, reactor.connections(), reactor.endpoint());
        channel.config().setAutoRead(true);
        List<Object> input = List.copyOf(firstInput);
        firstInput.clear();
        input.forEach(channel.pipeline().context(this)::fireChannelRead);
        channel.pipeline().remove(this);
      }
    }
  }
}
