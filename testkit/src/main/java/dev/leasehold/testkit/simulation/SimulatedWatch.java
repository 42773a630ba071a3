package dev.leasehold.testkit.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.client.EntityDecoder;
import dev.leasehold.client.JsonPatch;
import dev.leasehold.gateway.forwarding.Watch;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One watch through one gateway, with the client's copy of the value. */
final class SimulatedWatch implements Watch.Listener {
  /** {@code patch} is null for a snapshot. */
  record Update(long version, JsonNode value, @Nullable JsonNode patch) {}

  final Watch watch;
  private final Consumer<Update> onUpdate;
  private final Consumer<ObjectReply.Failure> onFailure;
  private final EntityDecoder decoder = new EntityDecoder();
  private JsonNode value = NullNode.instance;

  /** The zone to which a spatial view has followed its entity, or the watched object. */
  String objectId;

  long receivedBytes;

  /** Makes the watch pause at its next update, as for a slow client. */
  boolean isCongested;

  SimulatedWatch(
      String objectId,
      WatchRequest request,
      Consumer<Update> onUpdate,
      Consumer<ObjectReply.Failure> onFailure) {
    watch = new Watch(objectId, request, this);
    this.objectId = objectId;
    this.onUpdate = onUpdate;
    this.onFailure = onFailure;
  }

  @Override
  public boolean shouldPause() {
    return isCongested;
  }

  @Override
  public void onSnapshot(ViewMessage.Snapshot snapshot) {
    value = SimulatedClient.parseJson(snapshot.value());
    onUpdate.accept(new Update(snapshot.version(), value, null));
  }

  @Override
  public void onPatch(ViewMessage.Patch message) {
    JsonNode patch = SimulatedClient.parseJson(message.operations());
    value = JsonPatch.applyPatch(value, patch);
    onUpdate.accept(new Update(message.version(), value, patch));
  }

  @Override
  public void onEntities(ByteWriter changes) {
    receivedBytes += changes.size();
    JsonNode update = decoder.decodeUpdate(ByteBuffer.wrap(changes.toByteArray()));
    JsonNode patch = update.get("patch");
    value = patch == null ? update.path("value") : JsonPatch.applyPatch(value, patch);
    objectId = update.path("zoneId").asText(objectId);
    onUpdate.accept(new Update(update.path("version").asLong(), value, patch));
  }

  @Override
  public void onFailure(ObjectReply.Failure failure) {
    onFailure.accept(failure);
  }
}
