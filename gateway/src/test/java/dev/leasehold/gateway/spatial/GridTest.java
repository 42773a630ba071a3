package dev.leasehold.gateway.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridTest {
  private static final int STRIDE = SpatialUpdate.COORDINATE_COUNT;

  /** The worlds are flat or deep, tiny or as large as an int, and have outliers and hidden rows. */
  @Test
  void findsExactlyTheRowsWithinRadius() {
    SplittableRandom random = new SplittableRandom(1);
    Grid grid = new Grid();
    VisibleEntities result = new VisibleEntities(new Space(null, null));
    long foundCount = 0;
    for (int round = 0; round < 3000; round++) {
      long radius = random.nextLong(1, 2L << random.nextInt(34));
      int rowCount = random.nextInt(1, 300);
      int[] coordinates = drawCoordinates(random, rowCount, radius);
      grid.indexRows(coordinates, rowCount, Math.max(1, radius >> random.nextInt(2)));
      for (int search = 0; search < 5; search++) {
        int offset = random.nextInt(rowCount) * STRIDE;
        int[] center = Arrays.copyOfRange(coordinates, offset, offset + STRIDE);
        result.clear();
        if (grid.isNear(center, radius)) {
          grid.findRows(coordinates, center, radius, result);
        }

        assertThat(Arrays.stream(result.rows, 0, result.count).sorted().toArray())
            .as("round %d", round)
            .isEqualTo(
                IntStream.range(0, rowCount)
                    .filter(row -> isWithin(coordinates, row, center, radius))
                    .toArray());
        foundCount += result.count;
      }
    }
    assertThat(foundCount).isGreaterThan(100_000);
  }

  private static int[] drawCoordinates(SplittableRandom random, int rowCount, long radius) {
    int[] coordinates = new int[rowCount * STRIDE];
    for (int axis = 0; axis < 3; axis++) {
      long extent = random.nextInt(3) == 0 ? 1 : radius << random.nextInt(7);
      long start = random.nextInt() >> random.nextInt(32);
      for (int row = 0; row < rowCount; row++) {
        long value = random.nextInt(200) == 0 ? random.nextInt() : start + random.nextLong(extent);
        coordinates[row * STRIDE + axis] = Math.clamp(value, -Integer.MAX_VALUE, Integer.MAX_VALUE);
      }
    }
    coordinates[random.nextInt(rowCount) * STRIDE] = SpatialUpdate.NO_POSITION;
    return coordinates;
  }

  private static boolean isWithin(int[] coordinates, int row, int[] center, long radius) {
    double squaredDistance = 0;
    for (int axis = 0; axis < 3; axis++) {
      squaredDistance += Math.pow((double) coordinates[row * STRIDE + axis] - center[axis], 2);
    }
    return coordinates[row * STRIDE] != SpatialUpdate.NO_POSITION
        && squaredDistance <= (double) radius * radius;
  }
}
