package dev.leasehold.cli.admin;

import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dead-letters",
    description = "List, retry or discard messages whose receiver failed.",
    subcommands = {
      DeadLettersCommand.ListDeadLetters.class,
      DeadLettersCommand.Retry.class,
      DeadLettersCommand.Discard.class
    })
public final class DeadLettersCommand {
  @Command(name = "list", description = "List dead letters. With --json, each has its arguments.")
  static final class ListDeadLetters extends AdminCommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      printListing(
          client,
          "/v1/admin/dead-letters?",
          "deadLetters",
          page,
          "id",
          "sender",
          "method",
          "reason",
          "error");
    }
  }

  @Command(
      name = "retry",
      description = "Deliver a dead letter again. It takes effect at most once.")
  static final class Retry extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "ID from 'dead-letters list'.")
    private String id = "";

    @Option(
        names = "--force",
        description =
            "Also retry a handler that had saved turns. Their changes and calls are repeated.")
    private boolean isForced;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/dead-letters/retry", Map.of("id", id, "force", isForced)),
          id + " was delivered.");
    }
  }

  @Command(name = "discard", description = "Delete a dead letter.")
  static final class Discard extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "ID from 'dead-letters list'.")
    private String id = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post("/v1/admin/dead-letters/discard", Map.of("id", id)), id + " was discarded.");
    }
  }
}
