package dev.leasehold.transport;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection to every store node and one link to every group's leader.
 *
 * <p>Store nodes announce the groups that they lead, so a client follows an election within one
 * network delay, even if the old leader is silent. A router belongs to one loop; only {@link
 * #start}, {@link #close} and the request methods are callable from other threads.
 */
public final class ClusterRouter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRouter.class);
  private static final long RECONNECT_DELAY_NANOS = 200_000_000L;
  private static final int MAX_UNANSWERED_PING_COUNT = 3;

  private final EventLoop loop;
  private final Network network;
  private final List<String> seedAddresses;
  private final Map<String, StoreConnection> stores = new LinkedHashMap<>();
  private final @Nullable Route[] routes = new Route[Frame.CONTROL_GROUP_ID + 1];
  private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
  private @Nullable Function<LinkMessage.Welcome, Link.Listener> listenerFactory;
  private Link.@Nullable Listener shardListener;
  private Link.@Nullable Listener controlListener;
  private volatile LinkMessage.@Nullable Welcome cluster;
  private long lastId;
  private boolean acceptsProvisionalMap;
  private boolean isClosed;

  private record Route(StoreConnection store, long term, long linkId, Link link) {}

  private record PendingRequest(
      int groupId,
      LinkMessage.Request message,
      CompletableFuture<byte[]> result,
      EventLoop.Cancellable timeout) {}

  public ClusterRouter(EventLoop loop, Network network, List<String> seedAddresses) {
    this.loop = loop;
    this.network = network;
    this.seedAddresses = List.copyOf(seedAddresses);
  }

  /** Starts a router that is used for requests only. */
  public void start() {
    loop.execute(() -> seedAddresses.forEach(this::connectStore));
  }

  /**
   * Starts the router. {@code listenerFactory} runs once, when the shard count is known, and
   * returns the listener for all shard links.
   */
  public void start(Function<LinkMessage.Welcome, Link.Listener> listenerFactory) {
    this.listenerFactory = listenerFactory;
    start();
  }

  /** Sets the listener for the control group's link. Call it before {@link #start}. */
  public void setControlListener(Link.Listener listener) {
    controlListener = listener;
  }

  /**
   * Lets a router that routes no object ID connect during an upgrade. Call it before {@link
   * #start}.
   */
  public void acceptProvisionalMap() {
    acceptsProvisionalMap = true;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /**
   * Returns the cluster's identity, or null before the first store node has answered. Thread-safe.
   */
  public LinkMessage.@Nullable Welcome getCluster() {
    return cluster;
  }

  public @Nullable String getLeaderAddress(int groupId) {
    Route route = routes[groupId];
    return route == null ? null : route.store().address;
  }

  /** Shows every store node that {@code workerName} reaches it. See {@link LinkMessage.Ping}. */
  public void pingStores(String workerName) {
    Route control = routes[Frame.CONTROL_GROUP_ID];
    var ping =
        new LinkMessage.Ping(
            workerName,
            control != null && control.store().unansweredPingCount < MAX_UNANSWERED_PING_COUNT);
    stores.values().forEach(store -> store.sendPing(ping));
  }

  /** Returns the addresses of the store nodes that have welcomed this router. */
  public List<String> listConnectedAddresses() {
    return stores.values().stream()
        .filter(store -> store.isAccepted)
        .map(store -> store.address)
        .toList();
  }

  /** {@code storeAddress} must be one of {@link #listConnectedAddresses}. */
  public void sendToReplica(String storeAddress, int shardId, Message message) {
    Link.create(requireNonNull(requireNonNull(stores.get(storeAddress)).connection), shardId, 0)
        .send(message);
  }

  /**
   * Sends an idempotent request to each successive leader until one answers. The result completes
   * on the loop, with a {@link TimeoutException} after {@code timeout}.
   */
  public CompletableFuture<byte[]> sendRequest(int groupId, byte[] body, Duration timeout) {
    return startRequest(
        groupId,
        body,
        timeout,
        message -> {
          Route route = routes[groupId];
          if (route != null) {
            route.link().send(message);
          }
        });
  }

  /**
   * Like {@link #sendRequest}, but asks every connected replica now, and takes the first answer.
   */
  public CompletableFuture<byte[]> sendReplicaRequest(int groupId, byte[] body, Duration timeout) {
    return startRequest(
        groupId,
        body,
        timeout,
        message ->
            listConnectedAddresses().forEach(address -> sendToReplica(address, groupId, message)));
  }

  private CompletableFuture<byte[]> startRequest(
      int groupId, byte[] body, Duration timeout, Consumer<LinkMessage.Request> sender) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          LinkMessage.Request message = new LinkMessage.Request(++lastId, body);
          EventLoop.Cancellable timer =
              loop.schedule(
                  timeout.toNanos(),
                  () -> {
                    requests.remove(message.requestId());
                    String group =
                        groupId == Frame.CONTROL_GROUP_ID
                            ? "The control group"
                            : "Shard " + groupId;
                    result.completeExceptionally(
                        new TimeoutException(
                            group + " did not answer within " + timeout.toMillis() + " ms"));
                  });
          requests.put(message.requestId(), new PendingRequest(groupId, message, result, timer));
          sender.accept(message);
        });
    return result;
  }

  public CompletableFuture<ShardResponse> sendShardRequest(
      int shardId, ShardRequest request, Duration timeout) {
    return sendRequest(shardId, ShardRequest.CODEC.encode(request), timeout)
        .thenApply(ShardResponse.CODEC::decode);
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          isClosed = true;
          List.copyOf(stores.values()).forEach(StoreConnection::closeConnection);
        });
  }

  private void connectStore(String address) {
    boolean isMember =
        seedAddresses.contains(address)
            || (cluster != null && cluster.storeAddresses().contains(address));
    if (!isClosed && isMember && !stores.containsKey(address)) {
      StoreConnection store = new StoreConnection(address);
      stores.put(address, store);
      network.connect(address, loop, store);
    }
  }

  private void reportStoreChange() {
    if (shardListener != null && !isClosed) {
      shardListener.onStoresChanged();
    }
  }

  private Link.@Nullable Listener getListener(int groupId) {
    return groupId == Frame.CONTROL_GROUP_ID ? controlListener : shardListener;
  }

  /** Moves the group's link to the connected node that announces the highest term. */
  private void updateRoute(int groupId) {
    Route current = routes[groupId];
    StoreConnection leader = current == null ? null : current.store();
    for (StoreConnection store : stores.values()) {
      if (leader == null || store.leaderTerms[groupId] > leader.leaderTerms[groupId]) {
        leader = store;
      }
    }
    long term = leader == null ? 0 : leader.leaderTerms[groupId];
    Link.Listener listener = getListener(groupId);
    if (current != null) {
      if (current.store().equals(leader) && current.term() == term) {
        return;
      }
      routes[groupId] = null;
      if (listener != null) {
        listener.onLinkClosed(groupId);
      }
    }
    if (leader == null || term == 0 || isClosed) {
      return;
    }
    long linkId = ++lastId;
    Link link = Link.create(requireNonNull(leader.connection), groupId, linkId);
    routes[groupId] = new Route(leader, term, linkId, link);
    link.send(new LinkMessage.OpenLink(term));
    if (listener != null) {
      listener.onLinkOpened(groupId, link);
    }
    for (PendingRequest request : requests.values()) {
      if (request.groupId() == groupId) {
        link.send(request.message());
      }
    }
  }

  private void dispatchFrame(Frame frame) {
    Route route = routes[frame.groupId()];
    boolean isFromReplica = frame.linkId() == 0 && frame.message() instanceof LinkMessage.Response;
    if (!isFromReplica && (route == null || route.linkId() != frame.linkId())) {
      return;
    }
    Link.Listener listener = getListener(frame.groupId());
    if (frame.message() instanceof LinkMessage.Response response) {
      PendingRequest request = requests.remove(response.requestId());
      if (request != null) {
        request.timeout().cancel();
        request.result().complete(response.body());
      }
    } else if (listener != null) {
      listener.onMessage(frame.groupId(), frame.message());
    }
  }

  private final class StoreConnection implements Connection.Listener {
    private final String address;

    /** For each group, the term in which this node leads it, or 0. */
    private final long[] leaderTerms = new long[routes.length];

    private @Nullable Connection connection;
    private boolean isAccepted;

    /** Includes the pings that were withheld because an earlier one is unanswered. */
    private int unansweredPingCount;

    StoreConnection(String address) {
      this.address = address;
    }

    @Override
    public void onOpened(Connection connection) {
      this.connection = connection;
      if (isClosed) {
        connection.close();
      }
    }

    @Override
    public void onFrame(byte[] bytes) {
      Frame frame = Frame.CODEC.decode(bytes);
      switch (frame.message()) {
        case LinkMessage.Welcome welcome -> acceptWelcome(welcome);
        case LinkMessage.LeaderAnnouncement announcement ->
            setLeaderTerm(frame.groupId(), announcement.term());
        case LinkMessage.LeaderResignation _ -> setLeaderTerm(frame.groupId(), 0);
        case LinkMessage.Pong _ -> unansweredPingCount = 0;
        case ReplicaMessage answer ->
            requireNonNull(shardListener).onReplicaMessage(frame.groupId(), answer);
        default -> dispatchFrame(frame);
      }
    }

    @Override
    public void onClosed() {
      stores.remove(address);
      for (int groupId = 0; groupId < leaderTerms.length; groupId++) {
        setLeaderTerm(groupId, 0);
      }
      reportStoreChange();
      loop.schedule(RECONNECT_DELAY_NANOS, () -> connectStore(address));
    }

    private void sendPing(LinkMessage.Ping ping) {
      if (isAccepted && unansweredPingCount++ == 0) {
        Link.create(requireNonNull(connection), 0, 0).send(ping);
      }
    }

    private void setLeaderTerm(int groupId, long term) {
      if (isAccepted && leaderTerms[groupId] != term) {
        leaderTerms[groupId] = term;
        updateRoute(groupId);
      }
    }

    private void acceptWelcome(LinkMessage.Welcome welcome) {
      String expectedClusterId = cluster == null ? welcome.clusterId() : cluster.clusterId();
      if (welcome.protocolVersion() != Frame.PROTOCOL_VERSION
          || !welcome.clusterId().equals(expectedClusterId)) {
        LOGGER.error(
            "Store node {} has protocol version {} and cluster ID {}; expected {} and {}",
            address,
            welcome.protocolVersion(),
            welcome.clusterId(),
            Frame.PROTOCOL_VERSION,
            expectedClusterId);
        closeConnection();
        return;
      }
      if (welcome.shardMap().isProvisional() && !acceptsProvisionalMap) {
        // The cluster is being upgraded, or the node has just joined it.
        closeConnection();
        return;
      }
      isAccepted = true;
      boolean isFirst = cluster == null;
      cluster = welcome;
      if (isFirst && listenerFactory != null) {
        shardListener = listenerFactory.apply(welcome);
      }
      welcome.storeAddresses().forEach(ClusterRouter.this::connectStore);
      reportStoreChange();
    }

    private void closeConnection() {
      if (connection != null) {
        connection.close();
      }
    }
  }
}
