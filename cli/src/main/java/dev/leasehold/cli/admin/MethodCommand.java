package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "method",
    description = "Disable or enable a method on all objects of a type.",
    subcommands = {MethodCommand.Disable.class, MethodCommand.Enable.class})
public final class MethodCommand {
  @Command(
      name = "disable",
      description = "Refuse new calls of a method. The setting outlasts deployments.")
  static final class Disable extends AdminCommand {
    @Parameters(paramLabel = "TYPE.METHOD", description = "For example shop.buy.")
    private String method = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/methods", Map.of("method", method, "disabled", true)),
          method + " is disabled.");
    }
  }

  @Command(name = "enable", description = "Accept calls of a disabled method again.")
  static final class Enable extends AdminCommand {
    @Parameters(paramLabel = "TYPE.METHOD", description = "For example shop.buy.")
    private String method = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/methods", Map.of("method", method, "disabled", false)),
          method + " is enabled.");
    }
  }
}
