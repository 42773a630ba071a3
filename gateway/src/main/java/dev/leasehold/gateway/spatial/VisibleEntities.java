package dev.leasehold.gateway.spatial;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The memory of one pass, which collects the entities that an observer sees. */
@SuppressWarnings("ReferenceEquality") // Entities have identity.
final class VisibleEntities {
  private static final int DISTANCE_BUCKET_COUNT = 128;

  /** The zones in sight have this {@link Zone#passNumber}. */
  long passNumber;

  // The first count elements of each array describe the entities.
  int count;
  int[] rows = {};
  double[] squaredDistances = {};
  long[] keys = {};

  /** For {@link Observer}. */
  int[] slots = {};

  private byte[] tableIndexes = {};
  private final List<EntityTable> tables = new ArrayList<>();
  private final Space space;
  private int tableStart;

  VisibleEntities(Space space) {
    this.space = space;
  }

  void clear() {
    count = 0;
    tableStart = 0;
    tables.clear();
  }

  /** Precedes the rows of {@code table}. */
  void beginTable(EntityTable table) {
    endTable();
    tables.add(table);
  }

  /** Follows the last table. Omits the records for which another zone has the one that counts. */
  void endTable() {
    int keptCount = tableStart;
    for (int index = tableStart; index < count; index++) {
      EntityTable table = tables.getLast();
      int row = rows[index];
      long key = table.keys[row];
      if (space.hasOneRecord(key)
          || selectRecord(table.entities[row].identity) == table.entities[row]) {
        rows[keptCount] = row;
        squaredDistances[keptCount] = squaredDistances[index];
        keys[keptCount] = key;
        tableIndexes[keptCount++] = (byte) (tables.size() - 1);
      }
    }
    count = keptCount;
    tableStart = keptCount;
  }

  void reserveCapacity(int addedCount) {
    if (count + addedCount > rows.length) {
      int capacity = 2 * (count + addedCount);
      rows = Arrays.copyOf(rows, capacity);
      squaredDistances = Arrays.copyOf(squaredDistances, capacity);
      keys = Arrays.copyOf(keys, capacity);
      tableIndexes = Arrays.copyOf(tableIndexes, capacity);
      slots = new int[capacity];
    }
  }

  EntityTable getTable(int index) {
    return tables.get(tableIndexes[index]);
  }

  /**
   * Among the zones in sight, prefers one that still has the entity, and then the latest change.
   */
  @Nullable Entity selectRecord(Entity.Identity identity) {
    Entity selected = null;
    for (Entity record : identity.records) {
      if (record.zone.passNumber == passNumber
          && (selected == null
              || (selected.isRemoved == record.isRemoved
                  ? record.getChangeMillis() >= selected.getChangeMillis()
                  : selected.isRemoved))) {
        selected = record;
      }
    }
    return selected;
  }

  /** Returns about the squared distance within which {@code nearCount} of the entities are. */
  double findNearLimit(int nearCount, long radius) {
    int[] counts = new int[DISTANCE_BUCKET_COUNT + 1];
    for (int index = 0; index < count; index++) {
      counts[(int) (Math.sqrt(squaredDistances[index]) * DISTANCE_BUCKET_COUNT / radius)]++;
    }
    int bucket = 0;
    for (int sum = 0; sum < nearCount; bucket++) {
      sum += counts[bucket];
    }
    return Math.pow((double) bucket * radius / DISTANCE_BUCKET_COUNT, 2);
  }
}
