package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "wait-idle",
    description = "Wait until no message, handler or exchange is open.",
    footer = "%nIf ticks send messages, run 'leasehold ticks pause' first.")
public final class WaitIdleCommand extends AdminCommand {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Fail after this time. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    output.print(client.waitUntilIdle(Duration.ofSeconds(timeoutSeconds)), "The world is idle.");
  }
}
