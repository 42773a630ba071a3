package dev.leasehold.gateway.spatial;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.SpatialUpdate;
import dev.leasehold.protocol.release.PlayerAccess;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private static final int COORDINATE_COUNT = SpatialUpdate.COORDINATES.size();

  /** In a crowd, this many of the nearest entities move in each frame. */
  private static final int NEAR_COUNT = 100;

  /** The others take turns, so that about this many of them move in a frame. */
  private static final int DISTANT_MOVES_PER_FRAME = 150;

  private static final int MAX_DISTANT_PERIOD = 10;
  private static final int DISTANCE_BUCKET_COUNT = 128;

  /** The client. */
  public interface Receiver {
    boolean acceptsChanges();

    /** {@code changes} is valid only during the call. */
    void onChanges(ByteWriter changes);

    /** Must lead to {@link Observer#close}. */
    void onFailure(ObjectReply.Failure failure);
  }

  /** The memory of one pass, which collects the entities that an observer sees. */
  static final class Scratch implements Grid.Visitor {
    private final List<Entity> entities = new ArrayList<>();
    private final DoubleArrayList squaredDistances = new DoubleArrayList();
    private final ByteWriter output = new ByteWriter();
    private long passNumber;

    @Override
    public void visitEntity(Entity entity, double squaredDistance) {
      if (entity.identity.records.size() == 1 || selectRecord(entity.identity) == entity) {
        entities.add(entity);
        squaredDistances.add(squaredDistance);
      }
    }

    /**
     * Among the zones in sight, prefers one that still has the entity, and then the latest change.
     */
    private @Nullable Entity selectRecord(Entity.Identity identity) {
      Entity selected = null;
      for (Entity record : identity.records) {
        if (record.zone.passNumber == passNumber
            && (selected == null
                || (selected.isRemoved == record.isRemoved
                    ? record.changeMillis >= selected.changeMillis
                    : selected.isRemoved))) {
          selected = record;
        }
      }
      return selected;
    }

    /** Returns about the squared distance within which there are {@link #NEAR_COUNT} entities. */
    private double findNearLimit(long radius) {
      int[] counts = new int[DISTANCE_BUCKET_COUNT + 1];
      for (int index = 0; index < entities.size(); index++) {
        counts[
            (int)
                (Math.sqrt(squaredDistances.getDouble(index)) * DISTANCE_BUCKET_COUNT / radius)]++;
      }
      int bucket = 0;
      for (int sum = 0; sum < NEAR_COUNT; bucket++) {
        sum += counts[bucket];
      }
      return Math.pow((double) bucket * radius / DISTANCE_BUCKET_COUNT, 2);
    }
  }

  private final Space space;
  private final String subject;
  private final boolean isPlayer;
  private final Receiver receiver;

  /** Null once the observer is closed. */
  private @Nullable Zone home;

  private boolean hasNewHome;
  private boolean isStarted;
  private long frameMillis;
  private int updateCount;

  // What the client has, by slot. A free slot has no identity.
  private Entity.@Nullable Identity[] identities = {};
  private int[] coordinates = {};
  private byte[][] properties = {};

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

  void sendChanges() {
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
    Entity center = beginPass(zone);
    if (center != null && center.zone != zone && !center.isRemoved) {
      zone = center.zone;
      enterZone(zone.id);
      center = beginPass(zone);
    }
    Scratch scratch = space.scratch;
    if (center != null && center.hasPosition()) {
      for (Zone neighbor : zone.getNeighborhood()) {
        if (neighbor.passNumber == scratch.passNumber) {
          neighbor.findEntities(center.coordinates, zone.getRadius(), scratch);
        }
      }
    }
    ByteWriter output = scratch.output;
    output.truncate(0);
    output.writeLong(frameMillis);
    int headerBytes = output.size();
    if (hasNewHome) {
      hasNewHome = false;
      output.writeLong(SpatialUpdate.ADDED | SpatialUpdate.REMOVED);
      output.writeString(zone.id);
    }
    writeRemovals(scratch);
    if (!writeEntities(scratch, zone.getRadius())) {
      zone.scheduleLateFlush();
    }
    scratch.entities.clear();
    scratch.squaredDistances.clear();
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
    long passNumber = ++space.scratch.passNumber;
    for (Zone neighbor : zone.getNeighborhood()) {
      if (maySee(neighbor)) {
        neighbor.passNumber = passNumber;
        frameMillis = Math.max(frameMillis, requireNonNull(neighbor.getHeader()).frameMillis());
      }
    }
    Entity.Identity identity = space.findIdentity(subject);
    return identity == null ? null : space.scratch.selectRecord(identity);
  }

  /** Frees the slots of the entities that have left, and tells the others their slots. */
  private void writeRemovals(Scratch scratch) {
    for (int index = 0; index < scratch.entities.size(); index++) {
      Entity.Identity identity = scratch.entities.get(index).identity;
      identity.passNumber = scratch.passNumber;
      identity.slot = -1;
    }
    for (int slot = 0; slot < identities.length; slot++) {
      Entity.Identity identity = identities[slot];
      if (identity != null && identity.passNumber == scratch.passNumber) {
        identity.slot = slot;
      } else if (identity != null) {
        identities[slot] = null;
        scratch.output.writeLong((long) slot << SpatialUpdate.FLAG_BITS | SpatialUpdate.REMOVED);
      }
    }
  }

  /** Returns false if the move of a distant entity has to wait for a later update. */
  private boolean writeEntities(Scratch scratch, long radius) {
    int count = scratch.entities.size();
    int period =
        Math.clamp(
            Math.ceilDiv(count - NEAR_COUNT, DISTANT_MOVES_PER_FRAME), 1, MAX_DISTANT_PERIOD);
    double nearLimit = period == 1 ? Double.POSITIVE_INFINITY : scratch.findNearLimit(radius);
    int turn = Math.floorMod(updateCount++, period);
    boolean isComplete = true;
    int freeSlot = 0;
    for (int index = 0; index < count; index++) {
      Entity entity = scratch.entities.get(index);
      int slot = entity.identity.slot;
      int flags = 0;
      if (slot < 0) {
        freeSlot = findFreeSlot(freeSlot);
        slot = freeSlot;
        identities[slot] = entity.identity;
        Arrays.fill(coordinates, slot * COORDINATE_COUNT, (slot + 1) * COORDINATE_COUNT, 0);
        flags = SpatialUpdate.ADDED | SpatialUpdate.PROPERTIES;
      } else if (properties[slot] != entity.properties) {
        flags = Arrays.equals(properties[slot], entity.properties) ? 0 : SpatialUpdate.PROPERTIES;
        properties[slot] = entity.properties;
      }
      int moveFlags =
          SpatialUpdate.compareCoordinates(
              coordinates, slot * COORDINATE_COUNT, entity.coordinates);
      if (flags != 0
          || (moveFlags != 0
              && (scratch.squaredDistances.getDouble(index) <= nearLimit
                  || slot % period == turn))) {
        writeEntity(scratch.output, slot, flags | moveFlags, entity);
      } else {
        isComplete &= moveFlags == 0;
      }
    }
    return isComplete;
  }

  private void writeEntity(ByteWriter output, int slot, int flags, Entity entity) {
    output.writeLong((long) slot << SpatialUpdate.FLAG_BITS | flags);
    if ((flags & SpatialUpdate.ADDED) != 0) {
      output.writeString(entity.identity.id);
      properties[slot] = entity.properties;
    }
    SpatialUpdate.writeDifferences(
        output, coordinates, slot * COORDINATE_COUNT, entity.coordinates);
    System.arraycopy(entity.coordinates, 0, coordinates, slot * COORDINATE_COUNT, COORDINATE_COUNT);
    if ((flags & SpatialUpdate.PROPERTIES) != 0) {
      output.writeBytes(entity.properties);
    }
  }

  private int findFreeSlot(int firstSlot) {
    int slot = firstSlot;
    while (slot < identities.length && identities[slot] != null) {
      slot++;
    }
    if (slot == identities.length) {
      int capacity = slot + slot / 2 + 16;
      identities = Arrays.copyOf(identities, capacity);
      coordinates = Arrays.copyOf(coordinates, capacity * COORDINATE_COUNT);
      properties = Arrays.copyOf(properties, capacity);
    }
    return slot;
  }
}
