package dev.leasehold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.testkit.cluster.AdminClient;
import dev.leasehold.testkit.cluster.PrivateFiles;
import dev.leasehold.testkit.data.ImportSource;
import dev.leasehold.testkit.data.Importer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Create objects from a JSON Lines file.",
    footer =
        "%nThe whole file is checked before anything is written. Existing objects stay as they are, so an interrupted import can be run again. Ticks are paused until it has finished.")
public final class ImportCommand implements Callable<Integer> {
  private static final int LISTED_ID_COUNT = 5;

  @Parameters(paramLabel = "FILE", description = "One object per line, or - for standard input.")
  private Path file = Path.of("");

  @Option(names = "--dry-run", description = "Check the file and write nothing.")
  private boolean isDryRun;

  @Option(
      names = "--keep-ticking",
      description =
          "Do not pause ticks. Safe if no tick calls an object of the file before it is imported.")
  private boolean keepsTicking;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    if (Files.isRegularFile(file)) {
      importFile(client, file);
      return 0;
    }
    // The import reads its input twice, which a pipe does not allow.
    Path copy = Files.createTempFile("leasehold-", ".jsonl");
    try {
      try (InputStream input =
              file.toString().equals("-") ? System.in : Files.newInputStream(file);
          OutputStream copyStream = Files.newOutputStream(copy)) {
        input.transferTo(copyStream);
      }
      importFile(client, copy);
    } finally {
      Files.delete(copy);
    }
    return 0;
  }

  private void importFile(AdminClient client, Path input) throws IOException, InterruptedException {
    Importer importer =
        new Importer(
            client,
            List.of(new ImportSource(file.toString(), () -> Files.newInputStream(input))),
            output.getErrorWriter()::println);
    int objectCount = importer.checkLines();
    if (isDryRun) {
      output.print(
          JsonNodeFactory.instance.objectNode().put("objectCount", objectCount),
          "The file has " + objectCount + " valid objects. Nothing was written.");
      return;
    }
    Importer.Result result =
        keepsTicking ? importer.writeObjects() : writeWithTicksPaused(client, importer);
    List<String> existingIds = result.existingObjectIds();
    String text = "Imported " + result.importedCount() + " objects.";
    if (!existingIds.isEmpty()) {
      text +=
          " %d already existed and were left unchanged: %s%s"
              .formatted(
                  existingIds.size(),
                  String.join(", ", existingIds.stream().limit(LISTED_ID_COUNT).toList()),
                  existingIds.size() > LISTED_ID_COUNT ? ", ..." : "");
    }
    output.print(
        JsonNodeFactory.instance
            .objectNode()
            .put("objectCount", objectCount)
            .put("importedCount", result.importedCount())
            .put("existingCount", existingIds.size()),
        text);
  }

  /**
   * Ticks stay paused after an interruption. A marker file lets the next run tell that pause from
   * an operator's.
   */
  private Importer.Result writeWithTicksPaused(AdminClient client, Importer importer)
      throws IOException, InterruptedException {
    UUID importKey =
        UUID.nameUUIDFromBytes(
            (client.getToken() + file.toAbsolutePath().normalize()).getBytes(UTF_8));
    Path marker =
        Path.of(System.getProperty("java.io.tmpdir"), "leasehold-import-" + importKey + ".paused");
    if (!client.get("/v1/admin/idle").path("ticksPaused").asBoolean()) {
      PrivateFiles.write(
          marker, "An unfinished import paused the ticks of " + client.getUrls().getFirst());
      client.setTicksPaused(true);
    }
    Importer.Result result;
    try {
      result = importer.writeObjects();
    } catch (IOException error) {
      output
          .getErrorWriter()
          .println(
              "The import is incomplete and ticks are paused. Run it again, or run 'leasehold ticks resume'.");
      throw error;
    }
    if (Files.exists(marker)) {
      client.setTicksPaused(false);
      Files.deleteIfExists(marker);
    } else {
      output
          .getErrorWriter()
          .println("Ticks were paused before the import; 'leasehold ticks resume' starts them.");
    }
    return result;
  }
}
