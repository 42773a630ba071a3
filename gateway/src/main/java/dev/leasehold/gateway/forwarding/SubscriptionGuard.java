package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Holds back the output of a player's subscription while {@code canSubscribe} runs.
 *
 * <p>A check begins after the shard has reported an event count, so it sees the state of at least
 * that event, and any later revocation arrives as an event. Events that the shard no longer has may
 * have included a revocation, so they require another check.
 */
final class SubscriptionGuard {
  private static final int MAX_HELD_BYTES = 4 << 20;
  private static final int ACTION_OVERHEAD_BYTES = 64;
  private static final byte[] JSON_TRUE = "true".getBytes(UTF_8);

  private final Call check;
  private final BiConsumer<Call, Consumer<ObjectReply>> callSubmitter;
  private final Consumer<ObjectReply.Failure> onRefusal;
  private final List<Runnable> heldActions = new ArrayList<>(0);
  private int heldBytes;
  private int pendingCheckCount;

  SubscriptionGuard(
      String objectId,
      String subject,
      BiConsumer<Call, Consumer<ObjectReply>> callSubmitter,
      Consumer<ObjectReply.Failure> onRefusal) {
    this.callSubmitter = callSubmitter;
    this.onRefusal = onRefusal;
    check =
        new Call(
            objectId,
            new CallKey(subject, TypeManifest.CAN_SUBSCRIBE),
            0,
            new ObjectRequest.InvokeForGateway(
                TypeManifest.CAN_SUBSCRIBE, true, JsonOutput.quoteString(subject), subject),
            Call.DEFAULT_TIMEOUT_MILLIS,
            _ -> CallPlan.allow(GatewayMessage.CallMode.READ),
            /* isFromPlayer= */ true);
  }

  boolean isChecking() {
    return pendingCheckCount > 0;
  }

  void beginCheck() {
    pendingCheckCount++;
    callSubmitter.accept(check, this::completeCheck);
  }

  /**
   * Runs {@code action}, which retains {@code byteCount} bytes, once the pending checks have
   * passed.
   */
  void holdAction(int byteCount, Runnable action) {
    heldBytes += byteCount + ACTION_OVERHEAD_BYTES;
    heldActions.add(action);
    if (heldBytes > MAX_HELD_BYTES) {
      heldActions.clear();
      onRefusal.accept(
          new ObjectReply.Failure(
              ErrorCode.OVERLOADED, "too many events arrived while canSubscribe was running"));
    }
  }

  private void completeCheck(ObjectReply reply) {
    if (reply instanceof ObjectReply.Failure failure) {
      onRefusal.accept(failure);
    } else if (!Arrays.equals(((ObjectReply.Success) reply).result(), JSON_TRUE)) {
      onRefusal.accept(
          new ObjectReply.Failure(
              ErrorCode.FORBIDDEN,
              "canSubscribe of " + check.objectId() + " does not allow " + check.key().caller()));
    } else if (--pendingCheckCount == 0) {
      heldActions.forEach(Runnable::run);
      heldActions.clear();
      heldBytes = 0;
    }
  }
}
