package dev.leasehold.gateway.spatial;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.SpatialUpdate;
import dev.leasehold.protocol.release.PlayerAccess;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One client's watch of a spatial view. It is centered on the entity whose ID is the client's
 * subject, and follows that from zone to zone. It remembers what the client has, and sends the
 * difference, so a slow client skips positions and never gets a backlog.
 *
 * <p>clients/README.md has the format of the changes.
 */
@SuppressWarnings("ReferenceEquality") // Entities and their properties have identity.
public final class Observer {
  private static final int COORDINATE_COUNT = SpatialUpdate.COORDINATE_COUNT;

  /** In a crowd, this many of the nearest entities move in each frame. */
  private static final int NEAR_COUNT = 100;

  /** The others take turns, so that about this many of them move in a frame. */
  private static final int DISTANT_MOVES_PER_FRAME = 150;

  private static final int MAX_DISTANT_PERIOD = 10;

  /** The client. */
  public interface Receiver {
    boolean acceptsChanges();

    /** {@code changes} is valid only during the call. */
    void onChanges(ByteWriter changes);

    /** Must lead to {@link Observer#close}. */
    void onFailure(ObjectReply.Failure failure);
  }

  private final Space space;
  private final String subject;
  private final boolean isPlayer;
  private final Receiver receiver;

  /** Null once the observer is closed. */
  private @Nullable Zone home;

  /** The latest result of {@link #beginPass}. */
  private @Nullable Entity ownEntity;

  private boolean hasNewHome;
  private boolean isStarted;
  private long frameMillis;
  private int updateCount;

  // What the client has, by slot. A free slot has the key 0.
  private long[] keys = {};
  private int[] coordinates = {};
  private byte[][] properties = {};

  /** Those of the own entity in the latest update, if {@link #hasCenter}. */
  private final int[] center = new int[COORDINATE_COUNT];

  private boolean hasCenter;

  /** Whether a zone that it is near has changed since the latest update. */
  boolean isOutdated;

  /** Belongs to {@link UpdateQueue}. */
  boolean isQueued;

  public Observer(Space space, String subject, boolean isPlayer, Receiver receiver) {
    this.space = space;
    this.subject = subject;
    this.isPlayer = isPlayer;
    this.receiver = receiver;
  }

  public void enterZone(String zoneId) {
    Zone previous = home;
    home = space.getZone(zoneId);
    // The new zone first takes over the neighbors that both have.
    home.addObserver(this);
    if (previous != null) {
      hasNewHome = true;
      previous.removeObserver(this);
    } else {
      space.updates.addObserver(this);
    }
  }

  public void close() {
    Zone previous = home;
    home = null;
    if (previous != null) {
      previous.removeObserver(this);
    }
  }

  void fail(ObjectReply.Failure failure) {
    receiver.onFailure(failure);
  }

  /** Returns false only if none of {@code entities} is in sight of the latest center. */
  boolean isNear(EntityTable entities, long radius) {
    return !hasCenter || entities.isNear(center, radius);
  }

  void sendChanges() {
    isOutdated = false;
    Zone zone = home;
    if (zone == null || zone.getHeader() == null) {
      return;
    } else if (!maySee(zone)) {
      fail(
          new ObjectReply.Failure(
              ErrorCode.FORBIDDEN,
              "playerAccess of the release that %s runs does not allow %s to watch it"
                  .formatted(zone.id, subject),
              PlayerAccess.REFUSAL_REASON,
              null));
      return;
    } else if ((!isStarted && zone.awaitsNeighbors()) || !receiver.acceptsChanges()) {
      zone.scheduleLateFlush();
      return;
    }
    Entity own = beginPass(zone);
    if (own != null && own.zone != zone && !own.isRemoved) {
      zone = own.zone;
      enterZone(zone.id);
      own = beginPass(zone);
    }
    VisibleEntities visible = space.visible;
    hasCenter = false;
    if (own != null) {
      findEntities(zone, own);
    }
    ByteWriter output = space.output;
    output.truncate(0);
    output.writeLong(frameMillis);
    int headerBytes = output.size();
    if (hasNewHome) {
      hasNewHome = false;
      output.writeLong(SpatialUpdate.ADDED | SpatialUpdate.REMOVED);
      output.writeString(zone.id);
    }
    writeRemovals(visible, output);
    if (!writeEntities(visible, output, zone.getRadius())) {
      zone.scheduleLateFlush();
    }
    visible.clear();
    if (output.size() > headerBytes || !isStarted) {
      isStarted = true;
      receiver.onChanges(output);
    }
  }

  private boolean maySee(Zone zone) {
    SpatialUpdate header = zone.getHeader();
    return header != null
        && (!isPlayer || PlayerAccess.isPermitted(header.access(), subject, zone.id));
  }

  /** Marks the zones in sight, and returns the observer's own entity in them, or null. */
  private @Nullable Entity beginPass(Zone zone) {
    long passNumber = ++space.visible.passNumber;
    for (Zone neighbor : zone.getNeighborhood()) {
      if (maySee(neighbor)) {
        neighbor.passNumber = passNumber;
        frameMillis = Math.max(frameMillis, requireNonNull(neighbor.getHeader()).frameMillis());
      }
    }
    Entity own = ownEntity;
    if (own == null
        || own.isDeleted
        || own.zone.passNumber != passNumber
        || !space.hasOneRecord(own.table.keys[own.row])) {
      Entity.Identity identity = space.findIdentity(subject);
      ownEntity = identity == null ? null : space.visible.selectRecord(identity);
    }
    return ownEntity;
  }

  private void findEntities(Zone zone, Entity own) {
    System.arraycopy(
        own.table.coordinates, own.row * COORDINATE_COUNT, center, 0, COORDINATE_COUNT);
    hasCenter = center[0] != SpatialUpdate.NO_POSITION;
    if (!hasCenter) {
      return;
    }
    for (Zone neighbor : zone.getNeighborhood()) {
      if (neighbor.passNumber == space.visible.passNumber) {
        neighbor.findEntities(center, zone.getRadius(), space.visible);
      }
    }
    space.visible.endTable();
  }

  /** Frees the slots of the entities that have left, and finds those of the others, or -1. */
  private void writeRemovals(VisibleEntities visible, ByteWriter output) {
    // A key is negative until its entity is found.
    for (int slot = 0; slot < keys.length; slot++) {
      if (keys[slot] != 0) {
        space.slotsByHandle[(int) keys[slot]] = slot;
        keys[slot] = -keys[slot];
      }
    }
    for (int index = 0; index < visible.count; index++) {
      long key = visible.keys[index];
      int slot = space.slotsByHandle[(int) key];
      if (slot < keys.length && keys[slot] == -key) {
        keys[slot] = key;
        visible.slots[index] = slot;
      } else {
        visible.slots[index] = -1;
      }
    }
    for (int slot = 0; slot < keys.length; slot++) {
      if (keys[slot] < 0) {
        keys[slot] = 0;
        output.writeLong((long) slot << SpatialUpdate.FLAG_BITS | SpatialUpdate.REMOVED);
      }
    }
  }

  /** Returns false if the move of a distant entity has to wait for a later update. */
  private boolean writeEntities(VisibleEntities visible, ByteWriter output, long radius) {
    int period =
        Math.clamp(
            Math.ceilDiv(visible.count - NEAR_COUNT, DISTANT_MOVES_PER_FRAME),
            1,
            MAX_DISTANT_PERIOD);
    double nearLimit =
        period == 1 ? Double.POSITIVE_INFINITY : visible.findNearLimit(NEAR_COUNT, radius);
    int turn = Math.floorMod(updateCount++, period);
    boolean isComplete = true;
    int freeSlot = 0;
    for (int index = 0; index < visible.count; index++) {
      EntityTable table = visible.getTable(index);
      int row = visible.rows[index];
      int slot = visible.slots[index];
      int flags = 0;
      if (slot < 0) {
        freeSlot = findFreeSlot(freeSlot);
        slot = freeSlot;
        keys[slot] = visible.keys[index];
        Arrays.fill(coordinates, slot * COORDINATE_COUNT, (slot + 1) * COORDINATE_COUNT, 0);
        properties[slot] = table.properties[row];
        flags = SpatialUpdate.ADDED | SpatialUpdate.PROPERTIES;
      } else if (properties[slot] != table.properties[row]) {
        flags =
            Arrays.equals(properties[slot], table.properties[row]) ? 0 : SpatialUpdate.PROPERTIES;
        properties[slot] = table.properties[row];
      }
      int moveFlags =
          SpatialUpdate.compareCoordinates(
              coordinates, slot * COORDINATE_COUNT, table.coordinates, row * COORDINATE_COUNT);
      if (flags != 0
          || (moveFlags != 0
              && (visible.squaredDistances[index] <= nearLimit || slot % period == turn))) {
        writeEntity(output, slot, flags | moveFlags, table, row);
      } else {
        isComplete &= moveFlags == 0;
      }
    }
    return isComplete;
  }

  private void writeEntity(ByteWriter output, int slot, int flags, EntityTable table, int row) {
    output.writeLong((long) slot << SpatialUpdate.FLAG_BITS | flags);
    if ((flags & SpatialUpdate.ADDED) != 0) {
      output.writeString(table.entities[row].identity.id);
    }
    SpatialUpdate.writeDifferences(
        output, coordinates, slot * COORDINATE_COUNT, table.coordinates, row * COORDINATE_COUNT);
    System.arraycopy(
        table.coordinates,
        row * COORDINATE_COUNT,
        coordinates,
        slot * COORDINATE_COUNT,
        COORDINATE_COUNT);
    if ((flags & SpatialUpdate.PROPERTIES) != 0) {
      output.writeBytes(properties[slot]);
    }
  }

  private int findFreeSlot(int firstSlot) {
    int slot = firstSlot;
    while (slot < keys.length && keys[slot] != 0) {
      slot++;
    }
    if (slot == keys.length) {
      int capacity = slot + slot / 2 + 16;
      keys = Arrays.copyOf(keys, capacity);
      coordinates = Arrays.copyOf(coordinates, capacity * COORDINATE_COUNT);
      properties = Arrays.copyOf(properties, capacity);
    }
    return slot;
  }
}
