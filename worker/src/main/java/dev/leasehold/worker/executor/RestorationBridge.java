package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.exchange.RestorationHost;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.script.ScriptInstance;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs the current object's part in {@code leasehold object restore}. An origin is its call's key.
 */
record RestorationBridge(Turn turn, HandlerRunner handlers) implements RestorationHost {
  /** No script's function has this name in the ledger, because no type begins like it. */
  private static final String METHOD_NAME = "leasehold-restore.restore";

  private static final Codec<CallKey> ORIGIN_CODEC = Codec.of(CallKey.class);

  /** Makes the current object the initiator. It answers {@code call} in a later turn. */
  void startRestoration(CallKey call, Legs legs) {
    turn.getActivation()
        .getLog()
        .getExchanges()
        .startRestoration(handlers.getExchangeHost(), legs, ORIGIN_CODEC.encode(call));
  }

  @Override
  public @Nullable String findStateProblem(ObjectLeg.Restoration leg) {
    Activation activation = turn.getActivation();
    TypeBinding type = activation.getType();
    if (type == null || leg.stateVersion() > type.manifest.stateVersion()) {
      return "The release of %s does not define its archived stateVersion %d"
          .formatted(leg.item(), leg.stateVersion());
    }
    ScriptInstance copy = ScriptInstance.createEmpty(leg.item());
    copy.setStoreConstraints(activation.registration);
    try {
      copy.importStateJson(leg.stateJson().getBytes(UTF_8), leg.stateVersion());
      return null;
    } catch (IllegalArgumentException error) {
      return "The archived state of %s cannot be saved: %s"
          .formatted(leg.item(), error.getMessage());
    }
  }

  @Override
  public void restoreObject(
      ObjectLeg.Restoration leg, Map<String, Long> balanceChanges, byte[] origin) {
    Activation activation = turn.getActivation();
    int previousVersion = activation.getScript().getStateVersion();
    activation.getLog().restoreContent(leg);
    activation.markStateReplaced(previousVersion);
    // A tick would otherwise save the undone volatile state over the restored one.
    if (activation.volatileObject != null) {
      activation.volatileObject.invalidateState();
    }
    if (leg.revival() != null) {
      handlers.getCreator().reviveObject();
    }
    QueueBridge queues = handlers.getQueues();
    if (queues.publishesLedger()) {
      balanceChanges.forEach(
          (currency, difference) ->
              queues.publishBalanceChange(describeOrigin(origin), currency, difference));
    }
  }

  @Override
  public void publishToLedger(byte[] origin, String dataJson) {
    handlers.getQueues().publishToLedger(describeOrigin(origin), dataJson);
  }

  @Override
  public void reportSuccess(byte[] origin, String resultJson) {
    handlers.getReplies().sendResult(decodeReplyAddress(origin), resultJson.getBytes(UTF_8));
  }

  @Override
  public void reportFailure(byte[] origin, Failure failure) {
    handlers.getReplies().sendFailure(decodeReplyAddress(origin), "", null, failure);
  }

  private static ReplyAddress decodeReplyAddress(byte[] origin) {
    return new ReplyAddress.ClientCall(ORIGIN_CODEC.decode(origin));
  }

  private LedgerOrigin describeOrigin(byte[] origin) {
    return new LedgerOrigin(
        METHOD_NAME,
        null,
        ORIGIN_CODEC.decode(origin).callId(),
        turn.getActivation().getBoundReleaseNumber());
  }
}
