package dev.leasehold.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.clocked.ClockedAcceptor;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.transport.clocked.FrameClock;
import dev.leasehold.transport.machine.Ports;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clocked connections on several threads, with TLS and compression. */
class ClockedSocketTest {
  private static final int THREAD_COUNT = 3;
  private static final int STREAMS_PER_THREAD = 10;
  private static final int MESSAGES_PER_STREAM = 100;

  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final AtomicInteger echoCount = new AtomicInteger();
  private final AtomicInteger closeCount = new AtomicInteger();
  @TempDir Path directory;

  @AfterEach
  void closeLoops() {
    loops.forEach(NettyEventLoop::close);
  }

  /** Each message waits for the previous echo, so a lost wake-up or permit stops its stream. */
  @Test
  void echoesEveryMessageWhileOtherStreamsOpenAndClose() throws Exception {
    CredentialFiles.createSecret(directory);
    CredentialFiles.createCertificates(directory, List.of("127.0.0.1"), 1);
    NettyNetwork network = new NettyNetwork(NodeCredentials.load(directory), false, Map.of());
    String address = "127.0.0.1:" + Ports.reservePort();
    NettyEventLoop storeLoop = createLoop();
    NettyEventLoop sequencer = createLoop();
    FrameClock clock = new FrameClock(System::nanoTime);
    clock.addSequencer(0, sequencer, () -> true);
    network.listenForServices(
        address,
        storeLoop,
        _ ->
            new NettyNetwork.Service(
                storeLoop, () -> new ClockedAcceptor(storeLoop, clock, new Server(sequencer))));
    ClockedNetwork worker = new ClockedNetwork(network.selectService(ClockedNetwork.SERVICE_ID));
    for (int index = 0; index < THREAD_COUNT; index++) {
      NettyEventLoop loop = createLoop();
      new Client(index, client -> worker.connect(address, loop, client)).openNextStream();
    }
    result.get(30, SECONDS);
    assertThat(echoCount).hasValue(THREAD_COUNT * STREAMS_PER_THREAD * MESSAGES_PER_STREAM);
  }

  private NettyEventLoop createLoop() {
    loops.add(new NettyEventLoop("test", result::completeExceptionally));
    return loops.getLast();
  }

  private final class Server implements Connection.Listener {
    private final NettyEventLoop sequencer;
    private Connection connection;

    Server(NettyEventLoop sequencer) {
      this.sequencer = sequencer;
    }

    @Override
    public void onOpened(Connection opened) {
      connection = opened;
    }

    @Override
    public void onFrame(byte[] frame) {
      sequencer.execute(() -> sendMessage(connection, frame));
    }

    @Override
    public void onClosed() {
      if (closeCount.incrementAndGet() == THREAD_COUNT * STREAMS_PER_THREAD) {
        result.complete(true);
      }
    }
  }

  private final class Client implements Connection.Listener {
    private final Random random;
    private final Consumer<Client> connector;
    private Connection connection;
    private byte[] expectedEcho;
    private int sentCount;

    Client(long seed, Consumer<Client> connector) {
      random = new Random(seed);
      this.connector = connector;
    }

    void openNextStream() {
      if (sentCount < STREAMS_PER_THREAD * MESSAGES_PER_STREAM) {
        connector.accept(this);
      }
    }

    @Override
    public void onOpened(Connection opened) {
      connection = opened;
      sendNextMessage();
    }

    @Override
    public void onFrame(byte[] frame) {
      assertThat(frame).isEqualTo(expectedEcho);
      echoCount.incrementAndGet();
      if (sentCount % MESSAGES_PER_STREAM == 0) {
        connection.close();
      } else {
        sendNextMessage();
      }
    }

    @Override
    public void onClosed() {
      openNextStream();
    }

    private void sendNextMessage() {
      sentCount++;
      expectedEcho = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(expectedEcho);
      sendMessage(connection, expectedEcho);
    }
  }

  /** Uses each way of sending for about half of the messages. */
  private static void sendMessage(Connection connection, byte[] message) {
    if (message.length % 2 == 0) {
      connection.send(message);
    } else {
      connection.requestFrame(() -> connection.send(message));
    }
  }
}
