package dev.leasehold.gateway.spatial;

import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One zone's record of an entity. While the entity crosses a border, two zones may have one. */
final class Entity {
  /** What the records with one ID share. */
  static final class Identity {
    final String id;

    /** Oldest first. */
    final List<Entity> records = new ArrayList<>(1);

    /**
     * The observer that is being updated has this entity in {@link #slot} if the pass is its own.
     */
    long passNumber;

    int slot;

    Identity(String id) {
      this.id = id;
    }
  }

  final Identity identity;
  final Zone zone;

  /** See {@link SpatialUpdate#COORDINATES}. */
  final int[] coordinates = new int[SpatialUpdate.COORDINATES.size()];

  /** A JSON object. It is replaced, never modified. */
  byte[] properties = {};

  /** Whether the zone has removed the entity, which stays visible until a neighbor can have it. */
  boolean isRemoved;

  /** The frame of its latest known change, or 0. A record whose removal was lost stays behind. */
  long changeMillis;

  // Belong to Grid.
  Grid.@Nullable Cell cell;
  int cellIndex;

  Entity(Identity identity, Zone zone) {
    this.identity = identity;
    this.zone = zone;
  }

  boolean hasPosition() {
    return coordinates[0] != SpatialUpdate.NO_POSITION;
  }
}
