package dev.leasehold.benchmark.access;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.admin.data.ImportSession;
import dev.leasehold.admin.data.ImportSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Imports generated JSON Lines in parallel. */
@SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
public final class BulkImport {
  private BulkImport() {}

  /** {@code chunks} maps an index to whole lines, and must return the same ones each time. */
  public static void importChunks(
      TargetCluster cluster, int chunkCount, IntFunction<byte[]> chunks) {
    try {
      OtherInstallation installation = cluster.getOtherInstallation();
      if (installation == null) {
        importDirectly(cluster.getAdminClient(), chunkCount, chunks);
      } else {
        importThroughFile(
            installation, cluster.getLocalCluster().getDirectory(), chunkCount, chunks);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The import was interrupted", e);
    }
  }

  /**
   * The import's requests are not a public interface, so only the nodes' own version may send them.
   */
  private static void importThroughFile(
      OtherInstallation installation, Path directory, int chunkCount, IntFunction<byte[]> chunks)
      throws IOException, InterruptedException {
    Path file = directory.resolve("generated.jsonl");
    try {
      try (OutputStream output = Files.newOutputStream(file);
          var tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
        tasks.runForEach(
            IntStream.range(0, chunkCount).boxed().toList(),
            index -> {
              byte[] lines = chunks.apply(index);
              synchronized (output) {
                output.write(lines);
              }
            });
      }
      installation.importFile(directory, file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** As {@link #importChunks}, for nodes of this version. */
  public static void importDirectly(AdminClient admin, int chunkCount, IntFunction<byte[]> chunks)
      throws IOException, InterruptedException {
    int sourceCount = Math.min(chunkCount, Runtime.getRuntime().availableProcessors());
    List<ImportSource> sources =
        IntStream.range(0, sourceCount)
            .mapToObj(
                index ->
                    new ImportSource(
                        "generated-" + index,
                        () ->
                            concatenateChunks(
                                IntStream.iterate(
                                        index,
                                        chunk -> chunk < chunkCount,
                                        chunk -> chunk + sourceCount)
                                    .mapToObj(chunks)
                                    .iterator())))
            .toList();
    try (var session = new ImportSession(admin)) {
      session.importSources(sources, _ -> {});
    }
  }

  private static InputStream concatenateChunks(Iterator<byte[]> chunks) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return chunks.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(chunks.next());
          }
        });
  }
}
