package dev.leasehold.gateway.spatial;

import java.util.ArrayList;
import java.util.List;

/**
 * One zone's record of an entity, whose data is a row of an {@link EntityTable}. While the entity
 * crosses a border, two zones may have one.
 */
final class Entity {
  /** What the records with one ID share. */
  static final class Identity {
    final String id;

    /** Positive and never reused. The low 32 bits are a handle: a small number that is reused. */
    final long key;

    /** Oldest first. */
    final List<Entity> records = new ArrayList<>(1);

    Identity(String id, long key) {
      this.id = id;
      this.key = key;
    }
  }

  final Identity identity;
  final Zone zone;

  /** Whether the zone has removed the entity, which stays visible until a neighbor can have it. */
  boolean isRemoved;

  // Belong to EntityTable.
  EntityTable table;
  int row;

  /** Whether the record is no longer one of its identity's. */
  boolean isDeleted;

  Entity(Identity identity, Zone zone, EntityTable table) {
    this.identity = identity;
    this.zone = zone;
    this.table = table;
  }

  long getChangeMillis() {
    return table.changeMillis[row];
  }
}
