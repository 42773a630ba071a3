package dev.leasehold.store.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.control.StoreProber;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers each worker's {@link StoreProber}, and counts the workers that reach this node.
 * Thread-safe.
 */
final class WorkerProbes {
  private static final long TIMEOUT_NANOS = 7 * StoreProber.INTERVAL_NANOS / 2;
  private static final byte[] RESPONSE = {0};

  private final Map<String, Long> lastProbeNanos = new ConcurrentHashMap<>();

  int countWorkers() {
    long nowNanos = System.nanoTime();
    lastProbeNanos.values().removeIf(probeNanos -> nowNanos - probeNanos > TIMEOUT_NANOS);
    return lastProbeNanos.size();
  }

  Connection.Listener createListener() {
    return new Connection.Listener() {
      private @Nullable Connection connection;

      @Override
      public void onOpened(Connection connection) {
        this.connection = connection;
      }

      @Override
      public void onFrame(byte[] frame) {
        lastProbeNanos.put(new String(frame, UTF_8), System.nanoTime());
        requireNonNull(connection).send(RESPONSE);
      }

      // The worker counts until its probe expires, which gives it time to reconnect.
      @Override
      public void onClosed() {}
    };
  }
}
