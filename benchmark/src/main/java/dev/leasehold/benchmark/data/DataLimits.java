package dev.leasehold.benchmark.data;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The least time in which this machine can handle a JSON Lines file.
 *
 * @param parseSeconds to tokenize it once on all processors
 * @param writeSeconds to write and sync it once
 */
record DataLimits(double parseSeconds, double writeSeconds) {
  private static final int MAX_SAMPLE_BYTES = 256 << 20;

  /** Extrapolates from the start of {@code file}, and writes a temporary file beside it. */
  static DataLimits measureLimits(Path file) throws IOException {
    byte[] sample;
    try (var input = Files.newInputStream(file)) {
      sample = input.readNBytes(MAX_SAMPLE_BYTES);
    }
    int length = sample.length;
    while (sample[length - 1] != '\n') {
      length--;
    }
    double secondsPerSampleNano = (double) Files.size(file) / length / 1e9;
    long parseNanos = Math.min(timeParsing(sample, length), timeParsing(sample, length));

    long startNanos = System.nanoTime();
    try (FileChannel channel =
            FileChannel.open(
                file.resolveSibling("write-probe"),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        OutputStream output = Channels.newOutputStream(channel)) {
      output.write(sample, 0, length);
      channel.force(true);
      return new DataLimits(
          secondsPerSampleNano * parseNanos / Runtime.getRuntime().availableProcessors(),
          secondsPerSampleNano * (System.nanoTime() - startNanos));
    }
  }

  /**
   * Returns the limit of a command that reads the data once and writes {@code copyCount} copies.
   */
  double computeSeconds(int copyCount) {
    return Math.max(parseSeconds, copyCount * writeSeconds);
  }

  private static long timeParsing(byte[] sample, int length) throws IOException {
    long startNanos = System.nanoTime();
    try (JsonParser parser = new JsonFactory().createParser(sample, 0, length)) {
      while (parser.nextToken() != null) {
        parser.finishToken();
      }
    }
    return System.nanoTime() - startNanos;
  }
}
