package dev.leasehold.gateway.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
  private int timerEventCount;

  @Test
  void pauseOfTheProcessCountsAsOneTimerEvent() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                timerEventCount++;
              }
            });
    channel.freezeTime();
    channel
        .pipeline()
        .addFirst(
            new ClientConnection(new ClientConnections(channel.eventLoop(), 1, 1 << 20), channel));
    for (long periodCount : new long[] {1, 100, 1}) {
      channel.advanceTimeBy(periodCount * ClientConnection.TIMER_SECONDS, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
    assertThat(timerEventCount).isEqualTo(3);
    channel.finishAndReleaseAll();
  }

  @Test
  void sendsNoFrameAfterOneThatFailedToEncode() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new WebSocket13FrameEncoder(false) {
              @Override
              protected void encode(
                  ChannelHandlerContext context, WebSocketFrame frame, List<Object> output)
                  throws Exception {
                if (((TextWebSocketFrame) frame).text().equals("second")) {
                  throw new OutOfMemoryError("Cannot reserve direct buffer memory");
                }
                super.encode(context, frame, output);
              }
            });
    ClientConnection connection =
        new ClientConnection(new ClientConnections(channel.eventLoop(), 1, 1 << 20), channel);

    for (String text : List.of("first", "second", "third")) {
      var _ = connection.write(new TextWebSocketFrame(text), text.length());
      channel.runPendingTasks();
    }

    assertThat(channel.isOpen()).isFalse();
    assertThat(channel.outboundMessages())
        .singleElement()
        .satisfies(frame -> assertThat(((ByteBuf) frame).toString(UTF_8)).endsWith("first"));
    channel.finishAndReleaseAll();
  }
}
