package dev.leasehold.store.node;

import com.alipay.sofa.jraft.error.RaftError;
import com.google.protobuf.Message;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.control.ShardHosts;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.peer.DiskStatus;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.store.replication.ReplicaContext;
import dev.leasehold.store.replication.SnapshotCopyPacer;
import dev.leasehold.store.storage.DiskSpace;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.machine.RetransmissionMeter;
import dev.leasehold.transport.machine.StallMeter;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a store node's periodic maintenance, and answers its peers' status messages and requests.
 * Methods run on the transport's loop unless stated otherwise.
 */
public final class NodeCoordinator implements PeerTransport.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCoordinator.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = 100_000_000L;

  /** Lets the other voters see the end of the same process, or they would refuse the candidate. */
  private static final long DISCONNECTION_DELAY_NANOS = 2_000_000;

  private final StoreNodeConfig config;
  private final DataDirectory directory;
  private final NettyEventLoop loop;
  private final List<StoreServer> servers;
  private final Consumer<Throwable> fatalErrorHandler;
  private final PeerTransport transport;
  private final DiskSpace diskSpace;
  private final ReplicaMetrics metrics;

  /**
   * The peers whose latest status reported an accepted data loss. One that has stopped stays until
   * the groups have recorded the loss.
   */
  private final Set<String> recoveringPeerNames = ConcurrentHashMap.newKeySet();

  private final Map<Integer, DiskStatus> groupDisks = new ConcurrentHashMap<>();
  private final ReplicaContext context;
  private final Membership membership;
  private final ClusterAdmission admission;
  private final Incarnations incarnations;
  private final MembershipWriter membershipWriter;
  private final PlacementTracker tracker;
  private final ReplicaReconciler reconciler;
  private final LocalGroups groups;
  private final Map<Integer, ReplicaSupervisor> supervisors;

  private final StallMeter stallMeter = StallMeter.startMeter();
  private final ProcessorMonitor processors;
  private final RetransmissionMeter retransmissions = new RetransmissionMeter(Path.of("/"));
  private final LeaderStability leaderStability = new LeaderStability();
  private Reachability reachability = Reachability.NONE;
  private EventLoop.Cancellable electionCheck = () -> {};
  private volatile List<StoreMember> placedMembers = List.of();
  private List<String> announcedAddresses = List.of();

  /** The address that a peer last listed for this node's name. */
  private String reportedAddress;

  private volatile int hostedShardCount = 1;
  private volatile boolean knowsItsReplicas;
  private volatile boolean isStopped;
  private volatile boolean isReady;
  private volatile boolean isCold;

  public NodeCoordinator(
      StoreNodeConfig config,
      DataDirectory directory,
      NodeResources resources,
      NettyNetwork network,
      List<StoreServer> servers,
      long heapBytes,
      MeterRegistry meterRegistry,
      Consumer<Throwable> fatalErrorHandler) {
    this.config = config;
    this.directory = directory;
    reportedAddress = config.getAddress();
    this.loop = resources.getPeerLoop();
    this.servers = servers;
    this.fatalErrorHandler = fatalErrorHandler;
    transport = new PeerTransport(loop, network, this);
    diskSpace = new DiskSpace(config.dataDirectory(), resources.getBlockingExecutor());
    metrics = new ReplicaMetrics(meterRegistry, transport, diskSpace);
    context =
        new ReplicaContext(
            config.name(),
            transport,
            resources.getDatabaseOptions(),
            resources.getBlockingExecutor(),
            () -> config.checkpointLogBytes() / getHostedShardCount(),
            () -> diskSpace.getFreeBytes() / getHostedShardCount(),
            () -> heapBytes / getHostedShardCount(),
            () -> placedMembers,
            directory::getDirectoryId,
            this::areIncarnationsSaved,
            new SnapshotCopyPacer());
    membership = new Membership(config, heapBytes, directory.getSavedMembers());
    directory.getLostNames().forEach(membership::removeMember);

    admission = new ClusterAdmission(config, fatalErrorHandler);
    incarnations =
        new Incarnations(config.name(), directory.readIncarnations(), loop.getNanoTime());
    membershipWriter =
        new MembershipWriter(config, directory, context, membership, admission, fatalErrorHandler);
    tracker = new PlacementTracker(directory.getShardMap().listGroupIds(), loop.getNanoTime());
    processors =
        new ProcessorMonitor(new SpeedMeter(resources.getBlockingExecutor()), loop.getNanoTime());
    processors.registerMeters(meterRegistry);
    reconciler = new ReplicaReconciler(config.name(), transport, tracker, processors);
    groups = new LocalGroups(directory, context, tracker, metrics, servers, fatalErrorHandler);
    supervisors = groups.getSupervisors();
  }

  /** Returns the number of shard replicas that share this node's budgets, or 1. Thread-safe. */
  public int getHostedShardCount() {
    return hostedShardCount;
  }

  /** Returns whether this node, or one that it may have copied, has lost entries. Thread-safe. */
  public boolean isDataLossAccepted() {
    return directory.isDataLossAccepted() || !recoveringPeerNames.isEmpty();
  }

  private boolean areIncarnationsSaved() {
    return membershipWriter.areIncarnationsSaved();
  }

  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  /** Returns the space that a group has on this node and on a majority of replicas. Thread-safe. */
  public DiskStatus getGroupDisk(int groupId) {
    return groupDisks.getOrDefault(groupId, getLocalDisk());
  }

  private DiskStatus getLocalDisk() {
    return new DiskStatus(diskSpace.getFreeBytes(), diskSpace.isLow());
  }

  private void updateGroupDisk(ReplicaStatus replica) {
    List<DiskStatus> peers =
        transport.listStatuses().stream()
            .filter(
                peer ->
                    replica.configuration().voters().contains(peer.getReplicaId())
                        && peer.findReplica(replica.groupId()) != null)
            .map(NodeStatus::disk)
            .filter(Objects::nonNull)
            .toList();
    int voterCount = replica.configuration().voters().size();
    groupDisks.put(replica.groupId(), getLocalDisk().limitToMajority(peers, voterCount));
  }

  /**
   * Registers the groups, now and whenever a shard is added. Call it once, from any thread, before
   * accepting peers.
   */
  public void addGroups(IntFunction<GroupHost> hostFactory) {
    groups.start(hostFactory);
    knowsItsReplicas = supervisors.values().stream().anyMatch(ReplicaSupervisor::isAssigned);
  }

  /**
   * Lets the load of a shard count in the choice of its leader. Thread-safe.
   *
   * @param cpuClock returns the CPU time of the shard's sequencer, in nanoseconds
   * @param isCongested returns whether the shard's leader makes backlog work yield
   */
  public void addSequencer(int shardId, LongSupplier cpuClock, BooleanSupplier isCongested) {
    processors.addSequencer(shardId, cpuClock, isCongested);
  }

  public ShardHosts getShardHosts() {
    return groups;
  }

  /** Starts joining the cluster and opening replicas. Thread-safe. */
  public void start() {
    loop.execute(this::runMaintenance);
    loop.execute(this::checkElections);
  }

  public Connection.Listener createPeerListener() {
    return transport.createInboundListener();
  }

  public Connection.Listener createMaintenanceListener() {
    return new MaintenanceListener(
        config.name(),
        this::getLocalStatus,
        admission,
        incarnations,
        transport,
        membership,
        reconciler,
        supervisors);
  }

  /** Returns whether this node is a member, and all its replicas are up to date. Thread-safe. */
  public boolean isReady() {
    return isReady;
  }

  /** Returns whether another process has this node's name. Thread-safe. */
  public boolean isSuperseded() {
    return incarnations.isSuperseded();
  }

  /** See {@link NodeStatus#isCold}. Thread-safe. */
  public void setCold(boolean isNodeCold) {
    isCold = isNodeCold;
  }

  /** Makes the node hand over its leaderships and accept no more. Thread-safe. */
  public void startDraining() {
    reconciler.startDraining();
  }

  /** Returns whether the running peers can continue every group without this node. Thread-safe. */
  public boolean isDrained() {
    return isStopped || reconciler.isDrained();
  }

  /** Returns the status of each open replica. Thread-safe. */
  public List<ReplicaStatus> listReplicas() {
    return supervisors.values().stream()
        .map(ReplicaSupervisor::getReplica)
        .filter(Objects::nonNull)
        .map(Replica::getStatus)
        .toList();
  }

  @Override
  public NodeStatus getLocalStatus() {
    return new NodeStatus(
        config.clusterId(),
        directory.getShardMap(),
        config.name(),
        config.getAddress(),
        membershipWriter.hasJoined(),
        admission.canBootstrap(),
        reconciler.acceptsLeadership(),
        loop.getTimeMillis(),
        reachability,
        membership.listMembers(),
        listReplicas(),
        getLocalDisk(),
        directory.isDataLossAccepted(),
        incarnations.getLocalNumber(),
        incarnations.listIncarnations(transport::findStatus),
        directory.getDirectoryId(),
        transport.listRoundTrips(),
        groups.getAppliedCatalog(),
        stallMeter.getStallPermille(),
        processors.getTaskNanos(),
        retransmissions.getPermille(),
        isCold);
  }

  @Override
  public boolean acceptStatus(NodeStatus status) {
    if (!admission.admitPeer(status, directory.getShardMap(), groups.getCatalog(), isReady)
        || directory.getLostNames().contains(status.name())) {
      return false;
    }
    if (status.hasJoined()) {
      // The map of a creation that has yet to be saved may be replaced by that of another attempt.
      groups.adoptShardMap(status.shardMap());
    }
    groups.adoptCatalog(status.catalog());
    if (status.catalog().conflictsWith(groups.getAppliedCatalog())) {
      // One of the nodes has yet to close the replica of a deleted shard, whose ID is in use again.
      return false;
    }
    if (stopIfReplaced(status) || isReplaced(status)) {
      return false;
    }
    tracker.addMissingConfigurations(status);
    Map<String, Long> previousNumbers = incarnations.getLatestNumbers();
    incarnations.mergeStatus(status, loop.getNanoTime());
    if (!incarnations.isSuperseded() || suspendReplicas()) {
      incarnations.claimName(loop.getNanoTime(), loop.getTimeMillis(), this::listReplicaNames);
    }
    if (!incarnations.getLatestNumbers().equals(previousNumbers)) {
      membershipWriter.saveIncarnations(incarnations.getLatestNumbers());
      transport.broadcastStatus();
    }
    if (!incarnations.isLatest(status)) {
      return false;
    }
    for (StoreMember member : status.members()) {
      if (member.name().equals(config.name())) {
        reportedAddress = member.address();
      }
    }
    if (status.isDataLossAccepted()) {
      recoveringPeerNames.add(status.name());
    } else {
      recoveringPeerNames.remove(status.name());
    }
    membership.setAddress(status.name(), status.address());
    membership.mergeMembers(status.members());
    return true;
  }

  /** Keeps a replaced process from taking the name, and the connections, of its replacement. */
  private boolean isReplaced(NodeStatus peer) {
    return peer.hasJoined()
        && supervisors.values().stream()
            .map(ReplicaSupervisor::getReplica)
            .anyMatch(
                replica ->
                    replica != null && replica.getStatus().hasReplacedVoter(peer.getReplicaId()));
  }

  /** Ends this node if a replica in {@code status} has another voter in its place. */
  private boolean stopIfReplaced(NodeStatus status) {
    ReplicaId localId = new ReplicaId(config.name(), directory.getDirectoryId());
    if (!membershipWriter.hasJoined()
        || status.replicas().stream().noneMatch(replica -> replica.hasReplacedVoter(localId))) {
      return false;
    }
    fatalErrorHandler.accept(
        new IOException(
            ("Store node %s was replaced by one with another data directory, so %s can never be used again."
                    + " Disable the node on this machine. If the replacement is lost, start this one with an empty directory")
                .formatted(config.name(), config.dataDirectory())));
    return true;
  }

  @Override
  public boolean isLatestIncarnation(NodeStatus status) {
    return incarnations.isLatest(status);
  }

  private List<List<String>> listReplicaNames() {
    List<Integer> groupIds = groups.listGroupIds();
    tracker.updatePlacement(
        groupIds, membership.listMembers(), transport.listStatuses(), loop.getNanoTime());
    return groupIds.stream().map(reconciler::getTargetNames).toList();
  }

  /** Starts closing every replica, and returns whether all are closed. */
  private boolean suspendReplicas() {
    if (isStopped) {
      return false;
    }
    boolean areClosed = true;
    for (ReplicaSupervisor supervisor : supervisors.values()) {
      areClosed &= supervisor.suspendReplica();
    }
    return areClosed;
  }

  @Override
  public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
    ReplicaSupervisor supervisor = supervisors.get(groupId);
    if (supervisor == null || placedMembers.isEmpty()) {
      responder.accept(
          PeerTransport.createError(RaftError.EAGAIN, "The node has not joined the cluster"));
    } else {
      supervisor.handleRequest(request, responder);
    }
  }

  @Override
  public void onPeerDisconnected() {
    scheduleElectionCheck(DISCONNECTION_DELAY_NANOS);
  }

  private void scheduleElectionCheck(long delayNanos) {
    electionCheck.cancel();
    electionCheck = loop.schedule(delayNanos, this::checkElections);
  }

  private void checkElections() {
    if (isStopped) {
      return;
    }
    for (ReplicaSupervisor supervisor : supervisors.values()) {
      Replica replica = supervisor.getReplica();
      if (replica != null) {
        replica.checkElection();
      }
    }
    scheduleElectionCheck(Replica.CHECK_INTERVAL_NANOS);
  }

  private Reachability measureReachability() {
    List<NodeStatus> peers =
        transport.listStatuses().stream()
            .filter(peer -> transport.isReachable(peer.name()))
            .toList();
    long leaderCount =
        Stream.concat(
                listReplicas().stream(), peers.stream().flatMap(peer -> peer.replicas().stream()))
            .filter(ReplicaStatus::isLeader)
            .map(ReplicaStatus::groupId)
            .distinct()
            .count();
    List<LinkMessage.Ping> pings =
        servers.stream().flatMap(server -> server.listRecentPings().stream()).toList();
    return Reachability.countPings(
        pings,
        config.zone(),
        listReplicas().stream().map(ReplicaStatus::groupId).toList(),
        peers.size(),
        (int) leaderCount);
  }

  private void runMaintenance() {
    if (isStopped) {
      return;
    }
    Map<String, String> peerAddresses = membership.getPeerAddresses(transport::isConnected);
    diskSpace.startMeasurement();
    processors.updateLoads(loop.getNanoTime());
    context.blockingExecutor().execute(retransmissions::takeSample);
    reachability = measureReachability();
    groups.adoptShardMap(directory.getShardMap());
    groups.followCatalog();
    NodeStatus status = getLocalStatus();
    stopIfReplaced(status);
    status.replicas().forEach(this::updateGroupDisk);
    LinkMessage.ReplicaLocations locations =
        ReplicaStatus.locateReplicas(status, transport.listStatuses());
    servers.forEach(server -> server.setReplicaLocations(locations));
    boolean isLossRecorded = checkLossRecorded(status);
    if (isLossRecorded) {
      recoveringPeerNames.removeIf(name -> transport.findStatus(name) == null);
    }
    if (membershipWriter.updateDirectory(status, isReady && isLossRecorded)) {
      supervisors.values().forEach(ReplicaSupervisor::assignReplica);
    }
    membershipWriter.saveIncarnations(incarnations.getLatestNumbers());
    if (incarnations.isSuperseded()) {
      isReady = false;
      suspendReplicas();
      announceAddresses(reportedAddress, peerAddresses);
    } else if (membershipWriter.hasJoined()) {
      updatePlacement(status);
      announceAddresses(config.getAddress(), peerAddresses);
      supervisors
          .values()
          .forEach(
              supervisor -> reconciler.maintainReplica(supervisor, status, peerAddresses.keySet()));
      boolean wasReady = isReady;
      isReady = checkReadiness(status);
      if (isReady && !wasReady) {
        context.blockingExecutor().execute(this::markCorruptCopiesRecovered);
      }
    }
    reconciler.updateDrainState(status.replicas());
    transport.maintainConnections(peerAddresses);
    // At a fixed interval, the statuses could all meet a throttled peer while it runs.
    loop.schedule(
        ThreadLocalRandom.current()
            .nextLong(MAINTENANCE_INTERVAL_NANOS * 4 / 5, MAINTENANCE_INTERVAL_NANOS * 6 / 5),
        this::runMaintenance);
  }

  private boolean checkReadiness(NodeStatus status) {
    // Only the groups' configurations tell a new node which replicas it lacks.
    List<ReplicaSupervisor> created =
        supervisors.values().stream()
            .filter(supervisor -> !groups.isBeingCreated(supervisor.getGroupId()))
            .toList();
    if (groups.isCurrent()
        && created.stream()
            .map(ReplicaSupervisor::getGroupId)
            .allMatch(tracker::hasConfiguration)) {
      knowsItsReplicas = true;
    }
    return knowsItsReplicas
        && !membership.isRemoved(config.name())
        && created.stream()
            .allMatch(
                supervisor ->
                    !supervisor.isAssigned() || status.hasReadyReplica(supervisor.getGroupId()));
  }

  /** Returns whether every group has had the time to log an accepted data loss. */
  private boolean checkLossRecorded(NodeStatus localStatus) {
    if (!isDataLossAccepted()) {
      leaderStability.reset();
      return false;
    }
    return leaderStability.checkLeaders(
        directory.getShardMap().listGroupIds(),
        Stream.concat(Stream.of(localStatus), transport.listStatuses().stream()).toList(),
        loop.getNanoTime());
  }

  private void markCorruptCopiesRecovered() {
    try {
      directory.getCorruptCopies().markRecovered();
    } catch (IOException error) {
      LOGGER.warn("Cannot move the damaged copies of rebuilt replicas: {}", error.toString());
    }
  }

  private void updatePlacement(NodeStatus localStatus) {
    List<StoreMember> members = membership.listMembers();
    tracker.updatePlacement(
        groups.listGroupIds(),
        members,
        Stream.concat(Stream.of(localStatus), transport.listStatuses().stream()).toList(),
        loop.getNanoTime());
    groups.seedNewShards();
    for (ReplicaSupervisor supervisor : supervisors.values()) {
      // An empty replica would keep the first one from being created here.
      if (!groups.isBeingCreated(supervisor.getGroupId())
          || tracker.hasConfiguration(supervisor.getGroupId())) {
        reconciler.assignTargetReplica(supervisor);
      }
      metrics.updateGroup(supervisor, reconciler.getTargetNames(supervisor.getGroupId()).size());
    }
    hostedShardCount =
        (int)
            Math.max(
                1,
                supervisors.values().stream()
                    .filter(
                        supervisor ->
                            supervisor.isAssigned()
                                && supervisor.getGroupId() != Frame.CONTROL_GROUP_ID)
                    .count());
    if (!members.equals(placedMembers)) {
      placedMembers = members;
      if (membership.isRemoved(config.name())) {
        LOGGER.warn(
            "Store node {} was removed from the cluster and gives up its replicas; its name cannot be used again",
            config.name());
      }
    }
  }

  private void announceAddresses(String localAddress, Map<String, String> peerAddresses) {
    List<String> addresses =
        Stream.concat(Stream.of(localAddress), peerAddresses.values().stream()).sorted().toList();
    if (!addresses.equals(announcedAddresses)) {
      announcedAddresses = addresses;
      servers.forEach(server -> server.setStoreAddresses(addresses));
    }
  }

  /** Ends maintenance and closes all replicas. Must not run on a loop. */
  public void stop() throws IOException {
    stallMeter.close();
    CompletableFuture.runAsync(() -> isStopped = true, loop).join();
    isReady = false;
    membershipWriter.awaitWrite();
    groups.awaitWrite();
    for (ReplicaSupervisor supervisor : supervisors.values()) {
      supervisor.closeReplica();
    }
  }
}
