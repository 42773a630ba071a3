package dev.leasehold.testkit.scripttest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.forwarding.Subscriber;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Collects the retained events that a new subscription replays. */
final class EventCollector implements Subscriber {
  final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final List<Map<String, Object>> events = new ArrayList<>();
  private long lastMissedNumber;

  List<Map<String, Object>> getEvents() {
    if (lastMissedNumber > 0) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          "the events up to %1$d are no longer retained; pass {after: %1$d}"
              .formatted(lastMissedNumber));
    }
    return events;
  }

  @Override
  public void onStarted(long afterNumber) {
    started.complete(true);
  }

  @Override
  public boolean shouldSkipEvents() {
    return false;
  }

  @Override
  public void onEvent(long number, ObjectEvent event) {
    events.add(
        Map.of(
            "eventId",
            number,
            "name",
            event.name(),
            "data",
            new RawValue(new String(event.data(), UTF_8))));
  }

  @Override
  public void onGap(long fromNumber, long toNumber) {
    lastMissedNumber = toNumber;
  }

  @Override
  public void onFailure(ObjectReply.Failure failure) {
    started.completeExceptionally(new ApiException(failure));
  }
}
