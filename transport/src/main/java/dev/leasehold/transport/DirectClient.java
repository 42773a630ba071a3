package dev.leasehold.transport;

import dev.leasehold.protocol.object.Signal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a worker's built-in gateway does on its direct links for an executor. Thread-safe. */
public interface DirectClient {
  /** Sends each signal to its object's owner, in order, or drops it. */
  void sendSignals(List<Signal.Addressed> signals);

  /**
   * Sends a {@link dev.leasehold.protocol.object.DirectMessage.FetchState} to {@code address}. The
   * result is empty if the link fails.
   */
  CompletableFuture<byte[]> fetchState(String address, String objectId, long recordVersion);
}
