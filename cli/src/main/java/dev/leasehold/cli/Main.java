package dev.leasehold.cli;

import dev.leasehold.cli.admin.BulkSendCommand;
import dev.leasehold.cli.admin.CallCommand;
import dev.leasehold.cli.admin.DeadLettersCommand;
import dev.leasehold.cli.admin.DeployCommand;
import dev.leasehold.cli.admin.FindCommand;
import dev.leasehold.cli.admin.HandlersCommand;
import dev.leasehold.cli.admin.InspectCommand;
import dev.leasehold.cli.admin.LogsCommand;
import dev.leasehold.cli.admin.MethodCommand;
import dev.leasehold.cli.admin.NodeCommands;
import dev.leasehold.cli.admin.ObjectCommand;
import dev.leasehold.cli.admin.ObjectsCommand;
import dev.leasehold.cli.admin.PromoteCommand;
import dev.leasehold.cli.admin.QuarantineCommand;
import dev.leasehold.cli.admin.ReleasesCommand;
import dev.leasehold.cli.admin.RollbackCommand;
import dev.leasehold.cli.admin.ShardCommand;
import dev.leasehold.cli.admin.TicksCommand;
import dev.leasehold.cli.admin.TokenCommand;
import dev.leasehold.cli.admin.TopCommand;
import dev.leasehold.cli.admin.TraceCommand;
import dev.leasehold.cli.admin.ValidateCommand;
import dev.leasehold.cli.admin.WaitIdleCommand;
import dev.leasehold.cli.cluster.ClusterCommand;
import dev.leasehold.cli.data.AuditCommand;
import dev.leasehold.cli.data.BackupCommand;
import dev.leasehold.cli.data.ExportCommand;
import dev.leasehold.cli.data.HistoryCommand;
import dev.leasehold.cli.data.ImportCommand;
import dev.leasehold.cli.data.LedgerCommand;
import dev.leasehold.cli.data.RestoreCommand;
import dev.leasehold.cli.demo.DemoCommand;
import dev.leasehold.cli.node.CertificatesCommand;
import dev.leasehold.cli.node.DevCommand;
import dev.leasehold.cli.node.GatewayCommand;
import dev.leasehold.cli.node.StoreCommand;
import dev.leasehold.cli.node.WorkerCommand;
import java.security.Security;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code leasehold} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    subcommands = {
      InitCommand.class,
      DevCommand.class,
      DemoCommand.class,
      ClusterCommand.class,
      StoreCommand.class,
      WorkerCommand.class,
      GatewayCommand.class,
      CertificatesCommand.class,
      ValidateCommand.class,
      DeployCommand.class,
      PromoteCommand.class,
      RollbackCommand.class,
      ReleasesCommand.class,
      CallCommand.class,
      InspectCommand.class,
      ObjectsCommand.class,
      ObjectCommand.class,
      FindCommand.class,
      BulkSendCommand.class,
      LogsCommand.class,
      TopCommand.class,
      TraceCommand.class,
      TicksCommand.class,
      MethodCommand.class,
      WaitIdleCommand.class,
      QuarantineCommand.class,
      DeadLettersCommand.class,
      HandlersCommand.class,
      TokenCommand.class,
      NodeCommands.class,
      ShardCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      AuditCommand.class,
      HistoryCommand.class,
      LedgerCommand.class,
    })
public final class Main extends RootCommand {
  private static final String DNS_CACHE_SECONDS = "1";

  private Main() {}

  public static void main(String[] arguments) {
    // A restarted node may have a new address. By default the JVM would use the old one for 30 s.
    Security.setProperty("networkaddress.cache.ttl", DNS_CACHE_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", DNS_CACHE_SECONDS);
    System.exit(selectCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments));
  }

  /** Returns the command tree. Tests redirect its output and execute it in their own process. */
  public static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new Main());
    loadExtensionCommands().forEach(commandLine::addSubcommand);
    return configure(
        commandLine
            .addSubcommand(CommandLine.HelpCommand.class)
            .addSubcommand(AutoComplete.GenerateCompletion.class));
  }

  /**
   * Builds only the subtree of {@code commandName} where that suffices, because reflection over all
   * commands is slow.
   */
  private static CommandLine selectCommandLine(String commandName) {
    return Stream.concat(
            Stream.of(Main.class.getAnnotation(Command.class).subcommands()),
            loadExtensionCommands())
        .filter(type -> type.getAnnotation(Command.class).name().equals(commandName))
        .findFirst()
        .map(type -> configure(new CommandLine(new RootCommand()).addSubcommand(type)))
        .orElseGet(Main::createCommandLine);
  }

  private static Stream<Class<?>> loadExtensionCommands() {
    return ServiceLoader.load(ExtensionCommand.class).stream().map(ServiceLoader.Provider::type);
  }

  private static CommandLine configure(CommandLine commandLine) {
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Failures::reportUsageError)
        .setExecutionExceptionHandler(Failures::reportFailure);
  }
}
