package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.control.StoreProber;
import dev.leasehold.transport.control.StoreProber.Probe;
import java.util.List;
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

  private record ReceivedProbe(Probe probe, long receiveNanos) {}

  private final Map<String, ReceivedProbe> lastProbes = new ConcurrentHashMap<>();

  /** Returns the latest probe of each worker that reaches this node. */
  List<Probe> listRecentProbes() {
    long nowNanos = System.nanoTime();
    lastProbes.values().removeIf(received -> nowNanos - received.receiveNanos() > TIMEOUT_NANOS);
    return lastProbes.values().stream().map(ReceivedProbe::probe).toList();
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
        try {
          Probe probe = Probe.CODEC.decode(frame);
          lastProbes.put(probe.workerName(), new ReceivedProbe(probe, System.nanoTime()));
          requireNonNull(connection).send(RESPONSE);
        } catch (DecodingException _) {
          requireNonNull(connection).close();
        }
      }

      // The worker counts until its probe expires, which gives it time to reconnect.
      @Override
      public void onClosed() {}
    };
  }
}
