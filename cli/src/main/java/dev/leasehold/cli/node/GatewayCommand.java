package dev.leasehold.cli.node;

import dev.leasehold.server.GatewayOptions;
import dev.leasehold.server.GatewayProcess;
import dev.leasehold.server.NodeOptions;
import dev.leasehold.server.NodeProcesses;
import dev.leasehold.server.logging.LogConfigurator;
import dev.leasehold.server.logging.OutOfMemoryExit;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "gateway",
    description = "Run one gateway, which serves the API and executes no objects.",
    footer = EnvironmentDefaults.HELP,
    defaultValueProvider = EnvironmentDefaults.class)
public final class GatewayCommand implements Callable<Integer> {
  @Mixin private final NodeOptions node = new NodeOptions();
  @Mixin private final GatewayOptions options = new GatewayOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LogConfigurator.useJsonLines(node.name);
    OutOfMemoryExit.install();
    GatewayProcess gateway = new GatewayProcess(node, options);
    NodeProcesses.runUntilSignal(gateway::drain, gateway);
    return 0;
  }
}
