package dev.leasehold.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.fuzz.FuzzTarget;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * The bytes from an authenticated node. Whatever is delivered must be a prefix of the frames in the
 * input, with valid checksums. This class shares the package of the decoder, which is not public.
 */
public final class FrameTarget implements FuzzTarget {
  private final NettyEventLoop loop = new NettyEventLoop("fuzz");
  private final NodeCredentials credentials = NodeCredentials.createEphemeral();

  @Override
  public List<byte[]> createSeeds() {
    ByteBuf stream = Unpooled.buffer();
    for (int length : new int[] {3, 0, 40}) {
      stream.writeBytes(encodeFrame("x".repeat(length).getBytes(UTF_8))).writeInt(-1).writeInt(0);
    }
    return List.of(ByteBufUtil.getBytes(stream));
  }

  @Override
  public boolean decodeInput(byte[] input) {
    EmbeddedChannel channel = new EmbeddedChannel();
    List<byte[]> frames = new ArrayList<>();
    runOnLoop(
        new FramedConnection(
                channel, loop, new FrameCollector(frames), credentials, new FormatVersions(), false)
            ::start);
    runOnLoop(() -> authenticateClient(channel));
    runOnLoop(
        () -> {
          int split = input.length == 0 ? 0 : (input[input.length - 1] & 0xFF) % input.length;
          channel.writeInbound(
              Unpooled.wrappedBuffer(input, 0, split),
              Unpooled.wrappedBuffer(input, split, input.length - split));
          channel.finishAndReleaseAll();
        });
    ByteBuf stream = Unpooled.wrappedBuffer(input);
    for (byte[] frame : frames) {
      while (stream.getInt(stream.readerIndex()) == -1) {
        stream.skipBytes(8);
      }
      assertThat(stream.readInt()).isEqualTo(frame.length);
      assertThat(stream.readInt()).isEqualTo(computeChecksum(frame));
      assertThat(ByteBufUtil.getBytes(stream.readSlice(frame.length))).isEqualTo(frame);
    }
    return !frames.isEmpty();
  }

  static ByteBuf encodeFrame(byte[] frame) {
    return Unpooled.buffer()
        .writeInt(frame.length)
        .writeInt(computeChecksum(frame))
        .writeBytes(frame);
  }

  private void authenticateClient(EmbeddedChannel channel) {
    ByteBuf firstFrame = channel.readOutbound();
    byte[] serverNonce = ByteBufUtil.getBytes(firstFrame.skipBytes(8));
    firstFrame.release();
    byte[] clientNonce = serverNonce.clone();
    channel.writeInbound(
        encodeFrame(clientNonce),
        encodeFrame(credentials.computeProof(true, clientNonce, serverNonce)));
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  private static int computeChecksum(byte[] frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame);
    return (int) checksum.getValue();
  }

  private record FrameCollector(List<byte[]> frames) implements Connection.Listener {
    @Override
    public void onOpened(Connection connection) {}

    @Override
    public void onFrame(byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onClosed() {}
  }
}
