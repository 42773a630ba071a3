package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.control.ShardHosts;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.node.NodeCoordinator;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.storage.DiskSpace;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Store nodes in this JVM, with real sockets and files, whose groups are {@link ListStateMachine}s.
 */
final class StoreFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final NettyNetwork network = new NettyNetwork();
  final Map<String, String> addresses = new TreeMap<>();
  final Map<String, StoreNode> nodes = new TreeMap<>();
  final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();

  /** By node name and group ID, as in {@code a/0}. */
  final Map<String, ShardContext> contexts = new ConcurrentHashMap<>();

  /** With the same keys as {@link #contexts}. */
  final Map<String, ListStateMachine> stateMachines = new ConcurrentHashMap<>();

  final Map<String, SimpleMeterRegistry> registries = new TreeMap<>();

  /** By the name of each node with a replica of the control group. */
  final Map<String, ShardHosts> hosts = new ConcurrentHashMap<>();

  final ClusterRouter router;
  long checkpointLogBytes = 20_000;

  /** The heap size that a node assumes at its start, by name. The default is that of this JVM. */
  final Map<String, Long> heapSizes = new TreeMap<>();

  /** Gets the name of a node before it applies an entry, on the group's loop. */
  volatile Consumer<String> applyListener = _ -> {};

  int appendCount;

  private final Path directory;
  private final int shardCount;
  private final NettyEventLoop loop = new NettyEventLoop("client");

  StoreFixture(Path directory, int shardCount, String... names) throws IOException {
    this.directory = directory;
    this.shardCount = shardCount;
    for (String name : names) {
      assignAddress(name);
    }
    router = new ClusterRouter(loop, network, List.copyOf(addresses.values()));
    router.start();
  }

  void assignAddress(String name) {
    addresses.computeIfAbsent(name, _ -> "127.0.0.1:" + Ports.reservePort());
  }

  StoreNodeConfig createConfig(String name, String clusterId, boolean bootstrap) {
    return new StoreNodeConfig(
        name,
        directory.resolve(name),
        clusterId,
        shardCount,
        addresses,
        addresses.get(name),
        null,
        bootstrap,
        checkpointLogBytes,
        null);
  }

  void startNode(StoreNodeConfig config) throws IOException {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    registries.put(config.name(), registry);
    nodes.put(
        config.name(),
        StoreNode.start(
            config,
            network,
            registry,
            fatalErrors::add,
            new StoreNode.StateMachineFactory() {
              @Override
              public long getHeapBytes() {
                return heapSizes.getOrDefault(config.name(), Runtime.getRuntime().maxMemory());
              }

              @Override
              public StateMachine createControlMachine(
                  ShardContext context, ShardHosts shardHosts, StorageView view) {
                hosts.put(config.name(), shardHosts);
                return createStateMachine(context, view);
              }

              @Override
              public StateMachine createStateMachine(ShardContext context, StorageView view) {
                contexts.put(config.name() + "/" + context.shardId(), context);
                ListStateMachine stateMachine =
                    new ListStateMachine(view, () -> applyListener.accept(config.name()));
                stateMachines.put(config.name() + "/" + context.shardId(), stateMachine);
                return stateMachine;
              }
            }));
  }

  /** Always passes the bootstrap flag, which must be harmless once the cluster exists. */
  void startNodes(String... names) throws IOException {
    for (String name : names) {
      startNode(createConfig(name, "test", true));
    }
  }

  /** Mounting a small file system would need privileges, so this replaces the measured file. */
  void setFreeBytes(String name, long freeBytes) throws ReflectiveOperationException {
    Field coordinator = StoreNode.class.getDeclaredField("coordinator");
    Field measuredFile = DiskSpace.class.getDeclaredField("directory");
    Field.setAccessible(new Field[] {coordinator, measuredFile}, true);
    measuredFile.set(
        ((NodeCoordinator) coordinator.get(nodes.get(name))).getDiskSpace(),
        new File(directory.toString()) {
          @Override
          public long getUsableSpace() {
            return freeBytes;
          }
        });
  }

  void stopNodes(String... names) {
    for (String name : names) {
      nodes.remove(name).close();
    }
  }

  void waitUntilReady() throws Exception {
    waitUntil(() -> nodes.values().stream().allMatch(StoreNode::isReady));
  }

  void waitUntil(Callable<Boolean> condition) throws Exception {
    boolean isMet =
        Polling.waitUntil(
            TIMEOUT,
            Duration.ofMillis(20),
            () -> {
              if (condition.call()) {
                return true;
              }
              if (!fatalErrors.isEmpty()) {
                throw new AssertionError("A node reported a fatal error", fatalErrors.peek());
              }
              return false;
            });
    if (!isMet) {
      throw new AssertionError(
          "Condition not met: " + nodes.values().stream().map(StoreNode::listReplicas).toList());
    }
  }

  Optional<String> findLeaderName(int groupId) {
    return nodes.keySet().stream()
        .filter(
            name ->
                nodes.get(name).listReplicas().stream()
                    .anyMatch(replica -> replica.groupId() == groupId && replica.isLeader()))
        .findFirst();
  }

  /** Returns the group's configuration, or an empty one while it is changing or has no leader. */
  GroupConfiguration getConfiguration(int groupId) {
    return nodes.values().stream()
        .flatMap(node -> node.listReplicas().stream())
        .filter(replica -> replica.groupId() == groupId && replica.isStableLeader())
        .map(ReplicaStatus::configuration)
        .findFirst()
        .orElse(GroupConfiguration.EMPTY);
  }

  long countLeaderships(String name) {
    return nodes.get(name).listReplicas().stream().filter(ReplicaStatus::isLeader).count();
  }

  /** Appends to shard 0, and checks each time that it has every element acknowledged before. */
  void appendElements(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      byte[] body = ByteBuffer.allocate(1000).putLong(++appendCount).array();
      assertThat(ByteBuffer.wrap(router.sendRequest(0, body, TIMEOUT).get()).getInt())
          .isEqualTo(appendCount);
    }
  }

  ByteBuffer readShard(Duration timeout) throws Exception {
    return ByteBuffer.wrap(router.sendRequest(0, new byte[0], timeout).get());
  }

  void copyDirectory(String sourceName, String targetName) throws IOException {
    Path source = directory.resolve(sourceName);
    DurableFiles.deleteRecursively(directory.resolve(targetName));
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(targetName).resolve(source.relativize(file)));
      }
    }
  }

  @Override
  public void close() {
    router.close();
    nodes.values().forEach(StoreNode::close);
    loop.close();
    assertThat(fatalErrors).isEmpty();
  }
}
