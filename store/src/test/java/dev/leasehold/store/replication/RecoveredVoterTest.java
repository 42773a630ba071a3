package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Message;
import dev.leasehold.store.StoreNode;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.peer.PeerMessage;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs store node b with an empty disk against two scripted peers: a has index 10, and c only index
 * 5.
 */
class RecoveredVoterTest {
  private final NettyNetwork network = new NettyNetwork();
  private final NettyEventLoop loop = new NettyEventLoop("peers");
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, Long> lastIndexes = new ConcurrentHashMap<>(Map.of("a", 10L, "c", 5L));
  private final List<Message> raftRequests = new CopyOnWriteArrayList<>();

  private PeerTransport startPeer(String name) {
    PeerTransport transport =
        new PeerTransport(
            loop,
            network,
            new PeerTransport.Handler() {
              @Override
              public PeerMessage.NodeStatus getLocalStatus() {
                return new PeerMessage.NodeStatus(
                    "test",
                    1,
                    name,
                    addresses.get(name),
                    true,
                    false,
                    true,
                    0,
                    List.of(),
                    List.of());
              }

              @Override
              public boolean acceptStatus(PeerMessage.NodeStatus status) {
                return true;
              }

              @Override
              public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
                if (Replica.isRecoveryQuery(request)) {
                  RecoveryReport report =
                      new RecoveryReport(
                          3,
                          new LogPosition(2, lastIndexes.get(name)),
                          List.of("a", "b", "c"),
                          List.of());
                  responder.accept(
                      BytesValue.of(ByteString.copyFrom(RecoveryReport.CODEC.encode(report))));
                } else {
                  raftRequests.add(request);
                }
              }
            });
    network.listenForServices(
        addresses.get(name),
        loop,
        _ -> new NettyNetwork.Service(loop, transport::createInboundListener));
    loop.getNettyLoop()
        .scheduleWithFixedDelay(
            () -> transport.maintainConnections(Map.of("b", addresses.get("b"))),
            0,
            50,
            TimeUnit.MILLISECONDS);
    return transport;
  }

  /** Returns whether b grants c its vote, once b has left the recovery gate. */
  private boolean requestVote(PeerTransport candidate, long term, long lastIndex) throws Exception {
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId("g")
            .setServerId("c:1")
            .setPeerId("b:1")
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(2)
            .setLastLogIndex(lastIndex)
            .build();
    while (true) {
      Thread.sleep(50);
      CompletableFuture<Message> response = new CompletableFuture<>();
      candidate.sendRequest("b", 0, request, response::complete);
      if (response.get() instanceof RequestVoteResponse vote) {
        return vote.getGranted();
      }
      if (((ErrorResponse) response.get()).getErrorCode() == RaftError.EPERM.getNumber()) {
        return false;
      }
    }
  }

  @Test
  @Timeout(60)
  void votesOnlyInNewTermsForCompleteLogs(@TempDir Path directory) throws Exception {
    for (String name : List.of("a", "b", "c")) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        addresses.put(name, "127.0.0.1:" + socket.getLocalPort());
      }
    }
    StoreNodeConfig config =
        new StoreNodeConfig("b", directory, "test", 1, addresses, addresses.get("b"), null, false);
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    try (loop;
        StoreNode _ =
            StoreNode.start(config, network, new SimpleMeterRegistry(), fatalErrors::add)) {
      startPeer("a");
      PeerTransport candidate = startPeer("c");
      assertThat(requestVote(candidate, 3, 10)).as("a term that b may have voted in").isFalse();
      assertThat(requestVote(candidate, 4, 5))
          .as("a log that lacks what b may have acknowledged")
          .isFalse();
      assertThat(requestVote(candidate, 4, 10)).isTrue();

      // Once no peer has the longer log any more, waiting for it would block the group for good.
      lastIndexes.put("a", 5L);
      long term = 5;
      while (!requestVote(candidate, term, 5)) {
        term++;
      }
      assertThat(raftRequests).as("vote requests of the empty replica").isEmpty();
      assertThat(fatalErrors).isEmpty();
    }
  }
}
