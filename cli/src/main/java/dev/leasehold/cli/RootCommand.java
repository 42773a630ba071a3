package dev.leasehold.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The settings that every command inherits. */
@Command(
    name = "leasehold",
    description = "Runs the scripted objects of a persistent world.",
    version = "leasehold 0.5.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100)
class RootCommand {}
