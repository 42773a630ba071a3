package dev.leasehold.cli.cluster;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Start, show or stop a cluster.",
    subcommands = {ClusterUpCommand.class, ClusterStatusCommand.class, ClusterDownCommand.class})
public final class ClusterCommand {}
