package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.data.CutRetries;
import dev.leasehold.admin.data.Exporter;
import dev.leasehold.admin.data.RuntimeFile;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import dev.leasehold.object.audit.AuditReport;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Write every object of one consistent cut to a JSON Lines file.",
    footer =
        "%nThe file cannot hold messages or suspended handlers, so in a running world new calls and ticks are delayed until those have finished.")
public final class ExportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description =
          "The file to create. It appears only when it is complete. Call IDs, destroyed IDs, dead letters, quarantines, disabled methods, event numbers, versions and move histories go to FILE.runtime.")
  private Path file = Path.of("");

  @Option(
      names = "--omit-open-work",
      description =
          "Delay nothing, and leave open messages and handlers out. Items and balances still add up.")
  private boolean omitsOpenWork;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    PrintWriter errors = output.getErrorWriter();

    AuditReport report =
        CutRetries.runWithRetries(output.getErrorWriter()::println, () -> writeFiles(client));
    if (!report.ok()) {
      report
          .violations()
          .forEach(
              violation ->
                  errors.println("warning: " + Table.escapeControlCharacters(violation.message())));
      errors.println(
          "warning: the world has "
              + report.violationCount()
              + " violations; run 'leasehold audit'.");
    }
    output.print(
        JsonNodeFactory.instance.objectNode().put("objectCount", report.objectCount()),
        "Exported "
            + report.objectCount()
            + " objects to "
            + file
            + ". Keep "
            + RuntimeFile.getDefaultPath(file)
            + " beside it.");
    return 0;
  }

  private AuditReport writeFiles(AdminClient client) throws IOException, InterruptedException {
    Path partial =
        Files.createTempFile(
            file.toAbsolutePath().resolveSibling("").toRealPath(),
            "." + file.getFileName(),
            ".partial");
    Path partialRuntime =
        Files.createTempFile(partial.resolveSibling(""), "." + file.getFileName(), ".partial");
    try (FileOutputStream stream = new FileOutputStream(partial.toFile());
        FileOutputStream runtimeStream = new FileOutputStream(partialRuntime.toFile())) {
      OutputStream buffered = new BufferedOutputStream(stream, 1 << 20);
      AuditReport report =
          Exporter.exportWorld(
              client, omitsOpenWork, buffered, runtimeStream, output.getErrorWriter()::println);
      buffered.flush();
      stream.getFD().sync();
      runtimeStream.getFD().sync();
      Files.move(
          partialRuntime, RuntimeFile.getDefaultPath(file), StandardCopyOption.REPLACE_EXISTING);
      Files.move(partial, file);
      try (FileChannel parent = FileChannel.open(partial.resolveSibling(""))) {
        parent.force(true);
      }
      return report;
    } finally {
      Files.deleteIfExists(partial);
      Files.deleteIfExists(partialRuntime);
    }
  }
}
