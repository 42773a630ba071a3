package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.spatial.Observer;
import dev.leasehold.gateway.spatial.Space;
import dev.leasehold.gateway.spatial.UpdateQueue;
import dev.leasehold.gateway.spatial.Zone;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.SpatialUpdate;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Serves clients' watches of spatial views from the {@link Space}s of one gateway thread. */
final class SpatialWatches implements WatchSource {
  private record SpaceKey(String typeName, String view) {}

  private final Forwarder forwarder;
  private final UpdateQueue updates;
  private final Map<SpaceKey, Space> spaces = new HashMap<>();
  private final Map<Watch, Observer> observers = new LinkedHashMap<>();

  SpatialWatches(EventLoop loop, Forwarder forwarder) {
    this.forwarder = forwarder;
    updates = new UpdateQueue(loop);
  }

  List<Watch> listWatches() {
    return List.copyOf(observers.keySet());
  }

  @Override
  public void addWatch(Watch watch) {
    String view = watch.request.view();
    Space space =
        spaces.computeIfAbsent(
            new SpaceKey(ObjectIds.getType(watch.objectId), view),
            _ -> new Space(updates, (zoneId, zone) -> watchZone(zoneId, view, zone)));
    Observer observer =
        new Observer(
            space, watch.request.subject(), watch.request.isFromPlayer(), new Receiver(watch));
    observers.put(watch, observer);
    observer.enterZone(watch.objectId);
  }

  @Override
  public void removeWatch(Watch watch) {
    requireNonNull(observers.remove(watch)).close();
  }

  // An observer sends the difference from what its client has, so it needs no pause or snapshot.

  @Override
  public void markStarted(Watch watch) {}

  @Override
  public void requestUpdates(Watch watch) {}

  @Override
  public void stopUpdates(Watch watch) {}

  /** Returns the action that ends the watch. */
  private Runnable watchZone(String zoneId, String view, Zone zone) {
    Watch watch =
        new Watch(
            zoneId,
            WatchRequest.createForEntities(view),
            new Watch.Listener() {
              @Override
              public boolean shouldPause() {
                return false;
              }

              @Override
              public void onSnapshot(ViewMessage.Snapshot snapshot) {
                zone.applyUpdate(
                    SpatialUpdate.CODEC.decode(snapshot.value()), /* isSnapshot= */ true);
              }

              @Override
              public void onPatch(ViewMessage.Patch patch) {
                zone.applyUpdate(
                    SpatialUpdate.CODEC.decode(patch.operations()), /* isSnapshot= */ false);
              }

              @Override
              public void onFailure(ObjectReply.Failure failure) {
                zone.reportFailure(failure);
              }
            });
    forwarder.startWatch(watch);
    return watch::cancel;
  }

  private record Receiver(Watch watch) implements Observer.Receiver {
    @Override
    public boolean acceptsChanges() {
      return watch.listener.acceptsEntities();
    }

    @Override
    public void onChanges(ByteWriter changes) {
      watch.listener.onEntities(changes);
    }

    @Override
    public void onFailure(ObjectReply.Failure failure) {
      watch.acceptMessage(new ViewMessage.End(failure));
    }
  }
}
