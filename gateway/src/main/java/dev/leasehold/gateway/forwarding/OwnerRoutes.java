package dev.leasehold.gateway.forwarding;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.transport.DirectClient;
import dev.leasehold.transport.DirectLink;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One gateway thread's direct links to executors, and its routes over them. Signals and the watches
 * of objects with volatile state take this path, so that no store node handles them.
 */
public final class OwnerRoutes implements DirectClient {
  // Above these sizes of a queue, signals are dropped. Players have their own rate limits, so the
  // others' floods must leave them room.
  private static final int MAX_QUEUED_BYTES = 2 << 20;
  private static final int MAX_QUEUED_PLAYER_BYTES = 16 << 20;

  private static final long LINK_IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  final EventLoop loop;
  final Forwarder forwarder;
  private final Network network;
  private final String threadId;
  private final Map<String, OwnerRoute> routes = new LinkedHashMap<>();
  private final Map<String, OwnerLink> links = new HashMap<>();
  private long lastId;
  private long droppedSignalCount;

  /** The size of the signals that wait for their routes. */
  long waitingBytes;

  OwnerRoutes(EventLoop loop, Network network, String threadId, Forwarder forwarder) {
    this.threadId = threadId;
    this.loop = loop;
    this.network = network;
    this.forwarder = forwarder;
  }

  /** Sends {@code signal} at most once. {@code onRefusal} may learn why it cannot run. */
  public void sendSignal(String objectId, Signal signal, Consumer<ObjectReply.Failure> onRefusal) {
    ObjectReply.Failure refusal = forwarder.getWorld().findSignalRefusal(objectId, signal);
    if (refusal == null) {
      getRoute(objectId).sendSignal(signal, onRefusal);
    } else {
      dropSignal(onRefusal, refusal);
    }
  }

  @Override
  public void sendSignals(List<Signal.Addressed> signals) {
    loop.execute(
        () ->
            signals.forEach(
                addressed -> sendSignal(addressed.objectId(), addressed.signal(), _ -> {})));
  }

  @Override
  public CompletableFuture<byte[]> fetchState(String address, String objectId, long recordVersion) {
    CompletableFuture<byte[]> state = new CompletableFuture<>();
    loop.execute(
        () -> {
          OwnerLink link = getLink(address);
          link.fetches.put(++lastId, state);
          link.direct.send(new DirectMessage.FetchState(lastId, objectId, recordVersion));
        });
    return state;
  }

  public long getDroppedSignalCount() {
    return droppedSignalCount;
  }

  void dropSignal(Consumer<ObjectReply.Failure> onRefusal, ObjectReply.Failure cause) {
    droppedSignalCount++;
    onRefusal.accept(cause);
  }

  static boolean fitsQueue(Signal signal, long queuedBytes) {
    return queuedBytes <= (signal.isFromPlayer() ? MAX_QUEUED_PLAYER_BYTES : MAX_QUEUED_BYTES);
  }

  List<Watch> listWatches() {
    return routes.values().stream().flatMap(route -> route.watches.listWatches().stream()).toList();
  }

  OwnerRoute getRoute(String objectId) {
    OwnerRoute route = routes.get(objectId);
    if (route == null) {
      route = new OwnerRoute(objectId, this);
      routes.put(objectId, route);
    }
    return route;
  }

  void removeRoute(OwnerRoute route) {
    routes.remove(route.objectId, route);
  }

  long createRouteId() {
    return ++lastId;
  }

  OwnerLink getLink(String address) {
    OwnerLink link = links.get(address);
    if (link == null) {
      link = new OwnerLink(address);
      links.put(address, link);
      link.direct.send(new DirectMessage.OpenLink(threadId, ++lastId));
      network.connect(address, loop, link.direct);
      link.scheduleIdleCheck();
    }
    return link;
  }

  /** The connection to one executor. */
  final class OwnerLink implements DirectLink.Handler {
    final DirectLink direct = new DirectLink(loop, this);
    final Long2ObjectMap<OwnerRoute> routesById = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Long, CompletableFuture<byte[]>> fetches = new LinkedHashMap<>();
    private final String address;

    private OwnerLink(String address) {
      this.address = address;
    }

    @Override
    public void onMessage(DirectMessage message) {
      switch (message) {
        case DirectMessage.Update update when routesById.containsKey(update.routeId()) ->
            routesById
                .get(update.routeId())
                .watches
                .handleUpdate(new GatewayMessage.ViewUpdate(update.watchIds(), update.message()));
        case DirectMessage.RouteLost(long routeId) when routesById.containsKey(routeId) ->
            routesById.get(routeId).loseOwner(/* isLinkFailure= */ false);
        case DirectMessage.State(long requestId, byte[] state) ->
            requireNonNull(fetches.remove(requestId)).complete(state);
        // It belongs to a route that has ended, such as one of a lower epoch.
        default -> {}
      }
    }

    @Override
    public void onClosed() {
      links.remove(address, this);
      List.copyOf(routesById.values()).forEach(route -> route.loseOwner(/* isLinkFailure= */ true));
      fetches.values().forEach(state -> state.complete(new byte[0]));
    }

    private void scheduleIdleCheck() {
      loop.schedule(
          LINK_IDLE_TIMEOUT_NANOS,
          () -> {
            if (routesById.isEmpty() && fetches.isEmpty()) {
              links.remove(address, this);
              direct.close();
            } else if (equals(links.get(address))) {
              scheduleIdleCheck();
            }
          });
    }
  }
}
