package dev.leasehold.transport.control;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shows every store node that this worker reaches it, so that leadership can leave a node that
 * workers do not reach. The next probe is sent only after the answer, so a link that works in one
 * direction counts as failed.
 */
public final class StoreProber implements AutoCloseable {
  /** The transport service that carries probes. */
  public static final int SERVICE_ID = 3;

  public static final long INTERVAL_NANOS = 200_000_000L;

  private static final int MAX_UNANSWERED_INTERVALS = 3;

  /** A worker that does not reach the control group's leader cannot fetch a new release. */
  public record Probe(String workerName, boolean reachesControlLeader) {
    public static final Codec<Probe> CODEC = Codec.of(Probe.class);
  }

  private final String workerName;
  private final NettyEventLoop loop;
  private final NettyNetwork network;
  private final ClusterRouter router;
  private final Map<String, ProbeConnection> connections = new HashMap<>();
  private volatile boolean isClosed;

  /** Probes the store nodes that {@code router} knows, on its loop. */
  public StoreProber(String workerName, ClusterRouter router, NettyNetwork network) {
    this.workerName = workerName;
    this.loop = (NettyEventLoop) router.getLoop();
    this.network = network;
    this.router = router;
  }

  public void start() {
    loop.execute(this::sendProbes);
  }

  private void sendProbes() {
    LinkMessage.Welcome cluster = router.getCluster();
    if (!isClosed && cluster != null) {
      cluster
          .storeAddresses()
          .forEach(address -> connections.computeIfAbsent(address, this::connectStore));
    }
    byte[] probe = Probe.CODEC.encode(new Probe(workerName, reachesControlLeader()));
    connections.values().forEach(connection -> connection.sendProbe(probe));
    if (!isClosed || !connections.isEmpty()) {
      loop.schedule(INTERVAL_NANOS, this::sendProbes);
    }
  }

  private boolean reachesControlLeader() {
    String address = router.getLeaderAddress(Frame.CONTROL_GROUP_ID);
    // The router may know the leader by a seed address that is not probed.
    ProbeConnection leader = connections.get(address);
    return address != null
        && (leader == null || leader.unansweredIntervalCount < MAX_UNANSWERED_INTERVALS);
  }

  private ProbeConnection connectStore(String address) {
    ProbeConnection connection = new ProbeConnection();
    network.connect(address, SERVICE_ID, loop, connection);
    return connection;
  }

  /** Closes the connections within one interval. */
  @Override
  public void close() {
    isClosed = true;
  }

  private final class ProbeConnection implements Connection.Listener {
    private @Nullable Connection connection;
    private int unansweredIntervalCount;

    void sendProbe(byte[] probe) {
      if (connection == null) {
        return;
      }
      if (isClosed) {
        connection.close();
      } else if (unansweredIntervalCount++ == 0) {
        connection.send(probe);
      }
    }

    @Override
    public void onOpened(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(byte[] frame) {
      unansweredIntervalCount = 0;
    }

    @Override
    public void onClosed() {
      connections.values().remove(this);
    }
  }
}
