package dev.leasehold.admin.cluster;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.netty.PortReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command lines of a local cluster's nodes. Changes apply to nodes that start
 * afterwards.
 */
public final class NodeCommandLines {
  private final LocalCluster cluster;
  private volatile BiFunction<LocalNode, LocalNode, String> addressMapper =
      (_, store) -> store.formatAddress();
  private volatile Function<LocalNode, List<String>> extraArguments = _ -> List.of();
  private volatile Function<LocalNode, List<String>> extraJvmOptions = _ -> List.of();

  private volatile @Nullable JvmOptions assumedMachine;

  NodeCommandLines(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Sets the {@code host:port} through which a node (first argument) connects to a store node
   * (second argument), such as that of a proxy.
   */
  public void setAddressMapper(BiFunction<LocalNode, LocalNode, String> mapper) {
    addressMapper = mapper;
  }

  /** Adds arguments to the command of a node. */
  public void setExtraArguments(Function<LocalNode, List<String>> arguments) {
    extraArguments = arguments;
  }

  /** Adds JVM options, which override the defaults. */
  public void setExtraJvmOptions(Function<LocalNode, List<String>> options) {
    extraJvmOptions = options;
  }

  /**
   * Chooses JVM options for {@code machine} instead of this one, and ignores those in the
   * environment.
   */
  public void assumeMachine(JvmOptions machine) {
    assumedMachine = machine;
  }

  /** Returns the command of {@code node}, with its options. */
  public List<String> buildArguments(LocalNode node) {
    List<String> arguments = new ArrayList<>();
    arguments.add(node.role().getLabel());
    arguments.add("--name=" + node.name());
    arguments.add("--port=" + node.port());
    arguments.add("--credentials-dir=" + cluster.getCredentialsDirectory());
    arguments.add("--stores=" + formatStoreAddresses());
    for (LocalNode store : cluster.getStores()) {
      String address =
          store.equals(node) ? store.formatAddress() : addressMapper.apply(node, store);
      if (!address.equals(store.formatAddress())) {
        arguments.add("--connect-via=" + store.formatAddress() + "=" + address);
      }
    }
    if (node.role() != NodeRole.STORE) {
      arguments.add("--admin-token-file=" + cluster.getAdminTokenFile());
      cluster.findGameDirectory().ifPresent(directory -> arguments.add("--game-dir=" + directory));
    } else {
      arguments.add("--cluster-id=" + cluster.getClusterId());
      arguments.add("--shards=" + cluster.getShardCount());
      arguments.add("--data-dir=" + cluster.getDataDirectory(node.name()));
      arguments.add("--http-port=" + node.httpPort());
      if (cluster.isBootstrapping()) {
        arguments.add("--bootstrap");
      }
    }
    arguments.addAll(extraArguments.apply(node));
    return arguments;
  }

  List<String> buildJvmOptions(LocalNode node) {
    List<LocalNode> workers = cluster.getWorkers();
    List<LocalNode> stores = cluster.getStores();
    List<String> overrides = new ArrayList<>(extraJvmOptions.apply(node));
    JvmOptions machine = assumedMachine;
    if (machine == null) {
      machine = JvmOptions.forThisMachine();
      if (cluster.hasReservedPort(node)) {
        overrides.add("-D" + PortReservation.PROPERTY + "=true");
      }
      overrides.addAll(JvmOptions.readOverrides(node.role()));
    }

    if (node.role() == NodeRole.GATEWAY) {
      return machine.selectForGateway(
          cluster.getGateways().size(), workers.size() + stores.size(), overrides);
    }
    return machine.select(node.role(), workers.size(), stores.size(), overrides);
  }

  private String formatStoreAddresses() {
    return cluster.getStores().stream()
        .map(store -> store.name() + "=" + store.formatAddress())
        .collect(Collectors.joining(","));
  }
}
