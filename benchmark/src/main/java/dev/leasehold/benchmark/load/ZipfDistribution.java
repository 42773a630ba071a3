package dev.leasehold.benchmark.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from {@code [0, size)}, where rank r has the weight {@code (r + 1)^-exponent}. */
public final class ZipfDistribution {
  private final double[] cumulativeWeights;

  public ZipfDistribution(int size, double exponent) {
    this(size, exponent, 1);
  }

  /**
   * Gives the weight of each rank to {@code rankWidth} consecutive ones. A world that is so many
   * times larger then has more hot objects, instead of hotter ones.
   */
  public ZipfDistribution(int size, double exponent, double rankWidth) {
    cumulativeWeights = new double[size];
    double sum = 0;
    for (int rank = 0; rank < size; rank++) {
      sum += Math.pow(Math.floor(rank / rankWidth) + 1, -exponent);
      cumulativeWeights[rank] = sum;
    }
  }

  public int drawRank(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? -index - 1 : index;
  }
}
