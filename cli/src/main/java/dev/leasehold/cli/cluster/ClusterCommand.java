package dev.leasehold.cli.cluster;

import dev.leasehold.cli.node.ClusterCreateCommand;
import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Create, start, show or stop a cluster.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterCreateCommand.class,
      ClusterStatusCommand.class,
      ClusterDownCommand.class
    })
public final class ClusterCommand {}
