import java.lang.management.ManagementFactory;

/**
 * Compares ways of preparing and sharing log files. Run it with {@code java LogSyncBenchmark.java
 * DIRECTORY}; it is independent of the project's code. Results: journal/decisions/store/store-commit-cost.md.
 */
static final int FILE_BYTES = 16 << 20;

void main(String[] arguments) throws Exception {
  Path directory = Path.of(arguments[0]);
  for (int round = 0; round < 3; round++) {
    measureSyncs(directory, "growing file", 0, 1, 4 << 10);
    measureSyncs(directory, "zero-filled in 1 MB writes", 1 << 20, 1, 4 << 10);
    measureSyncs(directory, "zero-filled in 4 KB writes", 4 << 10, 1, 4 << 10);
    measureSyncs(directory, "4 logs, 16 KB each", 4 << 10, 4, 16 << 10);
    measureSyncs(directory, "1 log, 2 x 16 KB per sync", 4 << 10, 1, 32 << 10);
    measureSyncs(directory, "1 log, 4 x 16 KB per sync", 4 << 10, 1, 64 << 10);
  }
}

void measureSyncs(Path directory, String label, int fillBytes, int fileCount, int writeBytes)
    throws Exception {
  LongAdder syncCount = new LongAdder();
  LongAdder cpuNanos = new LongAdder();
  LongAdder elapsedNanos = new LongAdder();
  List<Callable<Void>> writers = new ArrayList<>();
  for (int index = 0; index < fileCount; index++) {
    Path file = Files.createTempFile(directory, "", ".log");
    FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
    ByteBuffer zeros = ByteBuffer.allocateDirect(fillBytes);
    while (fillBytes > 0 && channel.position() < FILE_BYTES) {
      channel.write(zeros.clear());
    }
    channel.force(true);
    writers.add(
        () -> {
          ByteBuffer data = ByteBuffer.allocateDirect(writeBytes);
          long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          long startNanos = System.nanoTime();
          for (long offset = 0; System.nanoTime() - startNanos < 250e6; offset += writeBytes) {
            channel.write(data.clear(), fillBytes == 0 ? offset : offset % FILE_BYTES);
            channel.force(false);
            syncCount.increment();
          }
          elapsedNanos.add(System.nanoTime() - startNanos);
          cpuNanos.add(
              ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos);
          channel.close();
          Files.delete(file);
          return null;
        });
  }
  try (ExecutorService executor = Executors.newFixedThreadPool(fileCount)) {
    for (Future<Void> result : executor.invokeAll(writers)) {
      result.get();
    }
  }
  System.out.printf(
      "%-28s %5d us per sync, %4d us of CPU per sync%n",
      label, elapsedNanos.sum() / syncCount.sum() / 1000, cpuNanos.sum() / syncCount.sum() / 1000);
}
