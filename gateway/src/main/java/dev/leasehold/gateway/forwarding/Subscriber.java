package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;

/**
 * Receives one object's events, on the forwarder's loop. After {@link #onStarted}, every event
 * number is reported once and in order, as an event, as a hidden event or within a gap.
 */
public interface Subscriber {
  /** The first event reported will be {@code afterNumber + 1}. */
  void onStarted(long afterNumber);

  /**
   * Returns whether the client is too far behind, or its token is no longer valid. Events are then
   * skipped, and reported as a gap by the next event or {@link Subscription#resume}.
   */
  boolean shouldSkipEvents();

  void onEvent(long number, ObjectEvent event);

  /**
   * The next event was not meant for this subscriber. A client that later learns {@link
   * Subscription#getReportedNumber} does not resume before it, where it might get a gap.
   */
  default void onHiddenEvent() {}

  /** The events {@code fromNumber} to {@code toNumber}, inclusive, will not be reported. */
  void onGap(long fromNumber, long toNumber);

  /** The subscription has ended, or could not start. */
  void onFailure(ObjectReply.Failure failure);
}
