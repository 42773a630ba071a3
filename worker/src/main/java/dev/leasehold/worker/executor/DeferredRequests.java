package dev.leasehold.worker.executor;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ShardResponse.QueuedRequest;
import java.util.ArrayList;
import java.util.List;

/** Reads the calls and sends that an object's log keeps until a creation is decided. */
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
    return requests;
  }
}
