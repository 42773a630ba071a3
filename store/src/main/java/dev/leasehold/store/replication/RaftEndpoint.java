package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import dev.leasehold.store.peer.PeerTransport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes Raft messages between one JRaft node and the peer transport.
 *
 * <p>AppendEntries is handled on the transport's loop, without a thread hand-off. Elections and
 * snapshot transfers wait for the disk, so they run on other threads.
 */
final class RaftEndpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftEndpoint.class);

  /** The time that a peer's status may take to show a snapshot that it has loaded. */
  private static final long STATUS_DELAY_NANOS = 1_000_000_000L;

  private static final ErrorResponse FAILED_LOG =
      PeerTransport.createError(RaftError.EIO, "The replica cannot write its log");

  private static final ErrorResponse OTHER_DIRECTORY =
      PeerTransport.createError(RaftError.ENOENT, "The store node has another data directory");

  private final int groupId;
  private final ReplicaContext context;
  private final NodeImpl node;
  private final ReplicaFiles files;
  private final Elections elections;
  private final AppendRegulator regulator;
  private final Runnable snapshotFailureListener;
  private final LogRetention retention;
  private final SnapshotChunkRequester chunkRequester;

  RaftEndpoint(
      int groupId,
      ReplicaContext context,
      NodeImpl node,
      ReplicaFiles files,
      Elections elections,
      AppendRegulator regulator,
      LogRetention retention,
      Runnable snapshotFailureListener) {
    this.groupId = groupId;
    this.context = context;
    this.node = node;
    this.files = files;
    this.elections = elections;
    this.regulator = regulator;
    this.retention = retention;
    chunkRequester = new SnapshotChunkRequester(groupId, context, files.getCopyDirectory());
    this.snapshotFailureListener = snapshotFailureListener;
  }

  void sendRequest(String peerName, Message request, Consumer<Message> callback) {
    PeerTransport transport = context.transport();
    Consumer<Message> blockingCallback =
        response -> context.blockingExecutor().execute(() -> callback.accept(response));
    switch (request) {
      case AppendEntriesRequest _ -> transport.sendRequest(peerName, groupId, request, callback);
      case RequestVoteRequest vote -> elections.sendVoteRequest(peerName, vote, callback);
      case TimeoutNowRequest _ -> {
        elections.recordLeader(peerName);
        transport.sendRequest(peerName, groupId, request, blockingCallback);
      }
      case InstallSnapshotRequest install -> sendSnapshot(peerName, install, blockingCallback);
      case GetFileRequest chunk -> chunkRequester.requestChunk(peerName, chunk, blockingCallback);
      // A deposed leader must not have its successor confirm a read.
      case ReadIndexRequest _ ->
          callback.accept(
              PeerTransport.createError(RaftError.EPERM, "This replica is not the leader"));
      default -> transport.sendRequest(peerName, groupId, request, blockingCallback);
    }
  }

  private void sendSnapshot(
      String peerName, InstallSnapshotRequest request, Consumer<Message> callback) {
    long snapshotIndex = request.getMeta().getLastIncludedIndex();
    retention.addTransfer(snapshotIndex);
    context
        .transport()
        .sendRequest(
            peerName,
            groupId,
            request,
            response -> {
              context
                  .transport()
                  .getLoop()
                  .schedule(STATUS_DELAY_NANOS, () -> retention.removeTransfer(snapshotIndex));
              if (response instanceof ErrorResponse error
                  && (error.getErrorCode() == RaftError.UNKNOWN.getNumber()
                      || error.getErrorCode() == RaftError.EIO.getNumber())) {
                // The peer could not copy or load the files.
                snapshotFailureListener.run();
              }
              callback.accept(response);
            });
  }

  void handleRequest(Message request, Consumer<Message> responder) {
    if (!isAddressedToThisReplica(request)) {
      responder.accept(OTHER_DIRECTORY);
      return;
    }
    switch (request) {
      case AppendEntriesRequest append -> handleAppend(append, responder);
      case PingRequest _ -> responder.accept(elections.handleProbe());
      case RequestVoteRequest vote ->
          elections.executor.execute(
              () -> invokeHandler(responder, _ -> elections.handleVoteRequest(vote)));
      case TimeoutNowRequest timeout ->
          elections.executor.execute(
              () -> invokeHandler(responder, done -> node.handleTimeoutNowRequest(timeout, done)));
      case InstallSnapshotRequest install ->
          context
              .blockingExecutor()
              .execute(
                  () ->
                      invokeHandler(responder, done -> node.handleInstallSnapshot(install, done)));
      case GetFileRequest file ->
          context
              .blockingExecutor()
              .execute(
                  () ->
                      invokeHandler(
                          responder, done -> FileService.getInstance().handleGetFile(file, done)));
      default -> responder.accept(PeerTransport.createError(RaftError.EINVAL, "Not a request"));
    }
  }

  /** The sender would count the response for the voter that it has addressed. */
  private boolean isAddressedToThisReplica(Message request) {
    String peerId =
        switch (request) {
          case AppendEntriesRequest append -> append.getPeerId();
          case RequestVoteRequest vote -> vote.getPeerId();
          case TimeoutNowRequest timeout -> timeout.getPeerId();
          case InstallSnapshotRequest install -> install.getPeerId();
          default -> null;
        };
    return peerId == null || PeerIds.parsePeerId(peerId).equals(context.getLocalId());
  }

  private void handleAppend(AppendEntriesRequest request, Consumer<Message> responder) {
    if (request.getTerm() >= files.votes.getTerm()) {
      elections.recordLeader(PeerIds.parseName(request.getServerId()));
    }
    int byteCount = request.getData().size();
    if (!regulator.tryReserveBytes(byteCount)) {
      responder.accept(
          PeerTransport.createError(
              RaftError.EBUSY, "The replica is behind with applying or syncing"));
      return;
    }
    invokeHandler(
        response -> {
          regulator.releaseBytes(byteCount);
          // JRaft acknowledges a resent entry that it has in memory, even if writing it has failed.
          responder.accept(files.logStorage.hasFailed() ? FAILED_LOG : response);
        },
        done -> node.handleAppendEntriesRequest(regulator.throttleCommitIndex(request), done));
  }

  /** {@link RpcRequestClosure} passes on only the first response. JRaft logs the address. */
  private record RequestContext(Consumer<Message> responder) implements RpcContext {
    @Override
    public void sendResponse(Object response) {
      responder.accept((Message) response);
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("PeerTransport owns the connections");
    }

    @Override
    public String getRemoteAddress() {
      return "a store node";
    }
  }

  /** Runs a JRaft handler, which either returns its response or passes it to the closure later. */
  private void invokeHandler(
      Consumer<Message> responder, Function<RpcRequestClosure, @Nullable Message> handler) {
    RpcRequestClosure done = new RpcRequestClosure(new RequestContext(responder));
    try {
      Message response = handler.apply(done);
      if (response != null) {
        done.sendResponse(response);
      }
    } catch (RuntimeException error) {
      if (node.getNodeState().isActive()) {
        LOGGER.warn("Group {} failed to handle a Raft request", groupId, error);
      }
      done.sendResponse(PeerTransport.createError(RaftError.EINTERNAL, error.toString()));
    }
  }
}
