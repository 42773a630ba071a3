package dev.leasehold.cli;

import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code leasehold} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "leasehold",
    description = "Runs the scripted objects of a persistent world.",
    version = "leasehold 0.1.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    // To add a command, add one line here.
    subcommands = {
      CommandLine.HelpCommand.class,
      AutoComplete.GenerateCompletion.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the command tree. Tests redirect its output and execute it in their own process. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Failures::reportUsageError)
        .setExecutionExceptionHandler(Failures::reportFailure);
  }
}
