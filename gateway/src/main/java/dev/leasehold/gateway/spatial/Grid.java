package dev.leasehold.gateway.spatial;

import static dev.leasehold.gateway.spatial.EntityTable.COORDINATE_COUNT;

import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.Arrays;

/**
 * The rows of an {@link EntityTable}, sorted by cubic cells. Nearly all entities move in each
 * frame, so it is built anew instead of updated.
 *
 * <p>Each axis wraps around after a power of two of cells, so a distant entity costs no memory.
 * Cells that share a bucket are never part of one search.
 */
final class Grid {
  private static final int AXIS_COUNT = 3;

  /** A cell's edge exceeds half the radius, so a search spans at most 5 cells. */
  private static final int MIN_WRAPPED_BITS = 3;

  // By axis.
  private final int[] minCoordinates = new int[AXIS_COUNT];
  private final int[] maxCoordinates = new int[AXIS_COUNT];
  private final int[] bitCounts = new int[AXIS_COUNT];

  /** The logarithm of a cell's edge. */
  private int edgeBits;

  private long indexedRadius;
  private int rowCount;

  /** The bucket {@code n} has the part of {@link #sortedRows} between elements n and n + 1. */
  private int[] bucketStarts = {};

  private int[] sortedRows = {};
  private int[] bucketsByRow = {};

  /** Omits the rows without a position. */
  void indexRows(int[] coordinates, int count, long radius) {
    rowCount = count;
    indexedRadius = radius;
    edgeBits = Math.min(Integer.SIZE - 1, Long.SIZE - 1 - Long.numberOfLeadingZeros(radius));
    measureBounds(coordinates);
    int bucketCount = 1 << (bitCounts[0] + bitCounts[1] + bitCounts[2]);
    if (sortedRows.length < count) {
      sortedRows = new int[count + count / 2];
      bucketsByRow = new int[sortedRows.length];
    }
    if (bucketStarts.length <= bucketCount) {
      bucketStarts = new int[bucketCount + 1];
    }
    Arrays.fill(bucketStarts, 0, bucketCount + 1, 0);
    for (int row = 0, offset = 0; row < count; row++, offset += COORDINATE_COUNT) {
      int bucket =
          coordinates[offset] == SpatialUpdate.NO_POSITION
              ? -1
              : computeBucket(
                  coordinates[offset] >> edgeBits,
                  coordinates[offset + 1] >> edgeBits,
                  coordinates[offset + 2] >> edgeBits);
      bucketsByRow[row] = bucket;
      if (bucket >= 0) {
        bucketStarts[bucket]++;
      }
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      bucketStarts[bucket + 1] += bucketStarts[bucket];
    }
    for (int row = count - 1; row >= 0; row--) {
      if (bucketsByRow[row] >= 0) {
        sortedRows[--bucketStarts[bucketsByRow[row]]] = row;
      }
    }
  }

  /**
   * Adds the rows within {@code radius} of {@code center} to {@code result}. Requires {@link
   * #isNear}.
   */
  void findRows(int[] coordinates, int[] center, long radius, VisibleEntities result) {
    if (radius > indexedRadius) {
      indexRows(coordinates, rowCount, radius);
    }
    long firstX = getFirstCell(center, radius, 0);
    long lastX = getLastCell(center, radius, 0);
    long firstY = getFirstCell(center, radius, 1);
    long lastY = getLastCell(center, radius, 1);
    long lastZ = getLastCell(center, radius, 2);
    for (long z = getFirstCell(center, radius, 2); z <= lastZ; z++) {
      for (long y = firstY; y <= lastY; y++) {
        // The cells along x are adjacent buckets, except where that axis wraps around.
        int first = computeBucket((int) firstX, (int) y, (int) z);
        int last = computeBucket((int) lastX, (int) y, (int) z);
        if (last < first) {
          searchBuckets(
              first, computeBucket(-1, (int) y, (int) z), coordinates, center, radius, result);
          first = computeBucket(0, (int) y, (int) z);
        }
        searchBuckets(first, last, coordinates, center, radius, result);
      }
    }
  }

  /**
   * Returns whether the box around the rows is within {@code radius} of {@code center} on each
   * axis.
   */
  boolean isNear(int[] center, long radius) {
    for (int axis = 0; axis < AXIS_COUNT; axis++) {
      if (center[axis] + radius < minCoordinates[axis]
          || center[axis] - radius > maxCoordinates[axis]) {
        return false;
      }
    }
    return true;
  }

  private void searchBuckets(
      int first, int last, int[] coordinates, int[] center, long radius, VisibleEntities result) {
    int end = bucketStarts[last + 1];
    result.reserveCapacity(end - bucketStarts[first]);
    int count = result.count;
    for (int index = bucketStarts[first]; index < end; index++) {
      int row = sortedRows[index];
      long x = (long) coordinates[row * COORDINATE_COUNT] - center[0];
      long y = (long) coordinates[row * COORDINATE_COUNT + 1] - center[1];
      long z = (long) coordinates[row * COORDINATE_COUNT + 2] - center[2];
      double squaredDistance = (double) x * x + (double) y * y + (double) z * z;
      result.rows[count] = row;
      result.squaredDistances[count] = squaredDistance;
      // The sign bit, because a branch would be mispredicted for a third of the rows.
      count +=
          (int) (~Double.doubleToRawLongBits((double) radius * radius - squaredDistance) >>> 63);
    }
    result.count = count;
  }

  /** Chooses about as many buckets as there are rows, or fewer if those cover all cells. */
  private void measureBounds(int[] coordinates) {
    for (int axis = 0; axis < AXIS_COUNT; axis++) {
      int min = Integer.MAX_VALUE;
      int max = Integer.MIN_VALUE;
      for (int offset = 0; offset < rowCount * COORDINATE_COUNT; offset += COORDINATE_COUNT) {
        if (coordinates[offset] != SpatialUpdate.NO_POSITION) {
          min = Math.min(min, coordinates[offset + axis]);
          max = Math.max(max, coordinates[offset + axis]);
        }
      }
      minCoordinates[axis] = min;
      maxCoordinates[axis] = max;
      bitCounts[axis] = countBits(Math.max(0, (long) (max >> edgeBits) - (min >> edgeBits)));
    }
    while (bitCounts[0] + bitCounts[1] + bitCounts[2] > countBits(rowCount)) {
      int widestAxis = bitCounts[0] >= bitCounts[1] ? 0 : 1;
      widestAxis = bitCounts[widestAxis] >= bitCounts[2] ? widestAxis : 2;
      if (bitCounts[widestAxis] <= MIN_WRAPPED_BITS) {
        break;
      }
      bitCounts[widestAxis]--;
    }
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private long getFirstCell(int[] center, long radius, int axis) {
    return Math.max(minCoordinates[axis], center[axis] - radius) >> edgeBits;
  }

  private long getLastCell(int[] center, long radius, int axis) {
    return Math.min(maxCoordinates[axis], center[axis] + radius) >> edgeBits;
  }

  private int computeBucket(int x, int y, int z) {
    return ((z & ((1 << bitCounts[2]) - 1)) << bitCounts[1] | (y & ((1 << bitCounts[1]) - 1)))
            << bitCounts[0]
        | (x & ((1 << bitCounts[0]) - 1));
  }
}
