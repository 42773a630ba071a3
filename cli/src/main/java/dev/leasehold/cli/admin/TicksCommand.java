package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "ticks",
    description = "Pause or resume the ticks of all objects.",
    subcommands = {TicksCommand.Pause.class, TicksCommand.Resume.class})
public final class TicksCommand {
  @Command(name = "pause", description = "Start no more ticks. Calls and timers continue.")
  static final class Pause extends AdminCommand {
    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(client.setTicksPaused(true), "Ticks are paused.");
    }
  }

  @Command(name = "resume", description = "Continue each object with its next tick number.")
  static final class Resume extends AdminCommand {
    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(client.setTicksPaused(false), "Ticks are running.");
    }
  }
}
