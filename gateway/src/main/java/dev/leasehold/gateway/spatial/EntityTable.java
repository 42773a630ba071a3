package dev.leasehold.gateway.spatial;

import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * An ordered list of entities, stored by column. Each gateway thread updates every entity in sight
 * of any client in each frame, and an object per entity would cost a cache miss each time.
 */
final class EntityTable {
  static final int COORDINATE_COUNT = SpatialUpdate.COORDINATE_COUNT;

  int size;
  Entity[] entities = {};

  /** See {@link Entity.Identity#key}. */
  long[] keys = {};

  /** {@link SpatialUpdate#COORDINATES} for each row. */
  int[] coordinates = {};

  /** JSON objects. They are replaced, never modified. */
  byte[][] properties = {};

  /** The frame of the latest known change, or 0. A record whose removal was lost stays behind. */
  long[] changeMillis = {};

  private final Grid grid = new Grid();
  private boolean isGridCurrent;

  /** Appends a row with the coordinates 0. */
  void addEntity(Entity entity) {
    if (size == entities.length) {
      int capacity = size + size / 2 + 4;
      entities = Arrays.copyOf(entities, capacity);
      keys = Arrays.copyOf(keys, capacity);
      coordinates = Arrays.copyOf(coordinates, capacity * COORDINATE_COUNT);
      properties = Arrays.copyOf(properties, capacity);
      changeMillis = Arrays.copyOf(changeMillis, capacity);
    }
    Arrays.fill(coordinates, size * COORDINATE_COUNT, (size + 1) * COORDINATE_COUNT, 0);
    setEntity(size++, entity);
  }

  /**
   * Appends a copy of the row that {@code entity} has in another table, which must then drop it.
   */
  void adoptEntity(Entity entity) {
    EntityTable source = entity.table;
    int sourceRow = entity.row;
    addEntity(entity);
    copyData(source, sourceRow, size - 1);
  }

  /** Drops the rows from {@code firstRow} on that match {@code filter}, and keeps the order. */
  void removeEntities(int firstRow, Predicate<Entity> filter) {
    int keptCount = firstRow;
    for (int row = firstRow; row < size; row++) {
      if (!filter.test(entities[row])) {
        copyData(this, row, keptCount);
        setEntity(keptCount++, entities[row]);
      }
    }
    Arrays.fill(entities, keptCount, size, null);
    Arrays.fill(properties, keptCount, size, null);
    size = keptCount;
    markMoved();
  }

  List<Entity> listEntities() {
    return List.of(Arrays.copyOf(entities, size));
  }

  /** Must follow a change of {@link #coordinates}. */
  void markMoved() {
    isGridCurrent = false;
  }

  /** Adds the entities within {@code radius} of {@code center} to {@code result}. */
  void findEntities(int[] center, long radius, VisibleEntities result) {
    if (isNear(center, radius)) {
      result.beginTable(this);
      grid.findRows(coordinates, center, radius, result);
    }
  }

  /** Returns false only if no entity is within {@code radius} of {@code center}. */
  boolean isNear(int[] center, long radius) {
    if (size > 0 && !isGridCurrent) {
      isGridCurrent = true;
      grid.indexRows(coordinates, size, radius);
    }
    return size > 0 && grid.isNear(center, radius);
  }

  private void setEntity(int row, Entity entity) {
    entities[row] = entity;
    keys[row] = entity.identity.key;
    entity.table = this;
    entity.row = row;
    markMoved();
  }

  private void copyData(EntityTable source, int sourceRow, int row) {
    System.arraycopy(
        source.coordinates,
        sourceRow * COORDINATE_COUNT,
        coordinates,
        row * COORDINATE_COUNT,
        COORDINATE_COUNT);
    properties[row] = source.properties[sourceRow];
    changeMillis[row] = source.changeMillis[sourceRow];
  }
}
