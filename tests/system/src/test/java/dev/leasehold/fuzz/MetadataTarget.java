package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The container of the identity, vote and lost-nodes files. {@link CodecTarget} covers their
 * content.
 */
final class MetadataTarget extends DamagedFilesTarget {
  private static final byte[] CONTENT = "content".getBytes(UTF_8);

  MetadataTarget(Path directory) {
    super(directory);
  }

  @Override
  protected void writeFiles(Path directory) throws IOException {
    DurableFiles.writeChecked(directory.resolve("identity"), CONTENT);
  }

  @Override
  protected void verifyFiles(Path directory) throws IOException {
    Path file = directory.resolve("identity");
    assertThat(DurableFiles.readChecked(file)).isEqualTo(Files.exists(file) ? CONTENT : null);
  }
}
