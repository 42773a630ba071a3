package dev.leasehold.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.forwarding.Watch;
import dev.leasehold.gateway.http.WebSocketConnection;
import dev.leasehold.gateway.json.JsonInput;
import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ViewMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The watches of one WebSocket, each named by the ID of the request that began it. */
final class SocketWatches {
  private static final int MAX_WATCHES = 100_000;

  /** A binary update has one byte for the length. */
  private static final int MAX_ID_BYTES = 255;

  /** The capacity reserved for the members around a message's payload. */
  private static final int ENVELOPE_BYTES = 96;

  private final WebSocketConnection socket;
  private final ObjectApi api;
  private final BooleanSupplier isTokenValid;
  private final BiConsumer<byte[], ObjectReply> sendReply;
  private final Map<ByteBuffer, SocketWatch> watchesById = new HashMap<>();
  private final SequencedSet<SocketWatch> pausedWatches = new LinkedHashSet<>();

  /** {@code sendReply} answers the request whose ID it gets as JSON. */
  SocketWatches(
      WebSocketConnection socket,
      ObjectApi api,
      BooleanSupplier isTokenValid,
      BiConsumer<byte[], ObjectReply> sendReply) {
    this.socket = socket;
    this.api = api;
    this.isTokenValid = isTokenValid;
    this.sendReply = sendReply;
  }

  /** Either throws an {@link ApiException} or answers {@code request} later. */
  void startWatch(
      Principal principal, WebSocketRequest request, PlayerQuotas.@Nullable SessionShare share) {
    ByteBuffer key = ByteBuffer.wrap(request.getIdJson());
    if (watchesById.containsKey(key)) {
      throw JsonInput.createError("id is that of an open watch");
    } else if (request.getIdJson().length > MAX_ID_BYTES) {
      throw JsonInput.createError("the id of a watch must have at most " + MAX_ID_BYTES + " bytes");
    } else if (watchesById.size() >= MAX_WATCHES) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "a connection may have " + MAX_WATCHES + " watches",
          "too_many_subscriptions",
          null);
    }
    SocketWatch added = new SocketWatch(principal, request, share);
    watchesById.put(key, added);
    added.watch.addEndAction(() -> pausedWatches.remove(watchesById.remove(key)));
    api.startWatch(added.watch);
  }

  void cancelWatch(byte[] idJson) {
    SocketWatch cancelled = watchesById.get(ByteBuffer.wrap(idJson));
    if (cancelled != null) {
      cancelled.watch.cancel();
      if (!cancelled.isStarted) {
        cancelled.onFailure(
            new ObjectReply.Failure(
                ErrorCode.REFUSED, "a later request cancelled the watch", "cancelled", null));
      }
    }
  }

  void cancelAllWatches() {
    List.copyOf(watchesById.values()).forEach(open -> open.watch.cancel());
  }

  /**
   * Resumes two paused watches if the client can take updates. Each snapshot calls this again, so
   * the rate doubles until the client is congested, and few snapshots are requested in vain.
   */
  void resumeWatches() {
    for (int count = 0; count < 2 && !pausedWatches.isEmpty() && acceptsUpdates(); count++) {
      pausedWatches.removeFirst().watch.resume();
    }
  }

  private boolean acceptsUpdates() {
    return !socket.isCongested() && isTokenValid.getAsBoolean();
  }

  private final class SocketWatch implements Watch.Listener {
    private final Principal principal;
    private final byte[] idJson;
    private final Watch watch;
    private boolean isStarted;

    SocketWatch(
        Principal principal, WebSocketRequest request, PlayerQuotas.@Nullable SessionShare share) {
      this.principal = principal;
      idJson = request.getIdJson();
      watch = api.createWatch(principal, request.toViewInvocation(), this, share);
    }

    @Override
    public boolean shouldPause() {
      boolean shouldPause = !acceptsUpdates();
      if (shouldPause) {
        pausedWatches.add(this);
      }
      return shouldPause;
    }

    @Override
    public void onSnapshot(ViewMessage.Snapshot snapshot) {
      if (isStarted) {
        sendUpdate(snapshot.version(), "value", snapshot.value());
      } else {
        isStarted = true;
        api.chargeSnapshot(principal, snapshot.value().length);
        sendReply.accept(idJson, new ObjectReply.Success(snapshot.value(), snapshot.version()));
      }
      resumeWatches();
    }

    @Override
    public void onPatch(ViewMessage.Patch patch) {
      sendUpdate(patch.version(), "patch", patch.operations());
    }

    @Override
    public boolean acceptsEntities() {
      return !socket.hasBacklog() && isTokenValid.getAsBoolean();
    }

    @Override
    public void onEntities(ByteWriter changes) {
      if (!isStarted) {
        isStarted = true;
        api.chargeSnapshot(principal, changes.size());
        socket.limitBacklog();
        socket.sendMessage(
            socket
                .createMessage(ENVELOPE_BYTES)
                .putJson("id", idJson)
                .putJson("result", "{}".getBytes(UTF_8))
                .putJson("spatial", "true".getBytes(UTF_8)));
      }
      socket.sendBinaryUpdate(idJson, changes);
    }

    @Override
    public void onFailure(ObjectReply.Failure failure) {
      if (isStarted) {
        socket.sendMessage(beginMessage(0).beginObject("error").putProblem(failure).endObject());
      } else {
        sendReply.accept(idJson, failure);
      }
    }

    private void sendUpdate(long version, String member, byte[] json) {
      socket.sendMessage(
          beginMessage(json.length).putNumber("version", version).putJson(member, json));
    }

    private JsonOutput beginMessage(int payloadBytes) {
      return socket.createMessage(ENVELOPE_BYTES + payloadBytes).putJson("watch", idJson);
    }
  }
}
