package dev.leasehold.worker.executor;

import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ShardResponse.QueuedRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the calls and sends that an object's log keeps until a creation or an exchange is decided.
 */
public final class DeferredRequests {
  private DeferredRequests() {}

  public static List<QueuedRequest> listRequests(String objectId, ObjectLog log) {
    List<QueuedRequest> requests = new ArrayList<>();
    log.getExchanges()
        .forEachDeferredMessage(
            (target, payload) -> {
              ByteReader input = new ByteReader(payload);
              ChainRoot.readPrefix(input, objectId);
              String method = ChainRoot.readRequestMethod(input);
              if (method != null) {
                requests.add(new QueuedRequest(objectId, target, method));
              }
            });
    for (byte[] effect : log.getExchanges().listInitEffects()) {
      if (InitEffect.CODEC.decode(effect)
          instanceof InitEffect.Send(List<String> targets, ObjectMessage.Request request)) {
        targets.forEach(
            target -> requests.add(new QueuedRequest(objectId, target, request.method())));
      }
    }
    for (ObjectLeg.Call call : log.getExchanges().listUndecidedCalls()) {
      requests.add(new QueuedRequest(objectId, call.item(), call.method()));
    }
    PreparedCall prepared = log.getExchanges().findPreparedCall();
    if (prepared != null) {
      for (PreparedCall.Effect effect : prepared.effects()) {
        if (effect instanceof PreparedCall.Send send) {
          send.targets()
              .forEach(target -> requests.add(new QueuedRequest(objectId, target, send.method())));
        } else if (effect instanceof PreparedCall.SetTimer(ObjectTimer timer)) {
          requests.add(new QueuedRequest(objectId, objectId, timer.method()));
        }
      }
    }
    return requests;
  }
}
