package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.transport.EventLoop;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's {@code claim} on a queue. An empty answer is delayed until the queue emits an event,
 * so an idle consumer neither polls quickly nor keeps a handler suspended. The subscription starts
 * before the claim, so it misses no entry that the claim has missed.
 */
public final class LongPoll implements Subscriber {
  /** Also how soon an idle consumer finds an expired claim. */
  private static final long MAX_WAIT_NANOS = 2_000_000_000L;

  private static final byte[] JSON_NULL = "null".getBytes(UTF_8);

  private final EventLoop loop;
  private final Forwarder forwarder;
  private final Call claim;
  private final Consumer<ObjectReply> replyConsumer;
  private final Subscription subscription;
  private @Nullable ObjectReply emptyReply;
  private boolean hasSubmittedClaim;
  private boolean hasSeenEvent;
  private boolean hasReplied;

  public LongPoll(
      EventLoop loop, Forwarder forwarder, Call claim, Consumer<ObjectReply> replyConsumer) {
    this.loop = loop;
    this.forwarder = forwarder;
    this.claim = claim;
    this.replyConsumer = replyConsumer;
    subscription =
        new Subscription(
            Role.SERVICE, claim.key().caller(), claim.objectId(), Subscription.FROM_NOW, this);
  }

  public static boolean isClaim(Role role, String objectId, String method) {
    return role != Role.PLAYER
        && method.equals(RuntimeTypes.CLAIM)
        && objectId.startsWith(RuntimeTypes.PREFIX);
  }

  public void start() {
    forwarder.subscribe(subscription);
  }

  @Override
  public void onStarted(long afterNumber) {
    hasSubmittedClaim = true;
    forwarder.submitCall(claim, this::handleReply);
  }

  @Override
  public boolean shouldSkipEvents() {
    return false;
  }

  @Override
  public void onEvent(long number, ObjectEvent event) {
    endWait();
  }

  @Override
  public void onGap(long fromNumber, long toNumber) {
    endWait();
  }

  @Override
  public void onFailure(ObjectReply.Failure failure) {
    if (hasSubmittedClaim) {
      // Only the claim's own reply tells whether it has run.
      endWait();
    } else {
      sendReply(failure);
    }
  }

  private void handleReply(ObjectReply reply) {
    // A service exists only from its first request on.
    ObjectReply outcome =
        reply instanceof ObjectReply.Failure failure && failure.code() == ErrorCode.NOT_FOUND
            ? new ObjectReply.Success(JSON_NULL, 0)
            : reply;
    if (!hasSeenEvent
        && outcome instanceof ObjectReply.Success success
        && Arrays.equals(success.result(), JSON_NULL)) {
      emptyReply = outcome;
      loop.schedule(MAX_WAIT_NANOS, this::endWait);
    } else {
      sendReply(outcome);
    }
  }

  private void endWait() {
    hasSeenEvent = true;
    if (emptyReply != null) {
      sendReply(emptyReply);
    }
  }

  private void sendReply(ObjectReply reply) {
    if (!hasReplied) {
      hasReplied = true;
      subscription.cancel();
      replyConsumer.accept(reply);
    }
  }
}
