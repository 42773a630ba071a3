package dev.leasehold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StreamCompressionTest {
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final EmbeddedChannel sender = createChannel();
  private final EmbeddedChannel receiver = createChannel();
  private final Random random = new Random(1);
  private boolean closesAfterFirstOutput;

  @AfterEach
  void assertBuffersAreReleased() {
    sender.finishAndReleaseAll();
    receiver.finishAndReleaseAll();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void eachWriteIsDecodedWithoutLaterInput() {
    for (int index = 0; index < 400; index++) {
      byte[] message = new byte[(1 << (1 + index % 19)) + random.nextInt(-1, 2)];
      if (random.nextBoolean()) {
        random.nextBytes(message);
      }
      ByteBuf compressed = compressBytes(message);
      while (compressed.isReadable()) {
        receiver.writeInbound(
            compressed.readRetainedSlice(1 + random.nextInt(compressed.readableBytes())));
      }
      compressed.release();
      assertThat(Arrays.mismatch(readOutput(), message))
          .as("first difference in %d bytes", message.length)
          .isEqualTo(-1);
    }
  }

  @Test
  void writeRefersToEarlierWrites() {
    byte[] message = new byte[1_000];
    random.nextBytes(message);
    compressBytes(message).release();
    ByteBuf repetition = compressBytes(message);
    assertThat(repetition.readableBytes()).isLessThan(100);
    repetition.release();
  }

  @Test
  void stopsDecompressingOnceTheConnectionIsClosed() {
    closesAfterFirstOutput = true;
    receiver.writeInbound(compressBytes(new byte[8 << 20]));
    assertThat(receiver.inboundMessages()).hasSize(1);
  }

  @Test
  void refusesAStreamWithALargeWindow() {
    ByteBuf input = Unpooled.wrappedBuffer(Zstd.compress(new byte[8 << 20]));
    assertThatThrownBy(() -> receiver.writeInbound(input)).isInstanceOf(ZstdException.class);
    assertThat(input.refCnt()).isZero();
  }

  @Test
  void connectionsShareAContextWithoutHistory() {
    for (int size : new int[] {1, 5_000, 300_000, 20}) {
      byte[] message = new byte[size];
      new Random(size).nextBytes(message);
      EmbeddedChannel channel =
          new EmbeddedChannel(new StreamCompression(/* keepsHistory= */ false, () -> false));
      channel.writeOutbound(allocator.directBuffer().writeBytes(message));
      receiver.writeInbound(channel.<ByteBuf>readOutbound());
      ByteBuf received = Unpooled.wrappedBuffer(receiver.inboundMessages().toArray(ByteBuf[]::new));
      receiver.inboundMessages().clear();
      assertThat(ByteBufUtil.getBytes(received)).isEqualTo(message);
      received.release();
      channel.finishAndReleaseAll();
    }
  }

  @Test
  void freesItsContextsWhenTheChannelCloses() {
    StreamCompression handler = sender.pipeline().get(StreamCompression.class);
    var context = sender.pipeline().context(handler);
    sender.close().syncUninterruptibly();
    assertThatThrownBy(() -> handler.write(context, Unpooled.copyInt(1), context.newPromise()))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> handler.channelRead(context, Unpooled.copyInt(1)))
        .isInstanceOf(IllegalStateException.class);
  }

  private EmbeddedChannel createChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.config().setAllocator(allocator);
    channel
        .pipeline()
        .addLast(
            new StreamCompression(
                /* keepsHistory= */ true,
                () -> closesAfterFirstOutput && !channel.inboundMessages().isEmpty()));
    return channel;
  }

  private ByteBuf compressBytes(byte[] message) {
    sender.writeOutbound(allocator.directBuffer().writeBytes(message));
    return sender.readOutbound();
  }

  private byte[] readOutput() {
    ByteBuf output = Unpooled.buffer();
    for (ByteBuf part = receiver.readInbound(); part != null; part = receiver.readInbound()) {
      output.writeBytes(part);
      part.release();
    }
    return ByteBufUtil.getBytes(output);
  }
}
