package dev.leasehold.worker.executor;

import static dev.leasehold.script.Prefetch.loadHeader;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.script.Prefetch;
import dev.leasehold.script.ScriptInstance;
import java.util.Arrays;

/** Loads what the next turns of several activations read, by the rules of {@link Prefetch}. */
final class ActivationPrefetcher {
  private ActivationPrefetcher() {}

  /** Includes the local peers that they called last, which are likely to join their turn groups. */
  static long prefetchActivations(Activation[] group) {
    long sum = prefetchGroup(group);
    Activation[] peers = new Activation[group.length];
    int peerCount = 0;
    for (Activation activation : group) {
      Activation peer =
          activation.isPeerLocal
              ? activation.registration.getActivations().guessActivation(activation.peerHash)
              : null;
      if (peer != null) {
        peers[peerCount++] = peer;
      }
    }
    return peerCount == 0 ? sum : sum + prefetchGroup(Arrays.copyOf(peers, peerCount));
  }

  private static long prefetchGroup(Activation[] group) {
    long sum = 0;
    for (Activation activation : group) {
      sum +=
          activation.getWakeUptimeMillis()
              + activation.getRecordVersion()
              + activation.sentBatchNumber
              + activation.cost.getTurnCount();
    }
    for (Activation activation : group) {
      sum += (long) activation.objectId.length() + loadHeader(activation.mailbox);
    }
    return sum + prefetchLogs(group);
  }

  private static long prefetchLogs(Activation[] group) {
    ObjectLog[] logs = new ObjectLog[group.length];
    int count = 0;
    long sum = 0;
    for (Activation activation : group) {
      if (activation.isLoaded()) {
        logs[count++] = activation.getLog();
      }
    }
    for (int index = 0; index < count; index++) {
      ObjectLog log = logs[index];
      sum +=
          log.getLogBytes() + log.getSchedule().getNextTickMillis() + loadHeader(log.getScript());
    }
    for (int index = 0; index < count; index++) {
      ObjectLog log = logs[index];
      sum +=
          log.getExchanges().getLedger().getMoveCount() + (log.getSchedule().hasChanges() ? 1 : 0);
    }
    ScriptInstance[] scripts = new ScriptInstance[count];
    for (int index = 0; index < count; index++) {
      sum += logs[index].getExchanges().getLedger().getSavepoint();
      scripts[index] = logs[index].getScript();
    }
    return sum + ScriptInstance.prefetchInstances(scripts);
  }
}
