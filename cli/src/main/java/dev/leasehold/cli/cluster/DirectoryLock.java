package dev.leasehold.cli.cluster;

import dev.leasehold.admin.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Admits one of {@code dev}, {@code cluster up} and {@code cluster down} per data directory. Two at
 * once could start a node twice and record the PID of the process that fails.
 */
public final class DirectoryLock {
  private DirectoryLock() {}

  /** Creates {@code directory} if necessary, and locks it until the result is closed. */
  public static FileChannel acquire(Path directory) throws IOException {
    PrivateFiles.createDirectories(directory);
    FileChannel file =
        FileChannel.open(
            directory.resolve("command.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      file.close();
      throw new IOException(
          directory + " is in use by a running 'leasehold dev' or 'leasehold cluster' command");
    }
    return file;
  }
}
