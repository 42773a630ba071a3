package dev.leasehold.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a view's value, kept current across failovers and reconnects.
 *
 * <p>The listener gets the first value and each different one. It runs on a thread of its own, one
 * update at a time, so it may block and make calls. If it falls behind, it skips to the latest
 * value.
 */
public final class Watch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watch.class);
  private static final int MAX_QUEUED_UPDATES = 16;

  final ObjectNode request;
  final CompletableFuture<Watch> started = new CompletableFuture<>();

  // Belong to WatchTable.
  long requestId;
  int retryCount;
  EntityDecoder decoder = new EntityDecoder();
  @Nullable String lastErrorMessage;

  private final Consumer<ViewUpdate> listener;
  private final Consumer<Watch> remover;
  private final Queue<ViewUpdate> queue = new ArrayDeque<>();
  private volatile ViewUpdate.@Nullable Change latest;
  private volatile String objectId;
  private boolean isDraining;
  private boolean isClosed;

  Watch(ObjectNode request, Consumer<ViewUpdate> listener, Consumer<Watch> remover) {
    this.request = request;
    objectId = request.path("object").asText();
    this.listener = listener;
    this.remover = remover;
  }

  /** Returns the latest value and its version, which the listener may not have received yet. */
  public ViewUpdate.Change getLatest() {
    return requireNonNull(latest);
  }

  /** Returns the watched object. For a spatial view, that is the zone with the caller's entity. */
  public String getObjectId() {
    return objectId;
  }

  /** Ends the watch. A listener invocation that has already begun may still be running. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      queue.clear();
    }
    remover.accept(this);
  }

  JsonNode decodeUpdate(byte[] changes) {
    JsonNode update = decoder.decodeUpdate(ByteBuffer.wrap(changes));
    // The next attempt begins in the zone to which the watch has followed its entity.
    objectId = update.path("zoneId").asText(objectId);
    request.put("object", objectId);
    return update;
  }

  void acceptSnapshot(JsonNode value, long version) {
    ViewUpdate.Change previous = latest;
    latest = new ViewUpdate.Change(value, null, version);
    started.complete(this);
    if (previous == null || !previous.value().equals(value)) {
      enqueueUpdate(getLatest());
    }
  }

  void acceptPatch(JsonNode patch, long version) {
    latest =
        new ViewUpdate.Change(JsonPatch.applyPatch(getLatest().value(), patch), patch, version);
    enqueueUpdate(getLatest());
  }

  void reportFailure(LeaseholdException error) {
    if (!started.completeExceptionally(error)) {
      enqueueUpdate(new ViewUpdate.Failure(error));
    }
  }

  private synchronized void enqueueUpdate(ViewUpdate update) {
    if (isClosed) {
      return;
    }
    if (queue.size() >= MAX_QUEUED_UPDATES && update instanceof ViewUpdate.Change change) {
      queue.clear();
      queue.add(new ViewUpdate.Change(change.value(), null, change.version()));
    } else {
      queue.add(update);
    }
    if (!isDraining) {
      isDraining = true;
      Threads.CALLBACKS.execute(this::drainQueue);
    }
  }

  private void drainQueue() {
    for (ViewUpdate next = pollUpdate(); next != null; next = pollUpdate()) {
      try {
        listener.accept(next);
      } catch (Throwable e) {
        // If this thread ended, no other would start, and delivery would stop.
        LOG.error("Listener for a view of {} threw", objectId, e);
      }
    }
  }

  private synchronized @Nullable ViewUpdate pollUpdate() {
    isDraining = !queue.isEmpty();
    return queue.poll();
  }
}
