package dev.leasehold.admin.archive;

import dev.leasehold.object.exchange.CutSettlement;
import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An archived object after the exchanges that were decided in its cut, and without the others. The
 * objects of one cut then agree on who has each item and amount.
 */
final class SettledObject {
  final ObjectImage image;
  final ObjectLog log;
  private boolean exists;

  private SettledObject(ObjectImage image) {
    this.image = image;
    log = ObjectLog.load(image.header().objectId(), image.log());
    exists = (image.header().flags() & ObjectFlags.EXISTS) != 0;
  }

  /** Throws unless the object exists in {@code cut}. */
  static SettledObject readObject(CutReader cut, String objectId) throws IOException {
    ObjectImage image = ArchivedObjects.findImage(cut, objectId);
    SettledObject object = image == null ? null : new SettledObject(image);
    if (object != null && object.log.getExchanges().hasOpenWork()) {
      object.settleExchanges(cut, objectId);
    }
    if (object == null || !object.exists) {
      throw ArchivedObjects.createAbsenceError(cut, objectId, image);
    }
    return object;
  }

  AssetLedger getLedger() {
    return log.getExchanges().getLedger();
  }

  /** Returns whether a script had yet to finish its changes of the state. */
  boolean hasUnfinishedScript() {
    return log.getScript().getHandlerCount() > 0 || log.getExchanges().hasPendingHook();
  }

  private void settleExchanges(CutReader cut, String objectId) throws IOException {
    Map<String, ExchangeAgent> agents = new LinkedHashMap<>(Map.of(objectId, log.getExchanges()));
    for (String initiatorId : CutSettlement.listInitiators(log.getExchanges())) {
      ObjectImage initiator = cut.findObject(initiatorId);
      ExchangeAgent agent =
          ObjectLog.load(initiatorId, initiator == null ? List.of() : initiator.log())
              .getExchanges();
      if (agent.hasOpenWork()) {
        agents.putIfAbsent(initiatorId, agent);
      }
    }
    CutSettlement.settleExchanges(
        agents,
        new CutSettlement.Listener() {
          @Override
          public void onItemMoved(String item, String holder, long moveCount) {
            if (item.equals(objectId) && moveCount > getLedger().getMoveCount()) {
              getLedger().setInitialHolder(holder, moveCount);
            }
          }

          @Override
          public void onItemArriving(String item, String holder, long moveCount) {
            // Its holder does not list it yet, so it counts as gained later.
          }

          @Override
          public void onExistenceChanged(String changedId, boolean doesExist) {
            exists = changedId.equals(objectId) ? doesExist : exists;
          }

          @Override
          public void onCallDecided(String calleeId, PreparedCall call) {
            if (calleeId.equals(objectId)) {
              call.applyToCopy(log);
            }
          }

          @Override
          public void onRestorationDecided(ObjectLeg.Restoration leg) {
            if (leg.item().equals(objectId)) {
              log.restoreContent(leg);
            }
          }
        });
  }
}
