package dev.leasehold.admin.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file lock by which {@code dev} tells other processes that it runs a cluster's nodes, which have
 * no PID files.
 */
public final class EmbeddedNodesLock {
  private static final String FILE_NAME = "embedded.lock";

  private EmbeddedNodesLock() {}

  /** Holds the lock until the result is closed or the process ends. */
  public static FileChannel acquire(Path clusterDirectory) throws IOException {
    FileChannel file =
        FileChannel.open(
            clusterDirectory.resolve(FILE_NAME),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    file.lock();
    return file;
  }

  /**
   * The holder must not call this, because closing any channel of a file releases the process's
   * lock. It is synchronized because a JVM refuses overlapping locks, even shared ones.
   */
  static synchronized boolean isHeld(Path clusterDirectory) throws IOException {
    try (FileChannel file = FileChannel.open(clusterDirectory.resolve(FILE_NAME))) {
      return file.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
