package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import dev.leasehold.gateway.forwarding.TypeCalls;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.index.BulkSend;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bulk-send",
    description = "Start, list or cancel sends to all objects of a type.",
    subcommands = {
      BulkSendCommand.Start.class,
      BulkSendCommand.ListJobs.class,
      BulkSendCommand.Cancel.class
    })
public final class BulkSendCommand {
  private static String formatJobs(List<JsonNode> jobs) {
    return Table.format(jobs, "job", "type", "method", "status", "sentCount", "error");
  }

  @Command(
      name = "start",
      description = "Run a method once on every existing object of a type, in the background.",
      footer =
          "%nExample: leasehold bulk-send start player receiveMail '{\"text\": \"Hello\"}' --wait")
  static final class Start extends AdminCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Parameters(index = "0", paramLabel = "TYPE", description = "The receivers' type.")
    private String type = "";

    @Parameters(index = "1", paramLabel = "METHOD", description = "Name of a method.")
    private String method = "";

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "JSON",
        description = "Arguments, or @FILE, or - for standard input. Default: {}.")
    private String arguments = "{}";

    @Option(names = "--rate", paramLabel = "N", description = "At most N objects per second.")
    private @Nullable Integer ratePerSecond;

    @Option(
        names = "--call-id",
        paramLabel = "ID",
        description = "Call ID, which makes it safe to repeat the command. Default: a new UUIDv7.")
    private String callId =
        CallIds.createUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());

    @Option(
        names = "--wait",
        description = "Return when the job has ended; fail unless it is done.")
    private boolean waitsForEnd;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      ObjectNode request =
          AdminClient.JSON
              .createObjectNode()
              .put("method", method)
              .put("ratePerSecond", ratePerSecond)
              .putRawValue("args", JsonArguments.read(arguments));
      JsonNode progress =
          new RetriedCall(
                  client,
                  TypeCalls.ID_PREFIX + type,
                  TypeCalls.SEND,
                  callId,
                  /* isSuppliedId= */ true,
                  null)
              .run(request, output.getErrorWriter())
              .path("result");
      String jobId = progress.path("job").asText();
      if (waitsForEnd && !output.isJson()) {
        output.getErrorWriter().println("Started " + jobId);
      }
      while (waitsForEnd && progress.path("status").asText().equals("running")) {
        Thread.sleep(POLL_INTERVAL);
        progress = callJob(client, jobId, "getProgress", output);
      }
      output.print(progress, formatJobs(List.of(progress)));
      if (waitsForEnd && !progress.path("status").asText().equals("done")) {
        throw new IOException(jobId + " has ended as " + progress.path("status").asText());
      }
    }
  }

  @Command(name = "list", description = "List the jobs of the last 7 days, with their progress.")
  static final class ListJobs extends AdminCommand {
    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode listing = client.get("/v1/admin/bulk-sends");
      output.print(listing, formatJobs(listing.path("jobs").valueStream().toList()));
    }
  }

  @Command(name = "cancel", description = "Stop a job. The messages that it has sent still arrive.")
  static final class Cancel extends AdminCommand {
    @Parameters(paramLabel = "JOB", description = "ID from 'bulk-send list'.")
    private String jobId = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      if (!BulkSend.isJobId(jobId)) {
        throw new IOException(
            "JOB (%s) must begin with %s".formatted(jobId, BulkSend.getJobId("")));
      }
      JsonNode progress = callJob(client, jobId, "cancel", output);
      output.print(progress, formatJobs(List.of(progress)));
    }
  }

  private static JsonNode callJob(
      AdminClient client, String jobId, String method, OutputOptions output)
      throws IOException, InterruptedException {
    String callId = CallIds.createUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());
    return new RetriedCall(client, jobId, method, callId, /* isSuppliedId= */ false, null)
        .run(Map.of(), output.getErrorWriter())
        .path("result");
  }
}
