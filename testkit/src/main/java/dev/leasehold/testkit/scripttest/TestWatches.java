package dev.leasehold.testkit.scripttest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.client.EntityDecoder;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.api.InvocationRequest;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.gateway.forwarding.Watch;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.testkit.simulation.VirtualClock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The watches of one test's world, and their messages since the previous step. */
final class TestWatches {
  /** Exceeds a commit plus the pause between two updates of a small view. */
  private static final long SETTLE_MILLIS = 20;

  /** Has exactly one of {@code value}, {@code patch} and {@code problem}. */
  record Message(
      long watchId,
      long version,
      @Nullable RawValue value,
      @Nullable RawValue patch,
      WorldSession.@Nullable Problem problem,
      @Nullable String zoneId) {}

  private final Forwarder forwarder;
  private final VirtualClock clock;
  private final Map<Long, Watch> watches = new HashMap<>();
  private List<Message> messages = new ArrayList<>();

  TestWatches(Forwarder forwarder, VirtualClock clock) {
    this.forwarder = forwarder;
    this.clock = clock;
  }

  /** The result completes with the first value, which is among the messages. */
  CompletableFuture<?> startWatch(TestRequest.StartWatch request) {
    InvocationRequest.validateNames(request.view(), null, request.caller());
    Arguments arguments = Arguments.parse(request.argumentsJson().getBytes(UTF_8));
    Collector collector = new Collector(request.watchId());
    Watch watch =
        new Watch(
            request.objectId(),
            new WatchRequest(
                request.view(), arguments.json(), request.caller(), request.isPlayer()),
            collector);
    watches.put(request.watchId(), watch);
    watch.addEndAction(() -> watches.remove(request.watchId()));
    forwarder.startWatch(watch);
    return collector.started;
  }

  void closeWatch(long watchId) {
    Optional.ofNullable(watches.get(watchId)).ifPresent(Watch::cancel);
  }

  /** Delays {@code result} until the open watches have received what its request changed. */
  <T> CompletableFuture<T> awaitUpdates(CompletableFuture<T> result) {
    return watches.isEmpty()
        ? result
        : result
            .handle((_, _) -> clock.completeAfter(SETTLE_MILLIS))
            .thenCompose(delay -> delay.thenCompose(_ -> result));
  }

  List<Message> takeMessages() {
    List<Message> taken = messages;
    messages = new ArrayList<>();
    return taken;
  }

  private final class Collector implements Watch.Listener {
    final CompletableFuture<Boolean> started = new CompletableFuture<>();
    private final long watchId;
    private final EntityDecoder decoder = new EntityDecoder();

    Collector(long watchId) {
      this.watchId = watchId;
    }

    @Override
    public boolean shouldPause() {
      return false;
    }

    @Override
    public void onSnapshot(ViewMessage.Snapshot snapshot) {
      messages.add(
          new Message(watchId, snapshot.version(), toRawValue(snapshot.value()), null, null, null));
      started.complete(true);
    }

    @Override
    public void onPatch(ViewMessage.Patch patch) {
      messages.add(
          new Message(watchId, patch.version(), null, toRawValue(patch.operations()), null, null));
    }

    @Override
    public void onEntities(ByteWriter changes) {
      JsonNode update = decoder.decodeUpdate(ByteBuffer.wrap(changes.toByteArray()));
      RawValue json = new RawValue(update.path(update.has("value") ? "value" : "patch").toString());
      messages.add(
          new Message(
              watchId,
              update.path("version").asLong(),
              update.has("value") ? json : null,
              update.has("value") ? null : json,
              null,
              update.path("zoneId").textValue()));
      started.complete(true);
    }

    @Override
    public void onFailure(ObjectReply.Failure failure) {
      ApiException error = new ApiException(failure);
      if (!started.completeExceptionally(error)) {
        messages.add(new Message(watchId, 0, null, null, WorldSession.toProblem(error), null));
      }
    }

    private static RawValue toRawValue(byte[] json) {
      return new RawValue(new String(json, UTF_8));
    }
  }
}
