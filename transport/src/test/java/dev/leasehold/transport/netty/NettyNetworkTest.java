package dev.leasehold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.machine.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
  private final NettyEventLoop serverLoop = new NettyEventLoop("server");
  private final NettyEventLoop clientLoop = new NettyEventLoop("client");
  private final RecordingListener server = new RecordingListener();
  private final RecordingListener client = new RecordingListener();
  @TempDir Path directory;
  private int port;
  private String address;

  private static final class RecordingListener implements Connection.Listener {
    final CompletableFuture<Connection> opened = new CompletableFuture<>();
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    volatile String threadName;
    volatile Consumer<byte[]> frameListener = _ -> {};

    @Override
    public void onOpened(Connection connection) {
      opened.complete(connection);
    }

    @Override
    public void onFrame(byte[] frame) {
      threadName = Thread.currentThread().getName();
      frameListener.accept(frame);
      frames.add(frame);
    }

    @Override
    public void onClosed() {
      closed.complete(true);
    }
  }

  @BeforeEach
  void reservePort() {
    port = Ports.reservePort();
    address = "127.0.0.1:" + port;
  }

  @AfterEach
  void closeLoops() {
    clientLoop.close();
    serverLoop.close();
  }

  private NettyNetwork createNetwork(String name, boolean hasTls) throws IOException {
    CredentialFiles.createSecret(directory.resolve(name));
    if (hasTls) {
      CredentialFiles.createCertificates(
          directory.resolve(name), List.of("localhost", "127.0.0.1"), 1);
    }
    return new NettyNetwork(NodeCredentials.load(directory.resolve(name)), false, Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFramesInOrderOnServiceLoop(boolean hasTls) throws Exception {
    NettyNetwork network = createNetwork("cluster", hasTls);
    network.listenForServices(
        address, clientLoop, _ -> new NettyNetwork.Service(serverLoop, () -> server));
    network.connect(address, clientLoop, client);
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      byte[] frame = new byte[index == 250 ? 3 << 20 : random.nextInt(1 << random.nextInt(14))];
      random.nextBytes(frame);
      frames.add(frame);
      client.opened.get(20, TimeUnit.SECONDS).send(frame);
      server.opened.get(20, TimeUnit.SECONDS).send(frame);
    }
    for (byte[] frame : frames) {
      assertThat(server.frames.poll(20, TimeUnit.SECONDS)).isEqualTo(frame);
      assertThat(client.frames.poll(20, TimeUnit.SECONDS)).isEqualTo(frame);
    }
    assertThat(server.threadName).startsWith("server");
    client.opened.get().close();
    assertThat(client.closed.get(20, TimeUnit.SECONDS)).isTrue();
    assertThat(server.closed.get(20, TimeUnit.SECONDS)).isTrue();
  }

  /** With TLS the frames are compressed, so one read of the socket has all of them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFramesOnlyAsTheInputBudgetIsReleased(boolean hasTls) throws Exception {
    InputBudget budget = new InputBudget(1);
    server.frameListener = frame -> budget.addBytes(frame.length);
    NettyNetwork network = createNetwork("cluster", hasTls);
    network.listenForServices(
        address, clientLoop, _ -> new NettyNetwork.Service(serverLoop, () -> server, budget));
    network.connect(address, clientLoop, client);
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      frames.add(new byte[index % 3 == 0 ? 500_000 : 10]);
      Arrays.fill(frames.getLast(), (byte) index);
    }
    client.opened.get(20, TimeUnit.SECONDS).sendAll(frames);
    for (byte[] frame : frames) {
      assertThat(server.frames.poll(20, TimeUnit.SECONDS)).isEqualTo(frame);
      assertThat(server.frames.poll(10, TimeUnit.MILLISECONDS)).isNull();
      budget.releaseBytes(frame.length);
    }
    byte[] largeFrame = new byte[3 << 20];
    new Random(1).nextBytes(largeFrame);
    client.opened.get().sendAll(List.of(largeFrame, new byte[1]));
    assertThat(server.frames.poll(20, TimeUnit.SECONDS)).isEqualTo(largeFrame);
    assertThat(server.frames.poll(20, TimeUnit.SECONDS))
        .as("a small frame beside a large one")
        .hasSize(1);
  }

  @Test
  void refusesDifferentSecret() throws Exception {
    assertRefused(createNetwork("first", false), createNetwork("second", false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesClientWithoutClusterCertificate(boolean clientHasTls) throws Exception {
    NettyNetwork serverNetwork = createNetwork("first", true);
    Files.copy(
        directory.resolve("first/cluster.secret"),
        Files.createDirectory(directory.resolve("second")).resolve("cluster.secret"));
    assertRefused(serverNetwork, createNetwork("second", clientHasTls));
  }

  private void assertRefused(NettyNetwork serverNetwork, NettyNetwork clientNetwork)
      throws Exception {
    startServer(serverNetwork);
    clientNetwork.connect(address, clientLoop, client);
    client.closed.get(20, TimeUnit.SECONDS);
    assertThat(client.opened).isNotDone();
    assertThat(server.opened).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {32, -5, 1 << 20, Integer.MAX_VALUE})
  void closesAfterInvalidChecksumOrLength(int length) throws Exception {
    startServer(new NettyNetwork());
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      byte[] input = new byte[48];
      ByteBuffer.wrap(input)
          .putLong(PreambleHandler.encodePreamble(false, 0).readLong())
          .putInt(length)
          .putInt(7);
      socket.getOutputStream().write(input);
      assertThat(server.closed.get(5, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void requiresTlsOffLoopback() {
    assertThatThrownBy(() -> new NettyNetwork().resolveAddress("0.0.0.0:" + port))
        .hasMessageContaining("requires TLS");
  }

  @Test
  void reportsAddressInUse() {
    startServer(new NettyNetwork());
    assertThatThrownBy(() -> startServer(new NettyNetwork()))
        .hasMessageContaining("Cannot listen on " + address);
  }

  private void startServer(NettyNetwork network) {
    network.listenForServices(
        address, serverLoop, _ -> new NettyNetwork.Service(serverLoop, () -> server));
  }
}
