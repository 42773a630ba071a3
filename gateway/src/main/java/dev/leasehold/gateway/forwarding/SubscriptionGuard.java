package dev.leasehold.gateway.forwarding;

import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.object.SubscriptionVerdict;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Asks an object whether a player may subscribe, and holds back the subscription's output
 * meanwhile.
 *
 * <p>A check begins after the shard has reported an event count, so it sees the state of at least
 * that event, and any later revocation arrives as an event. Events that the shard no longer has may
 * have included a revocation, so they require another check. So does an event whose {@link
 * ObjectEvent#guardRelease} has not allowed the player yet: an object can change its release before
 * this gateway learns of a deployment, or long afterwards.
 */
final class SubscriptionGuard {
  private static final int MAX_HELD_BYTES = 4 << 20;
  private static final int ACTION_OVERHEAD_BYTES = 64;
  private static final int MIN_RETRY_DELAY_MILLIS = 500;

  private final EventLoop loop;
  private final Forwarder forwarder;
  private final Subscription subscription;
  private final String subject;
  private final List<Runnable> heldActions = new ArrayList<>(0);
  private int heldBytes;
  private boolean isChecking;

  /** Whether events were missed after the running check began. */
  private boolean isCheckOutdated;

  /** See {@link Subscription#limitReplay}. */
  private boolean isUninterrupted;

  /** The highest release that has allowed the player. */
  private int checkedRelease;

  /** The highest {@link ObjectEvent#guardRelease} so far. */
  private int requiredRelease;

  /** The release that the gateway's settings select for the object. */
  private int selectedRelease;

  SubscriptionGuard(
      EventLoop loop, Forwarder forwarder, Subscription subscription, String subject) {
    this.loop = loop;
    this.forwarder = forwarder;
    this.subscription = subscription;
    this.subject = subject;
    selectedRelease = forwarder.getWorld().selectRelease(subscription.objectId);
  }

  boolean isChecking() {
    return isChecking;
  }

  /** Begins a check, unless the gateway's own rules are known to be those of the object. */
  void requireCheck() {
    WorldView world = forwarder.getWorld();
    if (isChecking) {
      isCheckOutdated = true;
    } else if (requiredRelease > selectedRelease
        || world.hasSubscriptionHook(subscription.objectId)
        || world.mayAwaitMigration(subscription.objectId)) {
      beginCheck();
    }
    isUninterrupted = subscription.isStarting() && !isChecking;
  }

  /** Begins a check unless {@code release} or a later one has allowed the player. */
  void requireRelease(int release) {
    requiredRelease = Math.max(requiredRelease, release);
    if (requiredRelease > checkedRelease && !isChecking) {
      beginCheck();
    }
  }

  /**
   * Ends the subscription without waiting for an event if a new release denies it. A check without
   * a verdict changes nothing, because that release's first event requires another.
   */
  void followRelease() {
    WorldView world = forwarder.getWorld();
    int previousRelease = selectedRelease;
    selectedRelease = world.selectRelease(subscription.objectId);
    if (selectedRelease > Math.max(previousRelease, checkedRelease)
        && world.hasSubscriptionHook(subscription.objectId)) {
      forwarder.submitCall(
          createCall(),
          reply -> {
            if (reply instanceof ObjectReply.Success success) {
              applyVerdict(success);
            } else if (reply instanceof ObjectReply.Failure failure
                && failure.code() == ErrorCode.REFUSED) {
              subscription.fail(failure);
            }
          });
    }
  }

  /** Runs {@code action}, which retains {@code byteCount} bytes, once the check has passed. */
  void holdAction(int byteCount, Runnable action) {
    heldBytes += byteCount + ACTION_OVERHEAD_BYTES;
    heldActions.add(action);
    if (heldBytes > MAX_HELD_BYTES) {
      heldActions.clear();
      subscription.fail(
          new ObjectReply.Failure(
              ErrorCode.OVERLOADED, "too many events arrived while canSubscribe was running"));
    }
  }

  private Call createCall() {
    return new Call(
        subscription.objectId,
        new CallKey(subject, TypeManifest.CAN_SUBSCRIBE),
        0,
        new ObjectRequest.InvokeForGateway(
            TypeManifest.CAN_SUBSCRIBE, true, JsonOutput.quoteString(subject), subject),
        Call.DEFAULT_TIMEOUT_MILLIS,
        _ -> CallPlan.allow(GatewayMessage.CallMode.READ),
        /* isFromPlayer= */ true);
  }

  private void beginCheck() {
    if (!subscription.isEnded()) {
      isChecking = true;
      isCheckOutdated = false;
      int coveredRelease = requiredRelease;
      forwarder.submitCall(createCall(), reply -> completeCheck(reply, coveredRelease));
    }
  }

  private void completeCheck(ObjectReply reply, int coveredRelease) {
    switch (reply) {
      case ObjectReply.Success success -> applyVerdict(success);
      case ObjectReply.Failure failure when isUnguardedAbsence(failure, coveredRelease) -> {}
      case ObjectReply.Failure failure
          when !subscription.isStarting() && Call.isRetryable(failure) -> {
        // A deployment makes all subscriptions check at once, so their retries are spread.
        int jitterMillis =
            Math.floorMod(Objects.hash(subject, subscription.objectId), MIN_RETRY_DELAY_MILLIS);
        loop.schedule((MIN_RETRY_DELAY_MILLIS + jitterMillis) * 1_000_000L, this::beginCheck);
        return;
      }
      case ObjectReply.Failure failure -> subscription.fail(failure);
    }
    if (subscription.isEnded()) {
      return;
    }
    checkedRelease = Math.max(checkedRelease, coveredRelease);
    if (isCheckOutdated || requiredRelease > checkedRelease) {
      beginCheck();
    } else {
      isChecking = false;
      isUninterrupted = true;
      heldActions.forEach(Runnable::run);
      heldActions.clear();
      heldBytes = 0;
      subscription.resume();
    }
  }

  /** Without {@code canSubscribe}, a player may subscribe to an object that does not exist yet. */
  private boolean isUnguardedAbsence(ObjectReply.Failure failure, int coveredRelease) {
    return failure.code() == ErrorCode.NOT_FOUND
        && coveredRelease == 0
        && !forwarder.getWorld().hasSubscriptionHook(subscription.objectId);
  }

  private void applyVerdict(ObjectReply.Success reply) {
    SubscriptionVerdict verdict = SubscriptionVerdict.CODEC.decode(reply.result());
    if (verdict.isAllowed()) {
      checkedRelease = Math.max(checkedRelease, verdict.release());
      subscription.limitReplay(verdict.admissionNumber(), isUninterrupted);
    } else {
      subscription.fail(
          new ObjectReply.Failure(
              ErrorCode.FORBIDDEN,
              "canSubscribe of " + subscription.objectId + " does not allow " + subject));
    }
  }
}
