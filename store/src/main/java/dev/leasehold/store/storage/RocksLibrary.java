package dev.leasehold.store.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Env;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** The native library of RocksDB. */
final class RocksLibrary {
  static {
    // By default RocksDB extracts its library to a file that a killed process leaves behind.
    try {
      Path directory = Files.createTempDirectory("leasehold-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
        RocksDB.loadLibrary();
        // Compactions yield the CPU to the threads that a commit waits for.
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
      } finally {
        DurableFiles.deleteRecursively(directory);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("Cannot extract the RocksDB library to java.io.tmpdir", error);
    }
  }

  private RocksLibrary() {}

  /** The class initializer does the work, once. */
  static void loadLibrary() {}
}
