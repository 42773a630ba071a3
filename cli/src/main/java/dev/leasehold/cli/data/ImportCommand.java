package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.data.CutRetries;
import dev.leasehold.admin.data.ImportCanceller;
import dev.leasehold.admin.data.ImportInput;
import dev.leasehold.admin.data.ImportSession;
import dev.leasehold.admin.data.ImportSource;
import dev.leasehold.admin.data.Importer;
import dev.leasehold.admin.data.RuntimeFile;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.transport.machine.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Create objects from a JSON Lines file.",
    footer =
        "%nThe whole file is checked before anything is written. Objects that an import has created stay as they are, so an interrupted import can be run again. Calls to an object of the file wait until it is imported.")
public final class ImportCommand implements Callable<Integer> {
  private static final int LISTED_ID_COUNT = 5;

  private interface SourceTask<T> {
    T run(List<ImportSource> sources) throws IOException, InterruptedException;
  }

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "One object per line, or - for standard input.")
  private @Nullable Path file;

  @Option(
      names = "--runtime-file",
      paramLabel = "PATH",
      description =
          "The call IDs, destroyed IDs, dead letters, quarantines, disabled methods, event numbers, versions and move histories of an export. Default: FILE.runtime, if it exists.")
  private @Nullable Path runtimeFile;

  @Option(
      names = "--skip-runtime-check",
      description =
          "Import an export that was edited, whose runtime file is missing, or whose clocks were ahead. Without the right runtime file, calls can run twice or be lost, and destroyed objects can return.")
  private boolean skipsRuntimeCheck;

  @Option(names = "--dry-run", description = "Check the file and write nothing.")
  private boolean isDryRun;

  @Option(
      names = "--skip-existing",
      description =
          "Skip the lines of objects that a call or script has created, instead of refusing the file.")
  private boolean skipsExisting;

  @Option(
      names = "--cancel",
      description =
          "Instead of importing, release the IDs that interrupted imports have not written.")
  private boolean cancelsImports;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cancelsImports ? (file != null || isDryRun || runtimeFile != null) : file == null) {
      throw new IllegalArgumentException("give either FILE [--dry-run] or --cancel");
    }
    if (runtimeFile == null && file != null && Files.exists(RuntimeFile.getDefaultPath(file))) {
      runtimeFile = RuntimeFile.getDefaultPath(file);
    }
    RuntimeFile verifiedRuntimeFile = runtimeFile == null ? null : new RuntimeFile(runtimeFile);
    AdminClient client = cluster.createAdminClient();
    Consumer<String> progress = output.getErrorWriter()::println;
    if (file == null) {
      printCancellation(
          CutRetries.runWithRetries(
              output.getErrorWriter()::println,
              () -> ImportCanceller.cancelImports(client, progress)));
    } else if (isDryRun) {
      int objectCount =
          runOnFile(
              file,
              sources ->
                  new Importer(
                          client,
                          new ImportInput(
                              sources, verifiedRuntimeFile, skipsRuntimeCheck, skipsExisting),
                          progress)
                      .checkLines());
      output.print(
          JsonNodeFactory.instance.objectNode().put("objectCount", objectCount),
          "The file has " + objectCount + " valid objects. Nothing was written.");
    } else {
      try (ImportSession session = new ImportSession(client)) {
        printResult(
            runOnFile(
                file,
                sources ->
                    session.importObjects(
                        new ImportInput(
                            sources, verifiedRuntimeFile, skipsRuntimeCheck, skipsExisting),
                        progress)));
      }
    }
    return 0;
  }

  private static <T> T runOnFile(Path file, SourceTask<T> task)
      throws IOException, InterruptedException {
    if (Files.isRegularFile(file)) {
      return task.run(List.of(new ImportSource(file.toString(), () -> Files.newInputStream(file))));
    }
    // The import reads its input twice, which a pipe does not allow.
    Path copy = Files.createTempFile("leasehold-", ".jsonl");
    try {
      try (InputStream input = file.toString().equals("-") ? System.in : TextFiles.openFile(file);
          OutputStream copyStream = Files.newOutputStream(copy)) {
        input.transferTo(copyStream);
      }
      return task.run(List.of(new ImportSource(file.toString(), () -> Files.newInputStream(copy))));
    } finally {
      Files.delete(copy);
    }
  }

  private void printResult(Importer.Result result) {
    List<String> existingIds = result.existingObjectIds();
    String text = "Imported " + result.importedCount() + " objects.";
    if (!existingIds.isEmpty()) {
      text +=
          " %d already existed and were left unchanged: %s"
              .formatted(existingIds.size(), abbreviateIds(existingIds));
    }
    List<String> destroyedIds = result.destroyedObjectIds();
    if (!destroyedIds.isEmpty()) {
      text +=
          " %d were destroyed and stay so: %s"
              .formatted(destroyedIds.size(), abbreviateIds(destroyedIds));
    }
    output.print(
        JsonNodeFactory.instance
            .objectNode()
            .put("objectCount", result.importedCount() + existingIds.size() + destroyedIds.size())
            .put("importedCount", result.importedCount())
            .put("existingCount", existingIds.size())
            .put("destroyedCount", destroyedIds.size()),
        text);
  }

  private void printCancellation(ImportCanceller.Result result) {
    List<String> holders = result.reservedHolders();
    String text = "Released " + result.releasedCount() + " IDs.";
    if (!holders.isEmpty()) {
      text +=
          " %d hold imported items, and stay reserved until their lines are imported with those of the items: %s"
              .formatted(holders.size(), abbreviateIds(holders));
    }
    if (!result.reservedFeeds().isEmpty()) {
      text +=
          " These feeds stay reserved until their lines are imported, or their consumers would delete all entries: "
              + abbreviateIds(result.reservedFeeds());
    }
    if (!result.reservedSegments().isEmpty()) {
      text +=
          " These segments stay reserved until their lines are imported, or their queues would lose entries: "
              + abbreviateIds(result.reservedSegments());
    }
    output.print(new ObjectMapper().valueToTree(result), text);
  }

  private static String abbreviateIds(List<String> ids) {
    return String.join(", ", ids.stream().limit(LISTED_ID_COUNT).toList())
        + (ids.size() > LISTED_ID_COUNT ? ", ..." : "");
  }
}
