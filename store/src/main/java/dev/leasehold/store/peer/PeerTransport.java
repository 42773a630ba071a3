package dev.leasehold.store.peer;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests and status messages between store nodes. A node sends its requests, for all groups, over
 * one outbound connection per peer and {@link TrafficClass}. Methods and callbacks run on the loop
 * unless stated otherwise.
 */
public final class PeerTransport {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTransport.class);
  private static final long STATUS_LIFETIME_NANOS = 2_000_000_000L;
  private static final long REACHABILITY_TIMEOUT_NANOS = 700_000_000L;
  private static final byte[] STATUS_ACKNOWLEDGEMENT =
      PeerMessage.CODEC.encode(new PeerMessage.StatusAcknowledgement());
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final NettyEventLoop loop;
  private final NettyNetwork network;
  private final Handler handler;
  private final Map<Route, PeerConnection> outboundConnections = new ConcurrentHashMap<>();
  private final Map<String, ReceivedStatus> statuses = new ConcurrentHashMap<>();

  /** The connections on which a status has been accepted. */
  private final Set<PeerConnection> acceptedConnections = new HashSet<>();

  private final Set<PeerConnection> openConnections = new HashSet<>();

  /** Kept while a peer is down, so that its clock still outvotes a wrong one. */
  private final Map<String, ClockReading> clockReadings = new ConcurrentHashMap<>();

  private final AtomicLong lastRequestId = new AtomicLong();

  /** The local node. */
  public interface Handler {
    NodeStatus getLocalStatus();

    /**
     * Returns whether the sender belongs to this cluster. Only then are requests exchanged with it.
     */
    boolean acceptStatus(NodeStatus status);

    /**
     * Returns whether the process that sent {@code status}, which may be the local one, still has
     * its name. Otherwise its connections are closed.
     */
    boolean isLatestIncarnation(NodeStatus status);

    /** Follows each change of {@link #isConnected} to false. */
    default void onPeerDisconnected() {}

    /** Handles a request. {@code responder} is callable from any thread. */
    void handleRequest(int groupId, Message request, Consumer<Message> responder);
  }

  private record ClockReading(long timeMillis, long receiveNanos) {}

  private record ReceivedStatus(NodeStatus status, long receiveNanos, PeerConnection source) {}

  private record Route(String peerName, TrafficClass trafficClass) {}

  private static final class PendingRequest {
    final Consumer<Message> callback;
    final long timeoutNanos;

    /** The size of this and all earlier requests on the connection. */
    final long endOffset;

    /** The timeout counts from this time, at which the request had not been written completely. */
    long unsentNanos;

    PendingRequest(Consumer<Message> callback, long timeoutNanos, long endOffset, long nowNanos) {
      this.callback = callback;
      this.timeoutNanos = timeoutNanos;
      this.endOffset = endOffset;
      unsentNanos = nowNanos;
    }
  }

  public PeerTransport(NettyEventLoop loop, NettyNetwork network, Handler handler) {
    this.loop = loop;
    this.network = network;
    this.handler = handler;
  }

  public static ErrorResponse createError(RaftError code, String message) {
    return ErrorResponse.newBuilder().setErrorCode(code.getNumber()).setErrorMsg(message).build();
  }

  public NettyEventLoop getLoop() {
    return loop;
  }

  public Connection.Listener createInboundListener() {
    return new PeerConnection(null);
  }

  /**
   * Returns the peer's status, or null if it is disconnected or has been silent for 2 s.
   * Thread-safe.
   */
  public @Nullable NodeStatus findStatus(String peerName) {
    ReceivedStatus received = statuses.get(peerName);
    return received == null || loop.getNanoTime() - received.receiveNanos() > STATUS_LIFETIME_NANOS
        ? null
        : received.status();
  }

  /**
   * Returns the peer's wall-clock time as extrapolated from its last status, or 0 if it has sent
   * none. Thread-safe.
   */
  public long estimateTimeMillis(String peerName) {
    ClockReading reading = clockReadings.get(peerName);
    return reading == null
        ? 0
        : reading.timeMillis()
            + TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - reading.receiveNanos());
  }

  /** Returns the statuses of all running peers. Thread-safe. */
  public List<NodeStatus> listStatuses() {
    return statuses.keySet().stream().map(this::findStatus).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the replica of the peer that leads the group in the highest term, if any does.
   * Thread-safe.
   */
  public @Nullable ReplicaStatus findLeader(int groupId) {
    return ReplicaStatus.findLeader(listStatuses(), groupId);
  }

  /**
   * Returns whether the peer is running and has an up-to-date replica of the group. Thread-safe.
   */
  public boolean hasCurrentReplica(String peerName, int groupId) {
    NodeStatus peer = findStatus(peerName);
    return peer != null && peer.hasCurrentReplica(groupId);
  }

  /** Returns whether the connection that carries the peer's requests is open. Thread-safe. */
  public boolean isConnected(String peerName) {
    return statuses.containsKey(peerName);
  }

  /** Returns whether the peer has recently answered on the connection to it. Thread-safe. */
  public boolean isReachable(String peerName) {
    PeerConnection peer = outboundConnections.get(new Route(peerName, TrafficClass.CONTROL));
    return peer != null && loop.getNanoTime() - peer.lastFrameNanos < REACHABILITY_TIMEOUT_NANOS;
  }

  public List<RoundTrip> listRoundTrips() {
    return outboundConnections.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().trafficClass() == TrafficClass.CONTROL
                    && entry.getValue().acceptedName != null)
        .map(
            entry ->
                new RoundTrip(
                    entry.getKey().peerName(),
                    entry.getValue().roundTrips.getBaseMicros(),
                    entry.getValue().roundTrips.countLosses()))
        .toList();
  }

  /**
   * Connects to the peers in {@code addressesByName}, sends them the local status, and expires
   * requests.
   */
  public void maintainConnections(Map<String, String> addressesByName) {
    addressesByName.forEach(
        (name, address) -> {
          for (TrafficClass trafficClass : TrafficClass.values()) {
            Route route = new Route(name, trafficClass);
            if (!outboundConnections.containsKey(route)) {
              PeerConnection peer = new PeerConnection(name);
              outboundConnections.put(route, peer);
              network.connect(address, PeerMessage.SERVICE_ID, loop, peer);
            }
          }
        });
    byte[] status = PeerMessage.CODEC.encode(handler.getLocalStatus());
    outboundConnections.forEach(
        (route, peer) -> {
          if (peer.connection != null) {
            peer.expireRequests();
            if (route.trafficClass() == TrafficClass.CONTROL) {
              peer.sendStatus(status);
            }
          }
        });
  }

  /** Sends the local status on every connection, ahead of all later requests and responses. */
  public void broadcastStatus() {
    byte[] status = PeerMessage.CODEC.encode(handler.getLocalStatus());
    List.copyOf(openConnections).forEach(peer -> peer.sendStatus(status));
  }

  /**
   * Sends {@code request}. {@code callback} gets the response or an {@link ErrorResponse}, never
   * from within this call. Thread-safe; requests of one {@link TrafficClass} arrive in the order of
   * the calls.
   */
  public void sendRequest(
      String peerName, int groupId, Message request, Consumer<Message> callback) {
    long requestId = lastRequestId.incrementAndGet();
    byte[] frame =
        PeerFrames.encodeFrame(
            new PeerMessage.Request(requestId, groupId, PeerFrames.getBodyType(request)), request);
    long timeoutNanos =
        request instanceof InstallSnapshotRequest ? SNAPSHOT_TIMEOUT_NANOS : REQUEST_TIMEOUT_NANOS;
    loop.execute(
        () -> {
          PeerConnection peer =
              outboundConnections.get(new Route(peerName, TrafficClass.classifyRequest(request)));
          if (peer == null || peer.acceptedName == null) {
            callback.accept(createError(RaftError.EHOSTDOWN, "Not connected to " + peerName));
          } else {
            peer.requestBytes += frame.length;
            peer.requests.put(
                requestId,
                new PendingRequest(callback, timeoutNanos, peer.requestBytes, loop.getNanoTime()));
            requireNonNull(peer.connection).send(frame);
          }
        });
  }

  private final class PeerConnection implements Connection.Listener {
    /** The peer that this node dialed, or null for an inbound connection. */
    private final @Nullable String expectedName;

    private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
    private final RoundTripWindow roundTrips = new RoundTripWindow();
    private @Nullable Connection connection;
    private @Nullable String acceptedName;
    private @Nullable NodeStatus localIdentity;
    private @Nullable NodeStatus peerIdentity;
    private long requestBytes;
    private volatile long lastFrameNanos = loop.getNanoTime() - REACHABILITY_TIMEOUT_NANOS;

    PeerConnection(@Nullable String expectedName) {
      this.expectedName = expectedName;
    }

    @Override
    public void onOpened(Connection connection) {
      this.connection = connection;
      openConnections.add(this);
      localIdentity = handler.getLocalStatus();
      sendStatus(PeerMessage.CODEC.encode(localIdentity));
    }

    @Override
    public void onFrame(byte[] frame) {
      Connection source = requireNonNull(connection);
      lastFrameNanos = loop.getNanoTime();
      try {
        ByteReader input = new ByteReader(frame);
        switch (PeerMessage.CODEC.read(input)) {
          case NodeStatus status -> receiveStatus(status);
          case PeerMessage _ when !connectsLatestIncarnations() -> source.close();
          case PeerMessage.StatusAcknowledgement _ ->
              roundTrips.recordAcknowledgement(loop.getNanoTime());
          case PeerMessage.Request _ when acceptedName == null -> source.close();
          case PeerMessage.Request request ->
              handler.handleRequest(
                  request.groupId(),
                  PeerFrames.decodeBody(request.bodyType(), frame, input.getPosition()),
                  body ->
                      source.send(
                          PeerFrames.encodeFrame(
                              new PeerMessage.Response(
                                  request.requestId(), PeerFrames.getBodyType(body)),
                              body)));
          case PeerMessage.Response response -> {
            Message body = PeerFrames.decodeBody(response.bodyType(), frame, input.getPosition());
            PendingRequest request = requests.remove(response.requestId());
            if (request != null) {
              request.callback.accept(body);
            }
          }
        }
      } catch (DecodingException error) {
        LOGGER.warn(
            "Closing the connection with store node {}: {}", acceptedName, error.getMessage());
        source.close();
      }
    }

    private void sendStatus(byte[] status) {
      if (expectedName != null) {
        roundTrips.recordStatus(loop.getNanoTime());
      }
      requireNonNull(connection).send(status);
    }

    private boolean connectsLatestIncarnations() {
      return peerIdentity != null
          && handler.isLatestIncarnation(peerIdentity)
          && handler.isLatestIncarnation(requireNonNull(localIdentity));
    }

    private void receiveStatus(NodeStatus status) {
      peerIdentity = status;
      boolean isAccepted = handler.acceptStatus(status);
      // A late acknowledgement would let a superseded leader commit what its successor never saw.
      acceptedConnections.stream()
          .filter(peer -> !peer.connectsLatestIncarnations())
          .toList()
          .forEach(peer -> requireNonNull(peer.connection).close());
      if (!isAccepted
          || !connectsLatestIncarnations()
          || (expectedName != null && !expectedName.equals(status.name()))) {
        requireNonNull(connection).close();
        return;
      }
      acceptedName = status.name();
      acceptedConnections.add(this);
      if (expectedName == null) {
        clockReadings.put(status.name(), new ClockReading(status.timeMillis(), loop.getNanoTime()));
        statuses.put(status.name(), new ReceivedStatus(status, loop.getNanoTime(), this));
        requireNonNull(connection).send(STATUS_ACKNOWLEDGEMENT);
      }
    }

    @Override
    public void onClosed() {
      openConnections.remove(this);
      acceptedConnections.remove(this);
      outboundConnections.values().remove(this);
      if (statuses.values().removeIf(received -> received.source().equals(this))) {
        handler.onPeerDisconnected();
      }
      failRequests(_ -> true, RaftError.EHOSTDOWN);
    }

    private void expireRequests() {
      long nowNanos = loop.getNanoTime();
      long writtenBytes = requestBytes - requireNonNull(connection).getUnsentBytes();
      for (PendingRequest request : requests.values()) {
        if (request.endOffset > writtenBytes) {
          request.unsentNanos = nowNanos;
        }
      }
      failRequests(
          request -> nowNanos - request.unsentNanos > request.timeoutNanos, RaftError.ETIMEDOUT);
    }

    private void failRequests(Predicate<PendingRequest> filter, RaftError code) {
      List<PendingRequest> failed = requests.values().stream().filter(filter).toList();
      requests.values().removeIf(filter);
      failed.forEach(
          request ->
              request.callback.accept(createError(code, "No response from " + expectedName)));
    }
  }
}
