package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.testkit.cluster.AdminClient;
import dev.leasehold.testkit.data.Exporter;
import dev.leasehold.worker.audit.AuditReport;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Write every object of one consistent cut to a JSON Lines file.",
    footer =
        "%nThe file has no messages or suspended handlers. For an exact copy, run 'ticks pause' and 'wait-idle' first, or use 'backup'.")
public final class ExportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "The file to create. It appears only when it is complete.")
  private Path file = Path.of("");

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    PrintWriter errors = output.getErrorWriter();
    if (!client.get("/v1/admin/idle").path("idle").asBoolean()) {
      errors.println(
          "warning: the world is not idle. Items and balances will be consistent, but open messages and handlers are not exported.");
    }
    AuditReport report = CutRetries.runWithRetries(output, () -> writeFile(client));
    if (!report.ok()) {
      errors.println(
          "warning: the world has "
              + report.violationCount()
              + " custody violations; run 'leasehold audit'.");
    }
    output.print(
        JsonNodeFactory.instance.objectNode().put("objectCount", report.objectCount()),
        "Exported " + report.objectCount() + " objects to " + file + ".");
    return 0;
  }

  private AuditReport writeFile(AdminClient client) throws IOException, InterruptedException {
    Path partial =
        Files.createTempFile(
            file.toAbsolutePath().resolveSibling("").toRealPath(),
            "." + file.getFileName(),
            ".partial");
    try (FileOutputStream stream = new FileOutputStream(partial.toFile())) {
      OutputStream buffered = new BufferedOutputStream(stream, 1 << 20);
      AuditReport report = Exporter.exportWorld(client, buffered, output.getErrorWriter()::println);
      buffered.flush();
      stream.getFD().sync();
      Files.move(partial, file);
      return report;
    } finally {
      Files.deleteIfExists(partial);
    }
  }
}
