package dev.leasehold.cli.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.server.StoreConnectionOptions;
import dev.leasehold.store.StoreMaintenance;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "create",
    description = "Create an empty cluster on running store nodes that have no data.",
    footer =
        "%nIt changes nothing if a node has data. Options can be set in the environment, as for 'leasehold store'.",
    defaultValueProvider = EnvironmentDefaults.class)
public final class ClusterCreateCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final StoreConnectionOptions connection = new StoreConnectionOptions();

  @Option(
      names = "--timeout-seconds",
      paramLabel = "N",
      description = "Time to wait for the store nodes. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException(
          "--timeout-seconds (%d) must be positive".formatted(timeoutSeconds));
    }
    try (StoreMaintenance maintenance =
        new StoreMaintenance(
            connection.createNetwork(),
            List.copyOf(connection.stores.values()),
            Duration.ofSeconds(timeoutSeconds),
            _ -> {})) {
      String message =
          maintenance.createCluster() ? "The cluster is created." : "The cluster exists already.";
      requireNonNull(spec).commandLine().getOut().println(message);
    }
    return 0;
  }
}
