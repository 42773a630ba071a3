package dev.leasehold.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PeerTransportTest implements PeerTransport.Handler {
  /** The link forwards this much of each connection, and the rest after {@link #linkResumption}. */
  private static final int STALL_OFFSET = 1 << 20;

  private final CompletableFuture<Void> linkResumption = new CompletableFuture<>();

  @Override
  public NodeStatus getLocalStatus() {
    return new NodeStatus(
        "test",
        ShardMap.createUniform(1, false),
        "a",
        "",
        true,
        false,
        true,
        0,
        Reachability.NONE,
        List.of(),
        List.of());
  }

  @Override
  public boolean acceptStatus(NodeStatus status) {
    return true;
  }

  @Override
  public boolean isLatestIncarnation(NodeStatus status) {
    return true;
  }

  @Override
  public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
    responder.accept(Empty.getDefaultInstance());
  }

  @Test
  @Timeout(30)
  void answersHeartbeatWhileLargeEntryIsOnSlowLink() throws Exception {
    NettyNetwork network = new NettyNetwork();
    try (NettyEventLoop loop = new NettyEventLoop("peers");
        ServerSocket link = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      int followerPort = Ports.reservePort();
      PeerTransport follower = new PeerTransport(loop, network, this);
      network.listenForServices(
          "127.0.0.1:" + followerPort,
          loop,
          _ -> new NettyNetwork.Service(loop, follower::createInboundListener));
      Thread.startVirtualThread(() -> acceptConnections(link, followerPort));
      PeerTransport leader = new PeerTransport(loop, network, this);
      loop.execute(
          () -> leader.maintainConnections(Map.of("a", "127.0.0.1:" + link.getLocalPort())));
      while (!sendAppend(leader, 0).get() || !sendAppend(leader, 1).get()) {
        Thread.sleep(10);
      }

      CompletableFuture<Boolean> entry = sendAppend(leader, 2 * STALL_OFFSET);
      assertThat(sendAppend(leader, 0).get()).isTrue();
      assertThat(entry).isNotDone();
      linkResumption.complete(null);
      assertThat(entry.get()).isTrue();
    }
  }

  @Test
  void extrapolatesClockOfDisconnectedPeer() throws Exception {
    NettyNetwork network = new NettyNetwork();
    String address = "127.0.0.1:" + Ports.reservePort();
    try (NettyEventLoop loop = new NettyEventLoop("receiver")) {
      PeerTransport receiver = new PeerTransport(loop, network, this);
      network.listenForServices(
          address, loop, _ -> new NettyNetwork.Service(loop, receiver::createInboundListener));
      assertThat(receiver.estimateTimeMillis("a")).isZero();
      long startNanos = System.nanoTime();
      try (NettyEventLoop senderLoop = new NettyEventLoop("sender")) {
        PeerTransport sender = new PeerTransport(senderLoop, network, this);
        Polling.awaitCondition(
            "a status arrives",
            () -> {
              senderLoop.execute(() -> sender.maintainConnections(Map.of("a", address)));
              return receiver.isConnected("a");
            });
      }
      Polling.awaitCondition("the connection closes", () -> !receiver.isConnected("a"));
      Thread.sleep(50);

      // The sender's clock read 0.
      assertThat(receiver.estimateTimeMillis("a"))
          .isBetween(50L, (System.nanoTime() - startNanos) / 1_000_000);
    }
  }

  /** Sends a heartbeat if {@code byteCount} is 0. The result tells whether the peer answered. */
  private static CompletableFuture<Boolean> sendAppend(PeerTransport leader, int byteCount) {
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("g")
            .setServerId("b:1")
            .setPeerId("a:1")
            .setTerm(1)
            .setPrevLogTerm(0)
            .setPrevLogIndex(0)
            .setCommittedIndex(0);
    if (byteCount > 0) {
      request.setData(ByteString.copyFrom(new byte[byteCount]));
    }
    CompletableFuture<Message> response = new CompletableFuture<>();
    leader.sendRequest("a", 0, request.build(), response::complete);
    return response.thenApply(Empty.class::isInstance);
  }

  private void acceptConnections(ServerSocket link, int targetPort) {
    try {
      while (true) {
        Socket source = link.accept();
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.startVirtualThread(() -> forwardBytes(source, target));
        Thread.startVirtualThread(() -> forwardBytes(target, source));
      }
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    try (source;
        target) {
      byte[] buffer = new byte[8192];
      long offset = 0;
      int byteCount;
      while ((byteCount = source.getInputStream().read(buffer)) > 0) {
        offset += byteCount;
        if (offset > STALL_OFFSET) {
          linkResumption.join();
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }
}
