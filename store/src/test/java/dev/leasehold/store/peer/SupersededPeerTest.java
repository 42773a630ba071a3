package dev.leasehold.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SupersededPeerTest {
  /** A process that holds its first request, and accepts the highest incarnation of each name. */
  private static final class FakeProcess implements PeerTransport.Handler {
    final CompletableFuture<Consumer<Message>> responder = new CompletableFuture<>();
    private final Map<String, Long> latestNumbers = new HashMap<>();
    private final NodeStatus localStatus;

    FakeProcess(String name, long incarnation) {
      localStatus =
          new NodeStatus(
              "test",
              ShardMap.createUniform(1, false),
              name,
              "",
              true,
              false,
              true,
              0,
              Reachability.NONE,
              List.of(),
              List.of(),
              null,
              false,
              incarnation,
              List.of(),
              0,
              List.of(),
              ShardCatalog.createInitial(ShardMap.createUniform(1, true)),
              0,
              0,
              0,
              false);
    }

    @Override
    public NodeStatus getLocalStatus() {
      return localStatus;
    }

    @Override
    public boolean acceptStatus(NodeStatus status) {
      latestNumbers.merge(status.name(), status.incarnation(), Math::max);
      return true;
    }

    @Override
    public boolean isLatestIncarnation(NodeStatus status) {
      return status.incarnation() >= latestNumbers.getOrDefault(status.name(), 0L);
    }

    @Override
    public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
      this.responder.complete(responder);
    }
  }

  @Test
  @Timeout(60)
  void getsNoResponseOnceItsSuccessorHasConnected() throws Exception {
    NettyNetwork network = new NettyNetwork();
    String address = "127.0.0.1:" + Ports.reservePort();
    try (NettyEventLoop loop = new NettyEventLoop("peers")) {
      FakeProcess receiver = new FakeProcess("b", 1);
      PeerTransport transport = new PeerTransport(loop, network, receiver);
      network.listenForServices(
          address, loop, _ -> new NettyNetwork.Service(loop, transport::createInboundListener));
      PeerTransport predecessor = new PeerTransport(loop, network, new FakeProcess("a", 1));
      loop.execute(() -> predecessor.maintainConnections(Map.of("b", address)));
      CompletableFuture<Message> response;
      do {
        response = new CompletableFuture<>();
        predecessor.sendRequest("b", 0, Empty.getDefaultInstance(), response::complete);
        CompletableFuture.anyOf(response, receiver.responder).get();
      } while (!receiver.responder.isDone());

      PeerTransport successor = new PeerTransport(loop, network, new FakeProcess("a", 2));
      Polling.awaitCondition(
          "the successor is accepted",
          () -> {
            loop.execute(() -> successor.maintainConnections(Map.of("b", address)));
            NodeStatus status = transport.findStatus("a");
            return status != null && status.incarnation() == 2;
          });
      receiver.responder.get().accept(Empty.getDefaultInstance());

      assertThat(response.get()).isInstanceOf(ErrorResponse.class);
    }
  }
}
