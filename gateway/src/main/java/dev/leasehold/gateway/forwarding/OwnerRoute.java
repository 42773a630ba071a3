package dev.leasehold.gateway.forwarding;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.OwnerAddress;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Message;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The route from one gateway thread to the owner of one object. It learns each owner and its epoch
 * by a watch through the shard's leader, which also gets the object an owner and keeps it active.
 */
final class OwnerRoute implements Watch.Listener {
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000L;

  /** A route without watches ends after this many checks without a signal. */
  private static final int MAX_IDLE_CHECK_COUNT = 10;

  /** A signal waits for an owner until this many checks have passed. */
  private static final int MAX_WAITING_CHECK_COUNT = 3;

  // Signals share a write, because that and its executor's wake-up cost more than several of them.
  private static final long MIN_SIGNAL_INTERVAL_NANOS = 3_000_000;
  private static final long MAX_SIGNAL_INTERVAL_NANOS = 10_000_000;

  private static final long MIN_RETRY_DELAY_NANOS = 20_000_000;

  /** After this many failed links in a row, which take over 2 s, clients are sent elsewhere. */
  private static final int CUT_OFF_FAILURE_COUNT = 7;

  private static final ObjectReply.Failure QUEUE_FULL =
      new ObjectReply.Failure(
          ErrorCode.OVERLOADED, "signals arrive faster than the object's worker reads them");

  private record WaitingSignal(
      Signal signal, Consumer<ObjectReply.Failure> onRefusal, long checkNumber) {}

  final String objectId;
  final ShardWatches watches;
  private final OwnerRoutes routes;
  private final ArrayDeque<WaitingSignal> waitingSignals = new ArrayDeque<>(0);
  private @Nullable Watch ownerWatch;

  /** Null while the route has no owner. */
  private OwnerRoutes.@Nullable OwnerLink link;

  private long signalIntervalNanos;
  private long routeId;
  private long epoch;
  private int linkFailureCount;
  private long checkNumber;
  private long lastUseCheckNumber;
  private boolean isClosed;

  OwnerRoute(String objectId, OwnerRoutes routes) {
    this.objectId = objectId;
    this.routes = routes;
    watches = new ShardWatches(routes.loop, this::findOutage);
    // A failure at once would precede the request for which the route is created.
    routes.loop.execute(this::findOwner);
    routes.loop.schedule(CHECK_INTERVAL_NANOS, this::checkTimeouts);
  }

  void sendSignal(Signal signal, Consumer<ObjectReply.Failure> onRefusal) {
    lastUseCheckNumber = checkNumber;
    if (!OwnerRoutes.fitsQueue(
        signal, link == null ? routes.waitingBytes : link.direct.getUnsentBytes())) {
      routes.dropSignal(onRefusal, QUEUE_FULL);
    } else if (link == null) {
      waitingSignals.addLast(new WaitingSignal(signal, onRefusal, checkNumber));
      routes.waitingBytes += signal.estimateHeapBytes();
    } else {
      link.direct.send(new DirectMessage.Send(routeId, signal), signalIntervalNanos);
    }
  }

  /** Asks the leader again, which may name the same owner. */
  void loseOwner(boolean isLinkFailure) {
    leaveOwner();
    if (isLinkFailure) {
      routes.loop.schedule(
          MIN_RETRY_DELAY_NANOS << Math.min(linkFailureCount++, CUT_OFF_FAILURE_COUNT - 1),
          this::findOwner);
    } else {
      routes.loop.schedule(MIN_RETRY_DELAY_NANOS, this::findOwner);
    }
  }

  @Override
  public boolean shouldPause() {
    return false;
  }

  @Override
  public void onSnapshot(ViewMessage.Snapshot snapshot) {
    OwnerAddress owner = OwnerAddress.CODEC.decode(snapshot.value());
    if (owner.epoch() < epoch || (owner.epoch() == epoch && link != null)) {
      return;
    }
    leaveOwner();
    if (owner.epoch() > epoch) {
      linkFailureCount = 0;
    }
    epoch = owner.epoch();
    long id = routes.createRouteId();
    OwnerRoutes.OwnerLink opened = routes.getLink(owner.address());
    routeId = id;
    signalIntervalNanos = computeSignalIntervalNanos();
    link = opened;
    opened.routesById.put(id, this);
    opened.direct.send(new DirectMessage.OpenRoute(id, objectId, epoch));
    // The signals go first, so that the snapshots can include them.
    while (!waitingSignals.isEmpty()) {
      opened.direct.send(new DirectMessage.Send(id, removeWaitingSignal().signal()));
    }
    watches.openLink(message -> opened.direct.send(toDirectMessage(id, message)));
  }

  @Override
  public void onPatch(ViewMessage.Patch patch) {
    throw new IllegalStateException("The owner of " + objectId + " sent a patch of its address");
  }

  @Override
  public void onFailure(ObjectReply.Failure failure) {
    close();
    ViewMessage end = new ViewMessage.End(failure);
    watches.listWatches().forEach(watch -> watch.acceptMessage(end));
    while (!waitingSignals.isEmpty()) {
      WaitingSignal waiting = removeWaitingSignal();
      routes.dropSignal(
          waiting.onRefusal(),
          waiting.signal().isFromPlayer()
              ? (ObjectReply.Failure)
                  PlayerReplies.redactReply(failure, "of the signal " + waiting.signal().name())
              : failure);
    }
  }

  private static DirectMessage toDirectMessage(long routeId, Message message) {
    return message instanceof GatewayMessage.Watch watch
        ? new DirectMessage.Watch(
            routeId, watch.watchId(), WatchRequest.CODEC.decode(watch.request()))
        : new DirectMessage.Unwatch(routeId, ((GatewayMessage.Unwatch) message).watchId());
  }

  /** A tenth of a frame adds little to the wait for that frame. */
  private long computeSignalIntervalNanos() {
    long frameNanos = 1_000_000L * routes.forwarder.getWorld().getFrameIntervalMillis(objectId);
    return Math.clamp(frameNanos / 10, MIN_SIGNAL_INTERVAL_NANOS, MAX_SIGNAL_INTERVAL_NANOS);
  }

  private void findOwner() {
    if (!isClosed && link == null) {
      cancelOwnerWatch();
      ownerWatch = new Watch(objectId, WatchRequest.OWNER, this);
      routes.forwarder.startWatch(ownerWatch);
    }
  }

  private void cancelOwnerWatch() {
    if (ownerWatch != null) {
      ownerWatch.cancel();
    }
  }

  private void leaveOwner() {
    if (link != null) {
      link.routesById.remove(routeId);
      link.direct.send(new DirectMessage.CloseRoute(routeId));
      link = null;
      watches.closeLink();
    }
  }

  private boolean isCutOff() {
    if (link != null && link.direct.isOpen()) {
      linkFailureCount = 0;
    }
    return linkFailureCount >= CUT_OFF_FAILURE_COUNT;
  }

  private ObjectReply.@Nullable Failure findOutage() {
    return isCutOff()
        ? ApiException.createGatewayUnavailable(
                "this gateway cannot reach the worker of " + objectId)
            .getFailure()
        : null;
  }

  private WaitingSignal removeWaitingSignal() {
    WaitingSignal waiting = waitingSignals.removeFirst();
    routes.waitingBytes -= waiting.signal().estimateHeapBytes();
    return waiting;
  }

  private void checkTimeouts() {
    if (isClosed) {
      return;
    }
    checkNumber++;
    signalIntervalNanos = computeSignalIntervalNanos();
    while (!waitingSignals.isEmpty()
        && (isCutOff()
            || checkNumber - waitingSignals.getFirst().checkNumber() >= MAX_WAITING_CHECK_COUNT)) {
      routes.dropSignal(
          removeWaitingSignal().onRefusal(),
          Objects.requireNonNullElse(
              findOutage(),
              new ObjectReply.Failure(ErrorCode.UNAVAILABLE, objectId + " has no worker")));
    }
    if (watches.isEmpty() && checkNumber - lastUseCheckNumber > MAX_IDLE_CHECK_COUNT) {
      close();
    } else {
      routes.loop.schedule(CHECK_INTERVAL_NANOS, this::checkTimeouts);
    }
  }

  private void close() {
    isClosed = true;
    routes.removeRoute(this);
    cancelOwnerWatch();
    leaveOwner();
  }
}
