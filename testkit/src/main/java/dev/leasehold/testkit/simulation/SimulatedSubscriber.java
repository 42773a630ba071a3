package dev.leasehold.testkit.simulation;

import dev.leasehold.gateway.forwarding.Subscriber;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.testkit.history.HistoryEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records one object's events, and resumes through another worker when its subscription ends. */
final class SimulatedSubscriber implements Subscriber {
  private final SimulatedCluster cluster;
  private final List<HistoryEvent> history;
  private final String objectId;
  private @Nullable SimulatedApiNode gateway;
  private long lastNumber;

  SimulatedSubscriber(SimulatedCluster cluster, List<HistoryEvent> history, String objectId) {
    this.cluster = cluster;
    this.history = history;
    this.objectId = objectId;
  }

  void maintainSubscription() {
    if (gateway == null || gateway.process.isKilled()) {
      SimulatedApiNode worker = cluster.pickApiNode();
      gateway = worker;
      worker.process.execute(
          () ->
              worker.forwarder.subscribe(
                  new Subscription(Role.SERVICE, "subscriber", objectId, lastNumber, this)));
    }
    cluster.scheduler.schedule(300 * Scheduler.MILLISECOND, this::maintainSubscription);
  }

  @Override
  public void onStarted(long afterNumber) {}

  @Override
  public boolean shouldSkipEvents() {
    return false;
  }

  @Override
  public void onEvent(long number, ObjectEvent event) {
    lastNumber = number;
    history.add(
        new HistoryEvent.Notification(
            objectId, cluster.getTimeMicros(), number, SimulatedClient.parseJson(event.data())));
  }

  @Override
  public void onGap(long fromNumber, long toNumber) {
    lastNumber = toNumber;
    history.add(new HistoryEvent.EventGap(objectId, cluster.getTimeMicros(), fromNumber, toNumber));
  }

  @Override
  public void onFailure(ObjectReply.Failure failure) {
    gateway = null;
  }
}
