package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.google.protobuf.Message;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Sends JRaft's requests for the chunks of a snapshot, one at a time, off the transport's loop. */
final class SnapshotChunkRequester {
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  private final int groupId;
  private final ReplicaContext context;
  private final Path copyDirectory;

  /** The time of the latest request. */
  private volatile long requestNanos;

  SnapshotChunkRequester(int groupId, ReplicaContext context, Path copyDirectory) {
    this.groupId = groupId;
    this.context = context;
    this.copyDirectory = copyDirectory;
  }

  void requestChunk(String peerName, GetFileRequest request, Consumer<Message> callback) {
    long pauseNanos = 0;
    if (request.getOffset() > 0) {
      try {
        // JRaft syncs a file only at its end, which would hold up the syncs of all logs.
        if (request.getOffset() % SYNC_INTERVAL_BYTES < request.getCount()) {
          DurableFiles.syncPath(copyDirectory.resolve(request.getFilename()));
        }
      } catch (IOException error) {
        callback.accept(PeerTransport.createError(RaftError.EIO, error.toString()));
        return;
      }
      long nowNanos = System.nanoTime();
      pauseNanos = context.copyPacer().reservePauseNanos(nowNanos - requestNanos, nowNanos);
    }
    long delayNanos = pauseNanos;
    PeerTransport transport = context.transport();
    Runnable sender =
        () -> {
          requestNanos = System.nanoTime();
          transport.sendRequest(
              peerName, groupId, request, response -> callback.accept(cancelIfAbandoned(response)));
        };
    transport.getLoop().execute(() -> transport.getLoop().schedule(delayNanos, sender));
  }

  /**
   * JRaft would retry each remaining file for 2 s, although the leader has closed the snapshot with
   * the connection. Its next offer resumes the copy.
   */
  private static Message cancelIfAbandoned(Message response) {
    return response instanceof ErrorResponse error
            && (error.getErrorCode() == RaftError.ENOENT.getNumber()
                || error.getErrorCode() == RaftError.EHOSTDOWN.getNumber())
        ? PeerTransport.createError(RaftError.ECANCELED, error.getErrorMsg())
        : response;
  }
}
