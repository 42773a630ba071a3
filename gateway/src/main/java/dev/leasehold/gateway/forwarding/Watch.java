package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client's watch of one view. The gateway keeps no copy of its value. */
public final class Watch {
  /** Receives a snapshot, then patches and further snapshots, on the forwarder's loop. */
  public interface Listener {
    /**
     * Returns whether the client cannot take an update now. The watch then gets none until {@link
     * #resume}, which leads to a snapshot.
     */
    boolean shouldPause();

    void onSnapshot(ViewMessage.Snapshot snapshot);

    void onPatch(ViewMessage.Patch patch);

    /** Returns whether the client can take the next changes of a spatial view now. */
    default boolean acceptsEntities() {
      return !shouldPause();
    }

    /**
     * Replaces {@link #onSnapshot} and {@link #onPatch} for a spatial view. The first call adds
     * every visible entity. {@code changes} is valid only during the call.
     */
    default void onEntities(ByteWriter changes) {
      throw new UnsupportedOperationException("This listener cannot watch a spatial view");
    }

    /** The watch has ended. */
    void onFailure(ObjectReply.Failure failure);
  }

  final String objectId;
  final WatchRequest request;
  final Listener listener;
  private final List<Runnable> endActions = new ArrayList<>(2);
  private @Nullable WatchSource shard;
  private boolean isEnded;

  /** Belongs to {@link ShardWatches}. It is 0 while the watch is paused. */
  long id;

  /** Creates a watch for {@link Forwarder#startWatch}. */
  public Watch(String objectId, WatchRequest request, Listener listener) {
    this.objectId = objectId;
    this.request = request;
    this.listener = listener;
  }

  /** Runs {@code action} when the watch is cancelled or fails. */
  public void addEndAction(Runnable action) {
    endActions.add(action);
  }

  /** Ends the watch; the listener gets no further callback. */
  public void cancel() {
    if (!isEnded) {
      isEnded = true;
      if (shard != null) {
        shard.removeWatch(this);
      }
      endActions.forEach(Runnable::run);
    }
  }

  /** Requests a snapshot if the watch is paused. */
  public void resume() {
    if (!isEnded && shard != null && id == 0) {
      shard.requestUpdates(this);
    }
  }

  void start(WatchSource source) {
    if (!isEnded) {
      shard = source;
      source.addWatch(this);
    }
  }

  void moveToShard(ShardWatches owner) {
    if (!owner.equals(shard)) {
      ((ShardWatches) requireNonNull(shard)).transferWatch(this, owner);
      shard = owner;
    }
  }

  void acceptMessage(ViewMessage message) {
    if (message instanceof ViewMessage.End(ObjectReply.Failure failure)) {
      fail(
          request.isFromPlayer()
              ? (ObjectReply.Failure)
                  PlayerReplies.redactReply(failure, "of the view " + request.view())
              : failure);
    } else if (listener.shouldPause()) {
      requireNonNull(shard).stopUpdates(this);
    } else if (message instanceof ViewMessage.Snapshot snapshot) {
      requireNonNull(shard).markStarted(this);
      listener.onSnapshot(snapshot);
    } else {
      listener.onPatch((ViewMessage.Patch) message);
    }
  }

  void fail(ObjectReply.Failure failure) {
    if (!isEnded) {
      cancel();
      listener.onFailure(failure);
    }
  }
}
