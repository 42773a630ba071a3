package dev.leasehold.store.node;

import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The damaged data that a node keeps for an operator: at most two copies of each replica.
 * Thread-safe.
 *
 * <p>The first copy since the node was last up to date may hold writes that exist nowhere else, and
 * is never deleted. It is in {@code unrecovered/} until the node is up to date again. Of all other
 * copies, such as damaged snapshots from a peer, only the most recent is kept, in {@code latest/}.
 */
final class CorruptCopies {
  private final Path root;
  private final Path unrecoveredDirectory;
  private final Path latestDirectory;

  CorruptCopies(Path root) {
    this.root = root;
    unrecoveredDirectory = root.resolve("unrecovered");
    latestDirectory = root.resolve("latest");
  }

  /** Moves {@code directory} here and returns its new path. */
  synchronized Path addCopy(Path directory) throws IOException {
    boolean isFirst = Files.notExists(unrecoveredDirectory.resolve(directory.getFileName()));
    return replaceCopy(directory, isFirst ? unrecoveredDirectory : latestDirectory);
  }

  /** Records that every replica of the node is up to date. */
  synchronized void markRecovered() throws IOException {
    for (Path copy : DurableFiles.listDirectory(unrecoveredDirectory)) {
      replaceCopy(copy, latestDirectory);
    }
  }

  private Path replaceCopy(Path source, Path parent) throws IOException {
    if (Files.notExists(parent)) {
      // Only its owner can access a temporary directory, which protects the token keys.
      DurableFiles.createDirectories(root);
      DurableFiles.moveAtomically(Files.createTempDirectory(root, ""), parent);
    }
    Path target = parent.resolve(source.getFileName());
    DurableFiles.deleteRecursively(target);
    DurableFiles.moveAtomically(source, target);
    return target;
  }
}
