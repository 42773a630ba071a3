package dev.leasehold.gateway.spatial;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** The entities of one zone, by cubic cells whose edge is the radius of the view. */
final class Grid {
  private static final int AXIS_COUNT = 3;
  private static final int KEY_BITS = 21;

  /** Keeps the positions in one array, so that a search reads only the entities that it finds. */
  static final class Cell {
    private final long key;
    private Entity[] entities = new Entity[4];
    private int[] positions = new int[4 * AXIS_COUNT];
    private int size;

    private Cell(long key) {
      this.key = key;
    }
  }

  /** Receives the result of a search. */
  interface Visitor {
    void visitEntity(Entity entity, double squaredDistance);
  }

  private final Long2ObjectOpenHashMap<Cell> cells = new Long2ObjectOpenHashMap<>();
  private final long edge;

  // By axis, the bounds of the cells that have ever had an entity.
  private final long[] minIndexes = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
  private final long[] maxIndexes = {Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE};

  /** {@code edge} is in the unit of {@link Entity#coordinates}. */
  Grid(long edge) {
    this.edge = edge;
  }

  /** Follows each change of the entity's coordinates. */
  void updateEntity(Entity entity) {
    int[] position = entity.coordinates;
    if (!entity.hasPosition()) {
      removeEntity(entity);
      return;
    }
    long key = computeKey(getIndex(position[0]), getIndex(position[1]), getIndex(position[2]));
    Cell cell = entity.cell;
    if (cell == null || cell.key != key) {
      removeEntity(entity);
      cell = cells.computeIfAbsent(key, (long newKey) -> new Cell(newKey));
      if (cell.size == cell.entities.length) {
        cell.entities = Arrays.copyOf(cell.entities, 2 * cell.size);
        cell.positions = Arrays.copyOf(cell.positions, 2 * cell.size * AXIS_COUNT);
      }
      entity.cell = cell;
      entity.cellIndex = cell.size;
      cell.entities[cell.size++] = entity;
    }
    for (int axis = 0; axis < AXIS_COUNT; axis++) {
      cell.positions[AXIS_COUNT * entity.cellIndex + axis] = position[axis];
      minIndexes[axis] = Math.min(minIndexes[axis], getIndex(position[axis]));
      maxIndexes[axis] = Math.max(maxIndexes[axis], getIndex(position[axis]));
    }
  }

  void removeEntity(Entity entity) {
    Cell cell = entity.cell;
    if (cell == null) {
      return;
    }
    Entity last = cell.entities[--cell.size];
    cell.entities[entity.cellIndex] = last;
    System.arraycopy(
        cell.positions,
        AXIS_COUNT * cell.size,
        cell.positions,
        AXIS_COUNT * entity.cellIndex,
        AXIS_COUNT);
    Arrays.fill(cell.entities, cell.size, cell.size + 1, null);
    last.cellIndex = entity.cellIndex;
    entity.cell = null;
    if (cell.size == 0) {
      // The cell may belong to a grid that this one has replaced.
      cells.remove(cell.key, cell);
    }
  }

  /** Visits the entities within {@code radius} of {@code center}, which is at most the edge. */
  void findEntities(int[] center, long radius, Visitor visitor) {
    for (long x = getFirstIndex(center, radius, 0), lastX = getLastIndex(center, radius, 0);
        x <= lastX;
        x++) {
      for (long y = getFirstIndex(center, radius, 1), lastY = getLastIndex(center, radius, 1);
          y <= lastY;
          y++) {
        for (long z = getFirstIndex(center, radius, 2), lastZ = getLastIndex(center, radius, 2);
            z <= lastZ;
            z++) {
          Cell cell = cells.get(computeKey(x, y, z));
          if (cell != null) {
            searchCell(cell, center, (double) radius * radius, visitor);
          }
        }
      }
    }
  }

  private static void searchCell(Cell cell, int[] center, double squaredRadius, Visitor visitor) {
    for (int index = 0; index < cell.size; index++) {
      double x = (double) cell.positions[AXIS_COUNT * index] - center[0];
      double y = (double) cell.positions[AXIS_COUNT * index + 1] - center[1];
      double z = (double) cell.positions[AXIS_COUNT * index + 2] - center[2];
      double squaredDistance = x * x + y * y + z * z;
      if (squaredDistance <= squaredRadius) {
        visitor.visitEntity(cell.entities[index], squaredDistance);
      }
    }
  }

  private long getFirstIndex(int[] center, long radius, int axis) {
    return Math.max(minIndexes[axis], getIndex(center[axis] - radius));
  }

  private long getLastIndex(int[] center, long radius, int axis) {
    return Math.min(maxIndexes[axis], getIndex(center[axis] + radius));
  }

  private long getIndex(long coordinate) {
    return Math.floorDiv(coordinate, edge);
  }

  /** Distant cells may share a key, but those of one search never do. */
  private static long computeKey(long x, long y, long z) {
    long mask = (1L << KEY_BITS) - 1;
    return (x & mask) << (2 * KEY_BITS) | (y & mask) << KEY_BITS | (z & mask);
  }
}
