package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the gateways' watches to each owner of their object, and the owner's updates to the
 * gateways once the versions that they show are committed.
 *
 * <p>No watch gets a patch without its predecessor. An update is dropped only with its lease, with
 * the owner's link or with the watch, and an owner begins each delivered watch with a snapshot.
 */
final class ViewRelay {
  private static final int WATCH_OVERHEAD_BYTES = 256;

  /** The watches may take this fraction of the shard's share of the heap. */
  private static final int HEAP_DIVISOR = 16;

  private static final long MIN_LIMIT_BYTES = 8 << 20;

  /** The watches of one link. */
  private record Gateway(int number, ClientLink link, Long2ObjectMap<Watch> watches) {}

  private static final class Watch {
    final long id;
    final Gateway gateway;
    final GatewayMessage.Watch request;

    /** Null until a quorum has confirmed the leader. */
    @Nullable WatchedObject object;

    Watch(long id, Gateway gateway, GatewayMessage.Watch request) {
      this.id = id;
      this.gateway = gateway;
      this.request = request;
    }

    int getByteCount() {
      return WATCH_OVERHEAD_BYTES + request.request().length;
    }
  }

  private record HeldUpdate(ReadSet.Version version, UnloggedOutput.ViewUpdate update) {}

  private final ShardState state;
  private final Proposer proposer;
  private final ObjectQueues queues;
  private final Placement placement;
  private final Redirects redirects;
  private final Predicate<StoredObject> mayExist;
  private final Map<ClientLink, Gateway> gateways = new HashMap<>();
  private final Map<String, WatchedObject> objects = new HashMap<>();

  /** The limit for each of {@link #watchBytes} and {@link #heldBytes}. */
  private final long maxBytes;

  private long watchBytes;
  private long heldBytes;
  private long lastWatchId;
  private int lastGatewayNumber;

  ViewRelay(
      ShardState state,
      Proposer proposer,
      ObjectQueues queues,
      Placement placement,
      Predicate<StoredObject> mayExist,
      Redirects redirects,
      long heapBytes) {
    this.redirects = redirects;
    this.state = state;
    this.proposer = proposer;
    this.queues = queues;
    this.placement = placement;
    this.mayExist = mayExist;
    maxBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / HEAP_DIVISOR);
  }

  /** Reads the object's header on any thread, and returns the task that adds the watch. */
  Runnable prepareWatch(ClientLink link, GatewayMessage.Watch request) {
    ObjectKeys keys = state.objects.prepareLoads(ObjectKeys.of(List.of(request.objectId())));
    return () -> addWatch(link, request, keys);
  }

  private void addWatch(ClientLink link, GatewayMessage.Watch request, ObjectKeys keys) {
    if (link.isClosed()) {
      return;
    }
    removeWatch(link, request.watchId());
    Gateway gateway =
        gateways.computeIfAbsent(
            link, _ -> new Gateway(++lastGatewayNumber, link, new Long2ObjectOpenHashMap<>()));
    Watch watch = new Watch(++lastWatchId, gateway, request);
    gateway.watches().put(request.watchId(), watch);
    watchBytes += watch.getByteCount();
    if (watchBytes > maxBytes) {
      endWatch(watch, ErrorCode.OVERLOADED, "the shard has no memory for another watch");
    } else {
      // A deposed leader could begin with an older version than the client has already seen.
      proposer.confirmLeadership(() -> startWatch(watch, keys));
    }
  }

  private void startWatch(Watch watch, ObjectKeys keys) {
    if (!watch.equals(watch.gateway.watches().get(watch.request.watchId()))) {
      return;
    }
    ClientLink link = watch.gateway.link();
    if (!redirects.checkOwnership(
        link,
        watch.request.objectId(),
        () -> startWatch(watch, keys),
        () -> removeWatch(link, watch.request.watchId()))) {
      return;
    }
    StoredObject stored = state.objects.load(keys, 0);
    if (stored.getOwner() == null && !mayExist.test(stored)) {
      endWatch(
          watch,
          ErrorCode.NOT_FOUND,
          stored.id
              + (stored.hasAnyFlag(ObjectFlags.DESTROYED) ? " was destroyed" : " does not exist"));
      state.objects.evictIfUnused(stored);
      return;
    }
    WatchedObject object = objects.computeIfAbsent(stored.id, WatchedObject::new);
    watch.object = object;
    object.watches.put(watch.id, watch);
    if (object.isQueued()) {
      object.deliverWatch(watch);
    } else {
      queues.addUnloggedInput(stored.getHandle(), object);
      placement.requestOwner(stored.getHandle());
    }
  }

  void removeWatch(ClientLink link, long gatewayWatchId) {
    Gateway gateway = gateways.get(link);
    Watch watch = gateway == null ? null : gateway.watches().remove(gatewayWatchId);
    if (watch == null) {
      return;
    }
    watchBytes -= watch.getByteCount();
    WatchedObject object = watch.object;
    if (object != null) {
      object.watches.remove(watch.id);
      object.sendToOwner(epoch -> new Delivery.Unwatch(object.objectId, epoch, watch.id), 0);
      if (object.watches.isEmpty()) {
        objects.remove(object.objectId);
        queues.removeUnloggedInput(object);
      }
    }
  }

  /** Ends the watches of objects that have left the shard, and redirects their gateways. */
  void redirectForeignWatches(ShardRouting routing) {
    for (Watch watch :
        objects.values().stream()
            .filter(object -> !routing.isLocal(object.objectId))
            .flatMap(object -> object.watches.values().stream())
            .toList()) {
      removeWatch(watch.gateway.link(), watch.request.watchId());
      redirects.redirectLink(watch.gateway.link());
    }
  }

  void closeLink(ClientLink link) {
    Gateway gateway = gateways.get(link);
    if (gateway != null) {
      for (long gatewayWatchId : gateway.watches().keySet().toLongArray()) {
        removeWatch(link, gatewayWatchId);
      }
      gateways.remove(link);
    }
  }

  private void endWatch(Watch watch, ErrorCode code, String message) {
    long gatewayWatchId = watch.request.watchId();
    removeWatch(watch.gateway.link(), gatewayWatchId);
    watch
        .gateway
        .link()
        .send(
            new GatewayMessage.ViewUpdate(
                List.of(gatewayWatchId),
                ViewMessage.CODEC.encode(
                    new ViewMessage.End(new ObjectReply.Failure(code, message)))));
  }

  void acceptUpdate(WorkerSession session, UnloggedOutput.ViewUpdate update) {
    WatchedObject object = objects.get(update.objectId());
    if (object == null || !queues.isDeliveredTo(object, session, update.epoch())) {
      return;
    }
    if (heldBytes > maxBytes) {
      object.listReceivers(update).forEach(this::endCongestedWatch);
      return;
    }
    heldBytes += update.message().length;
    object.heldUpdates.addLast(
        new HeldUpdate(
            new ReadSet.Version(state.objects, object.handle, update.epoch(), update.version()),
            update));
    if (object.heldUpdates.size() == 1) {
      releaseUpdates(object);
    }
  }

  private void releaseUpdates(WatchedObject object) {
    while (!object.heldUpdates.isEmpty()) {
      ReadSet.Status status =
          object.isQueued()
              ? object.heldUpdates.getFirst().version().getStatus()
              : ReadSet.Status.LOST;
      if (status == ReadSet.Status.PENDING) {
        proposer.awaitProposals(() -> releaseUpdates(object));
        return;
      }
      UnloggedOutput.ViewUpdate update = object.heldUpdates.removeFirst().update();
      heldBytes -= update.message().length;
      if (status == ReadSet.Status.COMMITTED) {
        sendUpdate(object.listReceivers(update), update.message());
      }
    }
  }

  private void sendUpdate(List<Watch> receivers, byte[] message) {
    Map<ClientLink, List<Watch>> receiversByLink = new LinkedHashMap<>();
    for (Watch watch : receivers) {
      receiversByLink.computeIfAbsent(watch.gateway.link(), _ -> new ArrayList<>()).add(watch);
    }
    receiversByLink.forEach(
        (link, watches) -> {
          if (link.isCongested() || !link.canLoadBytes(message.length)) {
            watches.forEach(this::endCongestedWatch);
          } else {
            link.send(
                new GatewayMessage.ViewUpdate(
                    watches.stream().map(watch -> watch.request.watchId()).toList(), message));
          }
        });
  }

  private void endCongestedWatch(Watch watch) {
    endWatch(watch, ErrorCode.OVERLOADED, "the shard has no memory for the updates of this watch");
  }

  /**
   * Stands for all watches of an object in its queue. Like any input, it gets the object an owner,
   * and is delivered again after each grant and reconnect.
   */
  private final class WatchedObject extends UnloggedInput {
    final String objectId;
    final Long2ObjectMap<Watch> watches = new Long2ObjectLinkedOpenHashMap<>(2);
    final ArrayDeque<HeldUpdate> heldUpdates = new ArrayDeque<>(1);

    WatchedObject(String objectId) {
      super(0);
      this.objectId = objectId;
    }

    List<Watch> listReceivers(UnloggedOutput.ViewUpdate update) {
      return update.watchIds().stream()
          .map(id -> watches.get(id.longValue()))
          .filter(Objects::nonNull)
          .toList();
    }

    void deliverWatch(Watch watch) {
      byte[] request = watch.request.request();
      sendToOwner(
          epoch -> new Delivery.Watch(objectId, epoch, watch.id, watch.gateway.number(), request),
          request.length);
    }

    /** Does nothing before {@link #beginDelivery}, which sends the watches of that time. */
    void sendToOwner(DeliverySource source, int byteCount) {
      WorkerSession session = queues.findSession(this);
      if (session != null) {
        session.link.sendDelivery(source, queues.table.getEpoch(handle), byteCount);
      }
    }

    @Override
    DeliverySource beginDelivery() {
      // One delivery for all watches could exceed the size of a frame.
      watches.values().forEach(this::deliverWatch);
      return _ -> null;
    }

    @Override
    long prefetchContent() {
      return 0;
    }

    @Override
    int getByteCount() {
      return MessageTable.MESSAGE_OVERHEAD_BYTES;
    }
  }
}
