package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.StoreNode;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.log.SegmentFault;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs store node b with an empty replica against two scripted peers: a has index 10, and c only
 * index 5.
 */
class RecoveredVoterTest {
  private final NettyNetwork network = new NettyNetwork();
  private final NettyEventLoop loop = new NettyEventLoop("peers");
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, Long> lastIndexes = new ConcurrentHashMap<>(Map.of("a", 10L, "c", 5L));
  private final List<Message> raftRequests = new CopyOnWriteArrayList<>();
  private volatile BiConsumer<Message, Consumer<Message>> raftHandler = (_, _) -> {};
  private volatile List<ReplicaStatus> peerReplicas = List.of();

  /** The voter that the scripted peers have for b. By default, that is b's running directory. */
  private volatile ReplicaId voterId = ReplicaId.createPlaceholder("b");

  private volatile boolean isVoterReplaced;

  private String awaitVoterPeerId() throws Exception {
    Polling.awaitCondition("b has joined", () -> voterId.directoryId() >= 0);
    return PeerIds.toPeerId(voterId).toString();
  }

  private PeerTransport startPeer(String name) {
    PeerTransport transport =
        new PeerTransport(
            loop,
            network,
            new PeerTransport.Handler() {
              @Override
              public boolean isLatestIncarnation(PeerMessage.NodeStatus status) {
                return true;
              }

              @Override
              public PeerMessage.NodeStatus getLocalStatus() {
                return new PeerMessage.NodeStatus(
                    "test",
                    ShardMap.createUniform(1, false),
                    name,
                    addresses.get(name),
                    true,
                    false,
                    true,
                    0,
                    Reachability.NONE,
                    List.of(),
                    peerReplicas);
              }

              @Override
              public boolean acceptStatus(PeerMessage.NodeStatus status) {
                if (status.hasJoined()) {
                  voterId = isVoterReplaced ? new ReplicaId("b", 1) : status.getReplicaId();
                }
                return true;
              }

              @Override
              public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
                if (voterId.directoryId() < 0) {
                  responder.accept(PeerTransport.createError(RaftError.EAGAIN, "No status from b"));
                } else if (Replica.isRecoveryQuery(request)) {
                  RecoveryReport report =
                      new RecoveryReport(
                          3,
                          new LogPosition(2, lastIndexes.get(name)),
                          List.of(new ReplicaId("a", 0), voterId, new ReplicaId("c", 0)),
                          List.of());
                  responder.accept(
                      new RecoveryResponse(new ReplicaId(name, 0), true, report).encode());
                } else if (!(request instanceof PingRequest)) {
                  raftRequests.add(request);
                  raftHandler.accept(request, responder);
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
            .setPeerId(awaitVoterPeerId())
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(2)
            .setLastLogIndex(lastIndex)
            .build();
    return sendVoteRequest(candidate, request);
  }

  private static boolean sendVoteRequest(PeerTransport candidate, RequestVoteRequest request)
      throws Exception {
    while (true) {
      Thread.sleep(50);
      CompletableFuture<Message> response = new CompletableFuture<>();
      candidate.sendRequest("b", 0, request, response::complete);
      if (response.get() instanceof RequestVoteResponse vote) {
        return vote.getGranted();
      }
      RaftError error = RaftError.forNumber(((ErrorResponse) response.get()).getErrorCode());
      if (error == RaftError.EPERM || error == RaftError.ENOENT) {
        return false;
      }
    }
  }

  private static RecoveryReport queryReport(PeerTransport peer) throws Exception {
    while (true) {
      CompletableFuture<Message> response = new CompletableFuture<>();
      peer.sendRequest("b", 0, Empty.getDefaultInstance(), response::complete);
      if (response.get() instanceof BytesValue report) {
        return RecoveryResponse.decode(report).report();
      }
      Thread.sleep(50);
    }
  }

  private StoreNode startNode(Path directory, List<Throwable> fatalErrors) throws IOException {
    for (String name : List.of("a", "b", "c")) {
      addresses.put(name, "127.0.0.1:" + Ports.reservePort());
    }
    StoreNodeConfig config =
        new StoreNodeConfig("b", directory, "test", 1, addresses, addresses.get("b"), null, false);
    return StoreNode.start(config, network, new SimpleMeterRegistry(), fatalErrors::add);
  }

  /**
   * Sends b one entry of {@code byteCount} bytes, or a probe for 0. The result tells whether b
   * acknowledged it.
   */
  private CompletableFuture<Boolean> sendAppend(
      PeerTransport leader, long previousIndex, int byteCount) throws Exception {
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("g")
            .setServerId("c:1")
            .setPeerId(awaitVoterPeerId())
            .setTerm(4)
            .setPrevLogTerm(previousIndex == 0 ? 0 : 4)
            .setPrevLogIndex(previousIndex)
            .setCommittedIndex(0)
            .setData(ByteString.copyFrom(new byte[byteCount]));
    if (byteCount > 0) {
      request
          .addEntriesBuilder()
          .setTerm(4)
          .setType(EntryType.ENTRY_TYPE_DATA)
          .setDataLen(byteCount);
    }
    CompletableFuture<Message> response = new CompletableFuture<>();
    leader.sendRequest("b", 0, request.build(), response::complete);
    return response.thenApply(
        message -> message instanceof AppendEntriesResponse append && append.getSuccess());
  }

  private SegmentFault stallLogAfterFirstEntry(PeerTransport leader, Path directory)
      throws Exception {
    Path logDirectory = directory.resolve("groups/shard-0/log");
    while (!sendAppend(leader, 0, 10).get()
        || SegmentFault.findPreparedSegment(logDirectory).isEmpty()) {
      Thread.sleep(50);
    }
    return new SegmentFault(
        SegmentFault.findPreparedSegment(logDirectory).orElseThrow(), directory);
  }

  private static boolean isAnyThreadWaitingForLog() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals("getLastLogId"));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void releasesThreadOfVoteThatWaitsForFailedWrite(@TempDir Path directory) throws Exception {
    try (loop;
        StoreNode _ = startNode(directory, new CopyOnWriteArrayList<>())) {
      startPeer("a");
      PeerTransport leader = startPeer("c");
      SegmentFault fault = stallLogAfterFirstEntry(leader, directory);
      sendAppend(leader, 1, SegmentFault.SEGMENT_FILLING_BYTES);
      assertThat(sendAppend(leader, 2, 0).get()).as("b has entry 2 in memory").isTrue();
      Polling.awaitCondition("an election waits for the log", () -> isAnyThreadWaitingForLog());

      try (var _ = fault.failWrites()) {
        assertThat(
                Polling.waitUntil(
                    Duration.ofSeconds(15),
                    Duration.ofMillis(50),
                    () -> !isAnyThreadWaitingForLog()))
            .isTrue();
      }
    }
  }

  @Test
  @Timeout(60)
  void winsAndKeepsLeadershipWithVotersThatSyncSlowly(@TempDir Path directory) throws Exception {
    CompletableFuture<Long> firstLeaderTerm = new CompletableFuture<>();
    raftHandler =
        (request, responder) -> {
          if (request instanceof RequestVoteRequest vote) {
            long term = vote.getPreVote() ? vote.getTerm() - 1 : vote.getTerm();
            loop.schedule(
                vote.getPreVote() ? 0 : TimeUnit.MILLISECONDS.toNanos(4_500),
                () ->
                    responder.accept(
                        RequestVoteResponse.newBuilder().setTerm(term).setGranted(true).build()));
          } else if (request instanceof AppendEntriesRequest append
              && append.getEntriesCount() == 0) {
            // The leader's first entry stays unacknowledged.
            peerReplicas =
                List.of(
                    new ReplicaStatus(
                        0, append.getTerm(), false, 0, false, 2, GroupConfiguration.EMPTY, false));
            firstLeaderTerm.complete(append.getTerm());
            responder.accept(
                AppendEntriesResponse.newBuilder()
                    .setTerm(append.getTerm())
                    .setSuccess(append.getPrevLogIndex() <= 1)
                    .setLastLogIndex(1)
                    .build());
          }
        };
    try (loop;
        StoreNode _ = startNode(directory, new CopyOnWriteArrayList<>())) {
      startPeer("a");
      PeerTransport leader = startPeer("c");
      Polling.awaitCondition("b has the longest log", () -> sendAppend(leader, 0, 10).get());

      assertThat(firstLeaderTerm).succeedsWithin(Duration.ofSeconds(25));
      Thread.sleep(2_000);
      assertThat(raftRequests).noneMatch(TimeoutNowRequest.class::isInstance);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void doesNotAcknowledgeResentEntryWhoseWriteFailed(@TempDir Path directory) throws Exception {
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    try (loop;
        StoreNode node = startNode(directory, fatalErrors)) {
      startPeer("a");
      PeerTransport leader = startPeer("c");
      Path logDirectory = directory.resolve("groups/shard-0/log");
      SegmentFault fault = stallLogAfterFirstEntry(leader, directory);

      CompletableFuture<Boolean> original =
          sendAppend(leader, 1, SegmentFault.SEGMENT_FILLING_BYTES);
      CompletableFuture<Boolean> resent = sendAppend(leader, 1, SegmentFault.SEGMENT_FILLING_BYTES);
      assertThat(sendAppend(leader, 2, 0).get()).as("b has entry 2 in memory").isTrue();
      try (var _ = fault.failWrites()) {
        assertThat(List.of(original.get(), resent.get())).containsExactly(false, false);
      }

      while (node.getGroupIds().contains(0)) {
        Thread.sleep(10);
      }
      // The replica cannot open again, so the report can only come from the stopped one.
      Files.move(logDirectory, directory.resolve("saved-log"));
      Files.createFile(logDirectory);
      assertThat(queryReport(leader).lastPosition()).isEqualTo(new LogPosition(4, 1));
      assertThat(fatalErrors).isEmpty();
    }
  }

  @Test
  @Timeout(60)
  void grantsPreVoteToVoterThatItsLogDoesNotListYet(@TempDir Path directory) throws Exception {
    try (loop;
        StoreNode _ = startNode(directory, new CopyOnWriteArrayList<>())) {
      startPeer("a");
      PeerTransport peer = startPeer("c");
      RequestVoteRequest.Builder request =
          RequestVoteRequest.newBuilder()
              .setGroupId("g")
              .setServerId("d:1")
              .setPeerId(awaitVoterPeerId())
              .setPreVote(true)
              .setTerm(5)
              .setLastLogTerm(4);
      Polling.awaitCondition("b has entry 1", () -> sendAppend(peer, 0, 10).get());
      assertThat(sendAppend(peer, 1, 10).get()).isTrue();
      Polling.awaitCondition("b has given up its leader", () -> !raftRequests.isEmpty());
      assertThat(sendVoteRequest(peer, request.setLastLogIndex(3).build())).isTrue();
      assertThat(sendVoteRequest(peer, request.setLastLogIndex(1).build()))
          .as("a shorter log, as a removed voter has")
          .isFalse();
    }
  }

  @Test
  @Timeout(60)
  void neitherVotesNorAcknowledgesForTheDirectoryThatItReplaces(@TempDir Path directory)
      throws Exception {
    isVoterReplaced = true;
    try (loop;
        StoreNode _ = startNode(directory, new CopyOnWriteArrayList<>())) {
      startPeer("a");
      PeerTransport peer = startPeer("c");
      assertThat(requestVote(peer, 4, 10)).isFalse();
      assertThat(sendAppend(peer, 0, 10).get()).isFalse();
    }
  }

  @Test
  @Timeout(60)
  void votesOnlyInNewTermsForCompleteLogs(@TempDir Path directory) throws Exception {
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    try (loop;
        StoreNode _ = startNode(directory, fatalErrors)) {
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
