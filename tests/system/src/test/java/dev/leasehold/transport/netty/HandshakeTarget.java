package dev.leasehold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.fuzz.FuzzTarget;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.transport.Connection;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The preamble and handshake of a peer without the cluster secret, which must never be admitted.
 */
public final class HandshakeTarget implements FuzzTarget, Connection.Listener {
  private static final int PREAMBLE_BYTES = 8;
  private static final int FLAGS_INDEX = 6;
  private static final int HANDSHAKE_BYTES = 2 * (8 + 32);

  private final NettyEventLoop loop = new NettyEventLoop("fuzz");
  private final NodeCredentials credentials = NodeCredentials.createEphemeral();
  private boolean isAdmitted;

  public HandshakeTarget() {
    // Input is decoded on the calling thread. A closed loop drops the replies.
    loop.close();
  }

  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        ByteBufUtil.getBytes(
            Unpooled.wrappedBuffer(
                PreambleHandler.encodePreamble(false, 1),
                FrameTarget.encodeFrame(new byte[32]),
                FrameTarget.encodeFrame(new byte[32]))));
  }

  /** Returns whether the preamble was accepted. */
  @Override
  public boolean decodeInput(byte[] input) {
    List<Integer> serviceIds = new ArrayList<>();
    writeInput(
        new EmbeddedChannel(
            new PreambleHandler(
                credentials,
                new FormatVersions(),
                serviceId -> {
                  serviceIds.add(serviceId);
                  return null;
                })),
        input);
    if (serviceIds.isEmpty()) {
      return false;
    }
    boolean isCompressed = input[FLAGS_INDEX] != 0;
    assertThat(input)
        .startsWith(
            ByteBufUtil.getBytes(
                PreambleHandler.encodePreamble(false, isCompressed, serviceIds.getFirst())));

    EmbeddedChannel channel = new EmbeddedChannel();
    new FramedConnection(channel, loop, this, credentials, new FormatVersions(), false)
        .start(isCompressed);
    writeInput(channel, Arrays.copyOfRange(input, PREAMBLE_BYTES, input.length));
    assertThat(isAdmitted).isFalse();
    return true;
  }

  private static void writeInput(EmbeddedChannel channel, byte[] input) {
    int readBytes = 1 + input.length % HANDSHAKE_BYTES;
    for (int offset = 0; offset < input.length && channel.isOpen(); offset += readBytes) {
      channel.writeInbound(
          Unpooled.wrappedBuffer(input, offset, Math.min(readBytes, input.length - offset)));
    }
    channel.finishAndReleaseAll();
  }

  @Override
  public void onOpened(Connection connection) {
    isAdmitted = true;
  }

  @Override
  public void onFrame(byte[] frame) {
    isAdmitted = true;
  }

  @Override
  public void onClosed() {}
}
