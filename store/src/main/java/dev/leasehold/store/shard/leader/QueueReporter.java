package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.QueueReport;
import dev.leasehold.transport.QueueLevel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the gateways while commands wait for this leader or for its executors. Without such a
 * report, a gateway does not take a high latency for overload.
 */
final class QueueReporter {
  private final LeaderTerm term;

  /** The links that have sent calls. */
  private final Set<ClientLink> gateways = new LinkedHashSet<>();

  private final Set<ChainRoot> functions = new LinkedHashSet<>();

  QueueReporter(LeaderTerm term) {
    this.term = term;
    term.scheduleRepeating(QueueReport.INTERVAL_MILLIS, this::sendReport);
  }

  void addGateway(ClientLink link) {
    gateways.add(link);
  }

  void addFunctions(List<ChainRoot> queuedFunctions) {
    functions.addAll(queuedFunctions);
  }

  void sendToGateways(GatewayMessage message) {
    gateways.forEach(link -> link.send(message));
  }

  private void sendReport() {
    gateways.removeIf(ClientLink::isClosed);
    boolean isOverloaded = term.getQueueLevel() == QueueLevel.OVERLOADED;
    if (isOverloaded || !functions.isEmpty()) {
      QueueReport report = new QueueReport(List.copyOf(functions), isOverloaded);
      functions.clear();
      sendToGateways(report);
    }
  }
}
