package dev.leasehold.gateway.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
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
