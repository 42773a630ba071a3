import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToDoubleFunction;

/**
 * Measures dependent loads, sequential writes and arithmetic, on one thread and on all. Run it with
 * {@code java -Xmx24g -XX:+UseTransparentHugePages MemoryBenchmark.java}.
 */
public final class MemoryBenchmark {
  private static final int ELEMENT_COUNT = 64 << 20;
  private static final int ELEMENTS_PER_LINE = 16;
  private static final int LOAD_COUNT = 3_000_000;
  private static volatile long sink;

  public static void main(String[] arguments) throws InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int[][] arrays = new int[coreCount][ELEMENT_COUNT];
    for (int threadCount : new int[] {1, coreCount / 2, coreCount}) {
      int[][] used = Arrays.copyOf(arrays, threadCount);
      System.out.printf("%d threads:", threadCount);
      for (int kibibytes : new int[] {256, 2048, 16_384, 262_144}) {
        System.out.printf(" load in %d KiB %.0f ns;", kibibytes, computeMean(used, array -> timeLoad(array, kibibytes * 16)));
      }
      System.out.printf(" writes %.1f GB/s in all;", threadCount * computeMean(used, MemoryBenchmark::measureWrites));
      System.out.printf(" arithmetic %.2f ns%n", computeMean(used, _ -> timeArithmetic()));
    }
  }

  private static double computeMean(int[][] arrays, ToDoubleFunction<int[]> measurement) throws InterruptedException {
    try (var threads = Executors.newCachedThreadPool()) {
      return threads.invokeAll(Arrays.stream(arrays).<Callable<Double>>map(array -> () -> measurement.applyAsDouble(array)).toList())
          .stream().mapToDouble(Future::resultNow).average().orElseThrow();
    }
  }

  private static double timeLoad(int[] array, int lineCount) {
    var random = new SplittableRandom(1);
    array[0] = 0;
    for (int line = 1; line < lineCount; line++) {
      int earlier = random.nextInt(line) * ELEMENTS_PER_LINE;
      array[line * ELEMENTS_PER_LINE] = array[earlier];
      array[earlier] = line * ELEMENTS_PER_LINE;
    }
    long startNanos = System.nanoTime();
    int index = 0;
    for (int count = 0; count < LOAD_COUNT; count++) {
      index = array[index];
    }
    sink = index;
    return (double) (System.nanoTime() - startNanos) / LOAD_COUNT;
  }

  private static double measureWrites(int[] array) {
    long startNanos = System.nanoTime();
    for (int pass = 1; pass <= 4; pass++) {
      Arrays.fill(array, pass);
    }
    return 4.0 * Integer.BYTES * ELEMENT_COUNT / (System.nanoTime() - startNanos);
  }

  private static double timeArithmetic() {
    var random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    long sum = 0;
    for (int count = 0; count < 500_000_000; count++) {
      sum += random.nextLong();
    }
    sink = sum;
    return (System.nanoTime() - startNanos) / 5e8;
  }
}
