package dev.leasehold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sun.management.ThreadMXBean;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.InputBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FramedConnectionTest {
  private final NettyEventLoop loop = new NettyEventLoop("test");
  private final NodeCredentials credentials = NodeCredentials.createEphemeral();
  private final Peer client = new Peer(true);
  private final Peer server = new Peer(false);

  @BeforeEach
  void connectPeers() {
    runOnLoop(client.connection::start);
    runOnLoop(server.connection::start);
    while (!server.isOpen || !client.isOpen) {
      runOnLoop(() -> client.receiveFrom(server));
      runOnLoop(() -> server.receiveFrom(client));
    }
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void sendsNoFrameAfterRefusedWrite() {
    runOnLoop(
        () -> {
          client
              .channel
              .pipeline()
              .addFirst(
                  new ChannelOutboundHandlerAdapter() {
                    @Override
                    public void write(
                        ChannelHandlerContext context, Object message, ChannelPromise promise) {
                      context.pipeline().remove(this);
                      ReferenceCountUtil.release(message);
                      promise.setFailure(new IllegalStateException("injected write failure"));
                    }
                  });
          client.connection.send(new byte[300_000]);
          client.connection.send(new byte[1]);
        });
    runOnLoop(() -> server.receiveFrom(client));

    assertThat(server.frames).isEmpty();
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void allocatesForReceivedBytesAndNotForAnnouncedLength() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    runOnLoop(
        () -> {
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          server.channel.writeInbound(
              Unpooled.buffer().writeInt(Connection.MAX_FRAME_BYTES).writeLong(0));
          assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 20);
        });
  }

  @Test
  void releasesBudgetOfIncompleteFrameWhenClosed() {
    InputBudget budget = new InputBudget(100);
    runOnLoop(
        () -> {
          server.connection.setInputBudget(budget);
          server.channel.writeInbound(Unpooled.buffer().writeInt(100).writeLong(0));
          assertThat(budget.tryAcquireBytes(1)).isFalse();
          server.channel.close();
          assertThat(budget.tryAcquireBytes(1)).isTrue();
        });
  }

  @Test
  void deliversFrameThatOutgrowsItsFirstBuffer() {
    byte[] frame = new byte[(9 << 20) + 1];
    new Random(1).nextBytes(frame);
    client.connection.send(frame);
    runOnLoop(() -> server.receiveFrom(client));

    assertThat(server.frames).containsExactly(frame);
  }

  @Test
  void closesOnceItsPeerHasLeftThreeLargestFramesUnread() {
    byte[] frame = new byte[1 << 20];
    int[] sentCount = {0};
    runOnLoop(
        () ->
            server
                .channel
                .pipeline()
                .addFirst(
                    new ChannelOutboundHandlerAdapter() {
                      @Override
                      public void flush(ChannelHandlerContext context) {
                        // The socket takes nothing, so all output stays in the channel's buffer.
                      }
                    }));
    while (sentCount[0] < 1_000 && server.channel.isOpen()) {
      runOnLoop(() -> server.connection.send(frame));
      runOnLoop(() -> sentCount[0]++);
    }

    assertThat(server.channel.isOpen()).isFalse();
    assertThat(sentCount[0]).isCloseTo(3 * Connection.MAX_FRAME_BYTES / frame.length, within(4));
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  private final class Peer implements Connection.Listener {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final List<byte[]> frames = new ArrayList<>();
    final FramedConnection connection;
    boolean isOpen;

    Peer(boolean isClient) {
      channel.freezeTime();
      connection =
          new FramedConnection(channel, loop, this, credentials, new FormatVersions(), isClient);
    }

    void receiveFrom(Peer sender) {
      while (!sender.channel.outboundMessages().isEmpty()) {
        channel.writeInbound(sender.channel.outboundMessages().remove());
      }
    }

    @Override
    public void onOpened(Connection opened) {
      isOpen = true;
    }

    @Override
    public void onFrame(byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onClosed() {}
  }
}
