package dev.leasehold.transport;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one link to the leader of each selected group, and one connection to each of its replicas.
 * By default it selects all groups, and connects to every store node.
 *
 * <p>Store nodes announce the groups that they lead, so a client follows an election within one
 * network delay, even if the old leader is silent. A router belongs to one loop; only {@link
 * #start}, {@link #close} and the request methods are callable from other threads.
 */
public final class ClusterRouter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRouter.class);
  private static final long RECONNECT_DELAY_NANOS = 200_000_000L;

  /** Lets a worker renew its leases in time after a reset of connections that had been stable. */
  private static final long FIRST_RECONNECT_DELAY_NANOS = 20_000_000L;

  private static final long MIN_STABLE_CONNECTION_NANOS = 1_000_000_000L;
  private static final int MAX_UNANSWERED_PING_COUNT = 3;
  private static final long MAINTENANCE_INTERVAL_NANOS = 2_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final List<String> seedAddresses;
  private final Map<String, StoreConnection> stores = new LinkedHashMap<>();

  /** Those whose connection has closed, until their reconnect delay ends. */
  private final Set<String> delayedAddresses = new HashSet<>();

  private final @Nullable Route[] routes = new Route[Frame.CONTROL_GROUP_ID + 1];
  private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
  private final GroupSelection selection = new GroupSelection();
  private @Nullable Function<LinkMessage.Welcome, Link.Listener> listenerFactory;
  private Link.@Nullable Listener shardListener;
  private Link.@Nullable Listener controlListener;
  private volatile LinkMessage.@Nullable Welcome cluster;

  private volatile @Nullable ShardMap shardMap;
  private final List<Consumer<ShardMap>> shardMapListeners = new ArrayList<>();
  private long lastId;
  private boolean acceptsProvisionalMap;
  private int searchIndex;
  private boolean isStarted;
  private boolean isClosed;

  /** {@code listener} is null if the link exists for requests only. */
  private record Route(
      StoreConnection store, long term, long linkId, Link link, Link.@Nullable Listener listener) {}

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
    loop.execute(
        () -> {
          isStarted = true;
          connectStores();
        });
  }

  /**
   * Starts the router. {@code listenerFactory} runs once, when the shard count is known, and
   * returns the listener for all shard links.
   */
  public void start(Function<LinkMessage.Welcome, Link.Listener> listenerFactory) {
    this.listenerFactory = listenerFactory;
    start();
  }

  /**
   * Limits the links to {@code groupIds} and the targets of recent requests. Call it on the loop,
   * or before {@link #start}. The listeners learn of the change before it returns.
   */
  public void selectGroups(Set<Integer> groupIds) {
    if (!selection.isRestricted()) {
      loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::maintainConnections);
    }
    selection.selectGroups(groupIds);
    updateRoutes();
    connectStores();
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
   * Returns the cluster's identity, or null before the first store node has answered. Its map may
   * be older than {@link #findShardMap}. Thread-safe.
   */
  public LinkMessage.@Nullable Welcome getCluster() {
    return cluster;
  }

  /** Returns the latest map that any store node has sent, or null before the first. Thread-safe. */
  public @Nullable ShardMap findShardMap() {
    return shardMap;
  }

  /**
   * Passes the current map, once there is one, and each later one to {@code listener}. Call it on
   * the loop, or before {@link #start}.
   */
  public void watchShardMap(Consumer<ShardMap> listener) {
    shardMapListeners.add(listener);
    ShardMap current = shardMap;
    if (current != null) {
      listener.accept(current);
    }
  }

  /** Adopts a committed map that has arrived in another message, if it is later. */
  public void offerShardMap(ShardMap offered) {
    ShardMap current = shardMap;
    if (current == null || offered.version() > current.version()) {
      shardMap = offered;
      List.copyOf(shardMapListeners).forEach(listener -> listener.accept(offered));
      if (shardListener != null) {
        shardListener.onShardMapChanged(offered);
      }
    }
  }

  private boolean isOfOtherCreation(ShardMap offered) {
    ShardMap current = shardMap;
    return current != null && current.isOfOtherCreation(offered);
  }

  public @Nullable String getLeaderAddress(int groupId) {
    Route route = routes[groupId];
    return route == null ? null : route.store().address;
  }

  /** Shows each connected store node that this process reaches it. See {@link LinkMessage.Ping}. */
  public void pingStores(
      String nodeName, NodeRole role, @Nullable String zone, List<Integer> shardIds) {
    Route control = routes[Frame.CONTROL_GROUP_ID];
    var ping =
        new LinkMessage.Ping(
            nodeName,
            role,
            zone,
            control != null && control.store().unansweredPingCount < MAX_UNANSWERED_PING_COUNT,
            shardIds);
    stores.values().forEach(store -> store.sendPing(ping));
  }

  /** Returns the addresses of the store nodes that have welcomed this router. */
  public List<String> listConnectedAddresses() {
    return stores.values().stream()
        .filter(store -> store.isAccepted)
        .map(store -> store.address)
        .toList();
  }

  /** Returns those of {@link #listConnectedAddresses} that have a replica of the group. */
  public List<String> listReplicaAddresses(int groupId) {
    return stores.values().stream()
        .filter(store -> store.mayHaveReplica(groupId))
        .map(store -> store.address)
        .toList();
  }

  /** {@code storeAddress} must be one of {@link #listReplicaAddresses}. */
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
            listReplicaAddresses(groupId)
                .forEach(address -> sendToReplica(address, groupId, message)));
  }

  private CompletableFuture<byte[]> startRequest(
      int groupId, byte[] body, Duration timeout, Consumer<LinkMessage.Request> sender) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          if (selection.addRequest(groupId, loop.getNanoTime() + timeout.toNanos())) {
            updateRoute(groupId);
            connectStores();
          }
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

  private List<String> listMemberAddresses() {
    return Stream.concat(
            seedAddresses.stream(),
            cluster == null ? Stream.empty() : cluster.storeAddresses().stream())
        .distinct()
        .toList();
  }

  /** Unites the reports of all connected nodes, because one that is cut off knows too few. */
  private List<String> listNeededAddresses() {
    Set<String> needed = new HashSet<>();
    boolean hasLocations = false;
    for (StoreConnection store : stores.values()) {
      LinkMessage.ReplicaLocations locations = store.locations;
      if (store.isAccepted && locations != null) {
        hasLocations = true;
        if (IntStream.range(0, routes.length)
            .filter(selection::needsLink)
            .anyMatch(store::mayHaveReplica)) {
          needed.add(store.address);
        }
        locations
            .groupIdsByAddress()
            .forEach(
                (address, groupIds) -> {
                  if (groupIds.stream().anyMatch(selection::needsLink)) {
                    needed.add(address);
                  }
                });
      }
    }
    return hasLocations && selection.isRestricted()
        ? listMemberAddresses().stream().filter(needed::contains).toList()
        : listMemberAddresses();
  }

  private void connectStores() {
    listNeededAddresses().forEach(this::connectStore);
  }

  private void connectStore(String address) {
    if (isStarted
        && !isClosed
        && !stores.containsKey(address)
        && !delayedAddresses.contains(address)) {
      StoreConnection store = new StoreConnection(address);
      stores.put(address, store);
      network.connect(address, loop, store);
    }
  }

  /**
   * Closes the connections that no link needs. While a group has no leader, it asks one further
   * node each time, in case the group has moved and all connected nodes have missed that.
   */
  private void maintainConnections() {
    if (isClosed) {
      return;
    }
    loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::maintainConnections);
    selection.expireRequests(loop.getNanoTime());
    updateRoutes();
    List<String> needed = listNeededAddresses();
    if (Arrays.stream(routes).anyMatch(Objects::nonNull)) {
      List.copyOf(stores.values()).stream()
          .filter(store -> store.isAccepted && !needed.contains(store.address))
          .forEach(StoreConnection::closeConnection);
    }
    List<String> others =
        listMemberAddresses().stream().filter(address -> !stores.containsKey(address)).toList();
    if (cluster != null
        && !others.isEmpty()
        && requireNonNull(shardMap).listGroupIds().stream()
            .anyMatch(groupId -> selection.needsLink(groupId) && routes[groupId] == null)) {
      connectStore(others.get(Math.floorMod(searchIndex++, others.size())));
    }
  }

  private void updateRoutes() {
    IntStream.range(0, routes.length).forEach(this::updateRoute);
  }

  private void reportStoreChange() {
    if (shardListener != null && !isClosed) {
      shardListener.onStoresChanged();
    }
  }

  private Link.@Nullable Listener getListener(int groupId) {
    if (!selection.isSelected(groupId)) {
      return null;
    }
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
        if (selection.needsLink(groupId) && Objects.equals(current.listener(), listener)) {
          return;
        }
        current.link().send(new LinkMessage.CloseLink());
      }
      routes[groupId] = null;
      if (current.listener() != null) {
        current.listener().onLinkClosed(groupId);
      }
    }
    if (leader == null || term == 0 || isClosed || !selection.needsLink(groupId)) {
      return;
    }
    long linkId = ++lastId;
    Link link = Link.create(requireNonNull(leader.connection), groupId, linkId);
    routes[groupId] = new Route(leader, term, linkId, link, listener);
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
    private LinkMessage.@Nullable ReplicaLocations locations;
    private boolean isAccepted;
    private @Nullable String loggedRefusal;

    /** Includes the pings that were withheld because an earlier one is unanswered. */
    private int unansweredPingCount;

    private final long creationNanos = loop.getNanoTime();
    private long nextPingNanos = creationNanos;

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
        case LinkMessage.ReplicaLocations latest -> {
          locations = latest;
          connectStores();
          reportStoreChange();
        }
        case LinkMessage.Pong(int delayMillis) -> {
          unansweredPingCount = 0;
          nextPingNanos = loop.getNanoTime() + 1_000_000L * delayMillis;
        }
        case ReplicaMessage answer ->
            requireNonNull(shardListener).onReplicaMessage(frame.groupId(), answer);
        default -> dispatchFrame(frame);
      }
    }

    @Override
    public void onClosed() {
      stores.remove(address);
      delayedAddresses.add(address);
      for (int groupId = 0; groupId < leaderTerms.length; groupId++) {
        setLeaderTerm(groupId, 0);
      }
      reportStoreChange();
      boolean wasStable =
          isAccepted && loop.getNanoTime() - creationNanos >= MIN_STABLE_CONNECTION_NANOS;
      loop.schedule(
          wasStable ? FIRST_RECONNECT_DELAY_NANOS : RECONNECT_DELAY_NANOS,
          () -> {
            delayedAddresses.remove(address);
            connectStores();
          });
    }

    private boolean mayHaveReplica(int groupId) {
      return isAccepted
          && (locations == null
              || locations.localGroupIds().contains(groupId)
              || leaderTerms[groupId] > 0);
    }

    private void sendPing(LinkMessage.Ping ping) {
      if (isAccepted && loop.getNanoTime() - nextPingNanos >= 0 && unansweredPingCount++ == 0) {
        Link.create(requireNonNull(connection), 0, 0).send(ping);
      }
    }

    private void setLeaderTerm(int groupId, long term) {
      if (isAccepted && leaderTerms[groupId] != term) {
        leaderTerms[groupId] = term;
        updateRoute(groupId);
      }
    }

    /** Logs each cause once, since the connection is opened again several times a second. */
    private void refuseStore(String cause) {
      if (!cause.equals(loggedRefusal)) {
        loggedRefusal = cause;
        LOGGER.error("Store node {} {}", address, cause);
      }
      closeConnection();
    }

    private void acceptWelcome(LinkMessage.Welcome welcome) {
      String expectedClusterId = cluster == null ? welcome.clusterId() : cluster.clusterId();
      if (welcome.protocolVersion() != Frame.PROTOCOL_VERSION
          || !welcome.clusterId().equals(expectedClusterId)) {
        refuseStore(
            "has protocol version %d and cluster ID %s; expected %d and %s"
                .formatted(
                    welcome.protocolVersion(),
                    welcome.clusterId(),
                    Frame.PROTOCOL_VERSION,
                    expectedClusterId));
        return;
      }
      if (welcome.shardMap().isProvisional() && !acceptsProvisionalMap) {
        // The cluster is being upgraded, or the node has just joined it.
        closeConnection();
        return;
      }
      if (isOfOtherCreation(welcome.shardMap())) {
        // This process has cached releases and keys under numbers that the new cluster reuses.
        refuseStore(
            "belongs to a cluster that was created again under the ID %s; restart this process to join it"
                .formatted(expectedClusterId));
        return;
      }
      isAccepted = true;
      loggedRefusal = null;
      boolean isFirst = cluster == null;
      cluster = welcome;
      offerShardMap(welcome.shardMap());
      if (isFirst && listenerFactory != null) {
        shardListener = listenerFactory.apply(welcome);
      }
      // The locations follow at once, and may spare most connections.
      loop.execute(ClusterRouter.this::connectStores);
      reportStoreChange();
    }

    private void closeConnection() {
      if (connection != null) {
        connection.close();
      }
    }
  }
}
