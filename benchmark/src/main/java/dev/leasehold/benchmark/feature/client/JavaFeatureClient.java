package dev.leasehold.benchmark.feature.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.Notification;
import dev.leasehold.client.ViewUpdate;
import java.net.URI;
import java.util.List;

/** Uses the Java client library. */
final class JavaFeatureClient implements FeatureClient {
  private final LeaseholdClient client;
  private ObservedValue observed = new ObservedValue();
  private Runnable stopAction = () -> {};

  JavaFeatureClient(URI url, String token) {
    client = LeaseholdClient.builder(List.of(url), () -> token).build();
  }

  @Override
  public JsonNode call(Request request) {
    return client.call(request.object(), request.name(), request.args()).result();
  }

  @Override
  public void watch(String objectId, String view, String pointer, long expected) {
    ObservedValue target = new ObservedValue();
    observed = target;
    stopAction =
        client.watch(
                objectId,
                view,
                null,
                CALLER,
                update -> {
                  if (update instanceof ViewUpdate.Change change) {
                    target.setValue(change.value());
                  }
                })
            ::close;
    target.waitFor(pointer, expected);
  }

  @Override
  public void subscribe(String objectId) {
    ObservedValue target = new ObservedValue();
    observed = target;
    stopAction =
        client.subscribe(
                objectId,
                notification -> {
                  if (notification instanceof Notification.Event event) {
                    target.addEvent(event.data());
                  }
                })
            ::close;
  }

  @Override
  public void changeAndWait(Request request, String pointer, long expected) {
    if (request.isSignal()) {
      client.signal(request.object(), request.name(), request.args(), CALLER);
    } else {
      call(request);
    }
    observed.waitFor(pointer, expected);
  }

  @Override
  public JsonNode getObservedValue() {
    return observed.getValue();
  }

  @Override
  public void stopObserving() {
    stopAction.run();
    stopAction = () -> {};
  }

  @Override
  public void close() {
    client.close();
  }
}
