package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One subscriber's position in one object's events. */
public final class Subscription {
  /** The starting position that means "after the object's latest event". */
  public static final long FROM_NOW = Long.MAX_VALUE;

  private enum Phase {
    STARTING,
    STARTED,
    ENDED
  }

  final String objectId;

  private final Role role;
  private final String subject;
  private final Subscriber subscriber;
  private final List<Runnable> endActions = new ArrayList<>(2);
  private Phase phase = Phase.STARTING;
  private @Nullable IntConsumer replayObserver;

  /**
   * A subscriber's event number minus the shard's. Fields hold the former, parameters the latter.
   */
  private long numberOffset;

  /** The last number reported, or the starting position. */
  private long position;

  /** The highest number that is known to exist and will not be offered again. */
  private long latestNumber;

  /** Creates a subscription for {@link Forwarder#subscribe}, starting after {@code afterNumber}. */
  public Subscription(
      Role role, String subject, String objectId, long afterNumber, Subscriber subscriber) {
    this.role = role;
    this.subject = subject;
    this.objectId = objectId;
    this.position = afterNumber;
    this.subscriber = subscriber;
  }

  /** Runs {@code action} when the subscription is cancelled or fails. */
  public void addEndAction(Runnable action) {
    endActions.add(action);
  }

  /** Reports the size of the retained events that the shard sent for this subscription's start. */
  public void setReplayObserver(IntConsumer observer) {
    replayObserver = observer;
  }

  /** Ends the subscription; the subscriber gets no further callback. */
  public void cancel() {
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      endActions.forEach(Runnable::run);
    }
  }

  /** Reports the events that were skipped, if the subscriber accepts events again. */
  public void resume() {
    if (phase == Phase.STARTED && position < latestNumber && !subscriber.shouldSkipEvents()) {
      reportGap(latestNumber);
    }
  }

  boolean isEnded() {
    return phase == Phase.ENDED;
  }

  void setNumberOffset(long offset) {
    numberOffset = offset;
  }

  boolean isStarting() {
    return phase == Phase.STARTING;
  }

  /** Returns the position in the shard's numbering. */
  long getPosition() {
    return position == FROM_NOW ? FROM_NOW : Math.max(0, position - numberOffset);
  }

  ObjectReply.@Nullable Failure findRefusal(WorldView world) {
    return world.findSubscriptionRefusal(role, subject, objectId);
  }

  void start(long eventCount, int replayBytes) {
    // Also after a cancellation, which would otherwise make a replay free.
    if (replayObserver != null) {
      replayObserver.accept(replayBytes);
      replayObserver = null;
    }
    if (phase == Phase.STARTING) {
      phase = Phase.STARTED;
      long lastNumber = eventCount + numberOffset;
      position = position == FROM_NOW ? lastNumber : position;
      if (position <= lastNumber) {
        subscriber.onStarted(position);
      } else {
        // The position belongs to another history of the object, so the subscriber must reload.
        position = 0;
        subscriber.onStarted(position);
        reportGap(lastNumber);
      }
    }
  }

  void offerEvent(long shardNumber, ObjectEvent event) {
    long number = shardNumber + numberOffset;
    if (phase != Phase.STARTED || number <= position) {
      return;
    }
    latestNumber = Math.max(latestNumber, number);
    if (!subscriber.shouldSkipEvents()) {
      if (position < number - 1) {
        reportGap(number - 1);
      }
      position = number;
      subscriber.onEvent(number, event);
    }
  }

  /** Records that no event up to {@code shardNumber} will be offered any more. */
  void skipTo(long shardNumber) {
    latestNumber = Math.max(latestNumber, shardNumber + numberOffset);
    resume();
  }

  void fail(ObjectReply.Failure failure) {
    if (phase != Phase.ENDED) {
      cancel();
      subscriber.onFailure(failure);
    }
  }

  private void reportGap(long toNumber) {
    long fromNumber = position + 1;
    position = toNumber;
    subscriber.onGap(fromNumber, toNumber);
  }
}
