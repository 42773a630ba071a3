package dev.leasehold.store.replication;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.leasehold.store.peer.PeerTransport;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queries peers until their reports open one {@link RecoveryGate}. Runs on the transport's loop.
 */
final class ReplicaRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final long WAIT_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Of five replicas, two may have old disks. The last report can reveal that, so it is awaited.
   */
  private static final long LAST_REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int groupId;
  private final PeerTransport transport;
  private final RecoveryGate gate;
  private final Consumer<RecoveryGate> resultConsumer;
  private long waitLogNanos = System.nanoTime();
  private long lastClosedNanos = System.nanoTime();
  private boolean isComplete;

  /** {@code resultConsumer} gets the gate once, when it has opened. */
  ReplicaRecovery(
      int groupId,
      PeerTransport transport,
      RecoveryGate gate,
      Consumer<RecoveryGate> resultConsumer) {
    this.groupId = groupId;
    this.transport = transport;
    this.gate = gate;
    this.resultConsumer = resultConsumer;
  }

  static boolean isQuery(Message request) {
    return request instanceof Empty;
  }

  boolean isComplete() {
    return isComplete;
  }

  void queryPeers(Collection<String> peerNames) {
    if (System.nanoTime() - waitLogNanos > WAIT_LOG_INTERVAL_NANOS) {
      waitLogNanos = System.nanoTime();
      String reason = gate.describeWait(peerNames);
      if (reason != null && !isComplete) {
        LOGGER.warn("Group {} cannot recover: {}", groupId, reason);
      }
    }
    checkGate(peerNames);
    for (String peerName : peerNames) {
      transport.sendRequest(
          peerName,
          groupId,
          Empty.getDefaultInstance(),
          response -> {
            if (response instanceof BytesValue report) {
              gate.addResponse(RecoveryResponse.decode(report));
              checkGate(peerNames);
            }
          });
    }
  }

  private void checkGate(Collection<String> peerNames) {
    if (isComplete) {
      return;
    }
    if (!gate.isOpen(peerNames)) {
      lastClosedNanos = System.nanoTime();
    } else if (gate.haveAllVotersReported()
        || System.nanoTime() - lastClosedNanos > LAST_REPORT_TIMEOUT_NANOS) {
      isComplete = true;
      resultConsumer.accept(gate);
    }
  }
}
