package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.DirectLink;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes the messages of an executor's direct links to its activations. */
final class DirectLinkServer {
  /** How long the number of a closed link keeps its thread's earlier links out. */
  private static final long LINK_RETENTION_NANOS = 600_000_000_000L;

  private final ExecutorContext context;
  private final Scheduler scheduler;
  private final ShardRegistrations registrations;
  private final ReleasedStates releasedStates;

  /** By {@link DirectMessage.OpenLink#threadId}. */
  private final Map<String, Gateway> latestLinks = new HashMap<>();

  // Both count down, so that they differ from the numbers that leaders assign.
  private int lastGatewayNumber;
  private long lastWatchId;

  DirectLinkServer(
      ExecutorContext context,
      Scheduler scheduler,
      ShardRegistrations registrations,
      ReleasedStates releasedStates) {
    this.context = context;
    this.scheduler = scheduler;
    this.registrations = registrations;
    this.releasedStates = releasedStates;
  }

  Connection.Listener acceptLink() {
    return new Gateway().link;
  }

  private @Nullable Activation findActivation(String objectId, long epoch) {
    for (ShardRegistration registration : registrations.listCurrent()) {
      Activation activation = registration.getActivations().findActivation(objectId);
      if (activation != null && activation.epoch == epoch && activation.exists()) {
        return activation;
      }
    }
    return null;
  }

  /** One gateway thread, or the built-in gateway of a new owner. */
  private final class Gateway implements DirectLink.Handler {
    private final DirectLink link = new DirectLink(context.getLoop(), this);
    private final int number = --lastGatewayNumber;
    private final Long2ObjectMap<DirectRoute> routes = new Long2ObjectOpenHashMap<>();
    private String threadId = "";
    private long linkNumber;

    @Override
    public void onMessage(DirectMessage message) {
      switch (message) {
        case DirectMessage.Send(long routeId, Signal signal) ->
            acceptSignal(routes.get(routeId), signal);
        case DirectMessage.OpenLink request -> replaceEarlierLink(request);
        case DirectMessage.OpenRoute request -> openRoute(request);
        case DirectMessage.CloseRoute(long routeId) -> closeRoute(routes.remove(routeId));
        case DirectMessage.Watch watch -> addWatch(routes.get(watch.routeId()), watch);
        case DirectMessage.Unwatch(long routeId, long watchId) -> {
          DirectRoute route = routes.get(routeId);
          if (route != null) {
            ObjectWatches.removeWatch(route.activation, route.watchIds.remove(watchId));
          }
        }
        case DirectMessage.FetchState(long requestId, String objectId, long recordVersion) ->
            link.send(
                new DirectMessage.State(
                    requestId, releasedStates.takeState(objectId, recordVersion)));
        case DirectMessage.RouteLost _, DirectMessage.Update _, DirectMessage.State _ ->
            link.close();
      }
    }

    @Override
    public void onClosed() {
      routes.values().forEach(this::closeRoute);
      routes.clear();
      if (equals(latestLinks.get(threadId))) {
        context.getLoop().schedule(LINK_RETENTION_NANOS, () -> latestLinks.remove(threadId, this));
      }
    }

    private void replaceEarlierLink(DirectMessage.OpenLink request) {
      threadId = request.threadId();
      linkNumber = request.linkNumber();
      Gateway other = latestLinks.get(threadId);
      if (other != null && other.linkNumber > linkNumber) {
        link.close();
        return;
      }
      latestLinks.put(threadId, this);
      if (other != null) {
        other.link.close();
      }
    }

    private void openRoute(DirectMessage.OpenRoute request) {
      Activation activation = findActivation(request.objectId(), request.epoch());
      if (activation == null) {
        link.send(new DirectMessage.RouteLost(request.routeId()));
        return;
      }
      DirectRoute route =
          new DirectRoute(
              request.routeId(),
              activation,
              link,
              number,
              () -> scheduler.scheduleVolatileWork(activation));
      routes.put(route.id, route);
      VolatileObject.getOrCreate(activation, context.metrics()).routes.add(route);
    }

    private void closeRoute(@Nullable DirectRoute route) {
      if (route != null) {
        requireNonNull(route.activation.volatileObject).routes.remove(route);
        route
            .watchIds
            .values()
            .forEach(watchId -> ObjectWatches.removeWatch(route.activation, watchId));
      }
    }

    private void acceptSignal(@Nullable DirectRoute route, Signal signal) {
      if (route != null && !route.activation.isDiscarded()) {
        requireNonNull(route.activation.volatileObject)
            .order
            .acceptSignal(signal, context.getLoop(), route.wakeTask);
        scheduler.scheduleVolatileWork(route.activation);
      } else if (route == null || !releasedStates.tryAddSignal(route.activation, signal)) {
        context.metrics().droppedSignals.increment();
      }
    }

    private void addWatch(@Nullable DirectRoute route, DirectMessage.Watch watch) {
      if (route != null && !route.isLost()) {
        route.watchIds.put(watch.watchId(), --lastWatchId);
        ObjectWatches.addDirectWatch(route, lastWatchId, watch, context.getLoop().getNanoTime());
        scheduler.scheduleVolatileWork(route.activation);
      }
    }
  }
}
