package dev.leasehold.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Supplier;

/**
 * Completes TLS handshakes on a loop of their own, and then moves each connection to the loop that
 * serves it. A handshake costs as much as dozens of calls, and a worker's death brings thousands at
 * once.
 */
final class TlsHandshakes {
  /** Beyond this the oldest is closed, so that idle sockets cannot keep new clients out. */
  private static final int MAX_PENDING_HANDSHAKES = 8192;

  private final EventLoop loop;
  private final Supplier<SslContext> sslContext;
  private final SequencedSet<Channel> pending = new LinkedHashSet<>();

  TlsHandshakes(EventLoop loop, Supplier<SslContext> sslContext) {
    this.loop = loop;
    this.sslContext = sslContext;
  }

  /** Takes over an accepted channel. Runs on this object's loop. */
  void startHandshake(Channel channel, HttpServer.Reactor reactor) {
    channel.pipeline().addLast(sslContext.get().newHandler(channel.alloc()), new Handover(reactor));
    loop.register(channel);
    pending.add(channel);
    if (pending.size() > MAX_PENDING_HANDSHAKES) {
      pending.removeFirst().close();
    }
  }

  private final class Handover extends ChannelInboundHandlerAdapter {
    private final HttpServer.Reactor reactor;

    /** What was decrypted in the read that completed the handshake. */
    private final List<Object> earlyInput = new ArrayList<>(1);

    Handover(HttpServer.Reactor reactor) {
      this.reactor = reactor;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      earlyInput.add(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      Channel channel = context.channel();
      if (event instanceof SslHandshakeCompletionEvent completion
          && loop.inEventLoop()
          && pending.remove(channel)
          && completion.isSuccess()) {
        channel.deregister().addListener(_ -> registerWithReactor(channel));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      earlyInput.forEach(ReferenceCountUtil::release);
      earlyInput.clear();
    }

    private void registerWithReactor(Channel channel) {
      if (channel.isOpen()) {
        // The listener is added first, so that it runs before the new loop reads.
        reactor
            .loop()
            .execute(
                () ->
                    reactor
                        .loop()
                        .register(channel.newPromise().addListener(_ -> startServing(channel))));
      }
    }

    private void startServing(Channel channel) {
      if (channel.isActive()) {
        HttpServer.configurePipeline(channel, reactor.connections(), reactor.endpoint());
        List<Object> input = List.copyOf(earlyInput);
        earlyInput.clear();
        ChannelHandlerContext context = channel.pipeline().context(this);
        input.forEach(context::fireChannelRead);
        channel.pipeline().remove(this);
      }
    }
  }
}
