package dev.leasehold.gateway.spatial;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway thread's copy of one object's entities. It exists while the zone has observers, or is a
 * neighbor of one that has.
 */
public final class Zone {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** How long observers wait for the neighbors' updates of the same frame. */
  private static final long MAX_GATHER_NANOS = 30 * NANOS_PER_MILLI;

  /** How long the first value waits for the neighbors' snapshots. */
  private static final long MAX_START_NANOS = 500 * NANOS_PER_MILLI;

  private static final long RETRY_DELAY_NANOS = 1_000 * NANOS_PER_MILLI;

  /** A removed entity stays for this long and two frames, in which a neighbor can publish it. */
  private static final long LINGER_NANOS = 50 * NANOS_PER_MILLI;

  final String id;
  private final Space space;
  private final Set<Observer> observers = new LinkedHashSet<>();

  /** The zones with observers that have this one as a neighbor. */
  private final Set<Zone> dependents = new LinkedHashSet<>();

  /** This zone, and its neighbors while it has observers. */
  private List<Zone> neighborhood = List.of(this);

  /** In the order of the worker's list. */
  private EntityTable entities = new EntityTable();

  /** Those that are {@link Entity#isRemoved}. */
  private final EntityTable removedEntities = new EntityTable();

  /** The latest one, without its changes. Null before the first, and after a failure. */
  private @Nullable SpatialUpdate header;

  private @Nullable Runnable closeFeed;
  private boolean hasFailed;
  private boolean isClosed;
  private boolean isGathering;
  private long linkedNanos;
  private @Nullable Long flushDueNanos;

  /** That of the observer that is being updated, if that may see this zone. */
  long passNumber;

  Zone(String id, Space space) {
    this.id = id;
    this.space = space;
  }

  public void applyUpdate(SpatialUpdate update, boolean isSnapshot) {
    SpatialUpdate previous = header;
    header =
        new SpatialUpdate(
            update.frameMillis(),
            update.frameIntervalMillis(),
            update.radius(),
            update.access(),
            update.neighborIds(),
            new byte[0]);
    hasFailed = false;
    List<Entity> removed = new ArrayList<>(0);
    if (isSnapshot) {
      // The new records continue the same identities, so observers see only the differences.
      List<Entity> replaced = entities.listEntities();
      entities = new EntityTable();
      applyChanges(new ByteReader(update.changes()), 0, removed);
      for (Entity entity : replaced) {
        Entity successor = entity.identity.records.getLast();
        if (successor.zone.equals(this) && !successor.equals(entity)) {
          entities.changeMillis[successor.row] = entity.getChangeMillis();
          space.deleteEntity(entity);
        } else {
          // It may have crossed a border just before this zone moved to another worker.
          markRemoved(entity, removed);
        }
      }
    } else {
      applyChanges(new ByteReader(update.changes()), update.frameMillis(), removed);
    }
    if (update.neighborIds().isEmpty()) {
      deleteRemovedEntities(removed);
    } else if (!removed.isEmpty()) {
      space.updates.loop.schedule(
          LINGER_NANOS + 2L * update.frameIntervalMillis() * NANOS_PER_MILLI,
          () -> {
            deleteRemovedEntities(removed);
            // The next frame usually comes first.
            listAffectedZones().forEach(Zone::scheduleLateFlush);
          });
    }
    if (previous == null || !previous.neighborIds().equals(update.neighborIds())) {
      linkNeighbors();
    }
    listAffectedZones().forEach(zone -> zone.updateObservers(this));
  }

  /**
   * Ends the observers of this zone. To those of its neighbors it is empty until a retry succeeds.
   */
  public void reportFailure(ObjectReply.Failure failure) {
    closeFeed = null;
    header = null;
    hasFailed = true;
    entities.listEntities().forEach(space::deleteEntity);
    entities = new EntityTable();
    List.copyOf(observers).forEach(observer -> observer.fail(failure));
    dependents.forEach(zone -> zone.scheduleFlush(0));
    if (!isClosed) {
      space.updates.loop.schedule(RETRY_DELAY_NANOS, this::openFeed);
    }
  }

  void addObserver(Observer observer) {
    observers.add(observer);
    if (observers.size() == 1) {
      linkNeighbors();
    }
    space.updates.loop.execute(this::openFeed);
  }

  void removeObserver(Observer observer) {
    observers.remove(observer);
    if (observers.isEmpty()) {
      linkNeighbors();
      closeIfUnused();
    }
  }

  List<Zone> getNeighborhood() {
    return neighborhood;
  }

  /** Returns null until the zone's entities are known. */
  @Nullable SpatialUpdate getHeader() {
    return header;
  }

  /** Returns the radius in the unit of {@link EntityTable#coordinates}. Requires a header. */
  long getRadius() {
    return Math.max(1, Math.round(requireNonNull(header).radius() * SpatialUpdate.SCALE));
  }

  /** Requires a header. During a deployment, {@code radius} may exceed this zone's own. */
  void findEntities(int[] center, long radius, VisibleEntities result) {
    long ownRadius = Math.min(radius, getRadius());
    entities.findEntities(center, ownRadius, result);
    removedEntities.findEntities(center, ownRadius, result);
  }

  /**
   * Returns whether a first value would lack the entities of a neighbor that is about to answer.
   */
  boolean awaitsNeighbors() {
    return space.updates.loop.getNanoTime() - linkedNanos < MAX_START_NANOS
        && neighborhood.stream().anyMatch(zone -> zone.header == null && !zone.hasFailed);
  }

  /** Updates the observers even if no further frame changes anything. */
  void scheduleLateFlush() {
    if (header != null) {
      scheduleFlush(header.frameIntervalMillis() * NANOS_PER_MILLI + MAX_GATHER_NANOS);
    }
  }

  private void applyChanges(ByteReader input, long changeMillis, List<Entity> removed) {
    int firstRemovedRow = Integer.MAX_VALUE;
    for (int row = 0; input.hasRemaining(); row++) {
      long operation = input.readLong();
      int flags = (int) operation & ((1 << SpatialUpdate.FLAG_BITS) - 1);
      row += (int) (operation >>> SpatialUpdate.FLAG_BITS);
      if ((flags & SpatialUpdate.ADDED) != 0) {
        space.createEntity(input.readString(), this, entities);
      }
      if ((flags & SpatialUpdate.REMOVED) != 0) {
        firstRemovedRow = Math.min(firstRemovedRow, row);
        markRemoved(entities.entities[row], removed);
        continue;
      }
      entities.changeMillis[row] = changeMillis;
      SpatialUpdate.applyDifferences(
          input, flags, entities.coordinates, row * EntityTable.COORDINATE_COUNT);
      if ((flags & SpatialUpdate.PROPERTIES) != 0) {
        entities.properties[row] = input.readBytes();
      }
    }
    if (!removed.isEmpty()) {
      entities.removeEntities(firstRemovedRow, entity -> entity.isRemoved);
    }
    entities.markMoved();
  }

  private void markRemoved(Entity entity, List<Entity> removed) {
    entity.isRemoved = true;
    removedEntities.adoptEntity(entity);
    removed.add(entity);
  }

  private void deleteRemovedEntities(List<Entity> removed) {
    removed.forEach(space::deleteEntity);
    removedEntities.removeEntities(0, entity -> entity.isDeleted);
  }

  private List<Zone> listAffectedZones() {
    List<Zone> zones = new ArrayList<>(dependents);
    zones.add(this);
    return zones;
  }

  /**
   * Follows an update of {@code source}. An observer gets one message per frame, as soon as the
   * zones that it is near have reported that frame.
   */
  private void updateObservers(Zone source) {
    if (header == null) {
      return;
    }
    long frameMillis = requireNonNull(source.header).frameMillis();
    long radius = getRadius();
    List<Zone> awaitedZones = new ArrayList<>();
    for (Zone zone : neighborhood) {
      if (zone.header != null
          && zone.header.frameMillis() + zone.header.frameIntervalMillis() == frameMillis) {
        awaitedZones.add(zone);
      }
    }
    boolean isOwnUpdate = source.equals(this);
    boolean awaitsOwnFrame = awaitedZones.contains(this);
    for (Observer observer : observers) {
      observer.isOutdated |= isOwnUpdate || observer.isNear(source.entities, radius);
      if (!observer.isOutdated) {
        continue;
      }
      if (awaitsOwnFrame || isNearAny(observer, awaitedZones, radius)) {
        scheduleGatherTimeout();
      } else {
        space.updates.addObserver(observer);
      }
    }
    if (isOwnUpdate) {
      flushDueNanos = null;
    } else {
      // A change can also matter to the others, as when an entity has jumped out of their sight.
      scheduleLateFlush();
    }
  }

  private static boolean isNearAny(Observer observer, List<Zone> zones, long radius) {
    for (int index = 0; index < zones.size(); index++) {
      if (observer.isNear(zones.get(index).entities, radius)) {
        return true;
      }
    }
    return false;
  }

  /** A zone in which nothing has changed reports no frame. */
  private void scheduleGatherTimeout() {
    if (!isGathering) {
      isGathering = true;
      space.updates.loop.schedule(
          MAX_GATHER_NANOS,
          () -> {
            isGathering = false;
            observers.stream()
                .filter(observer -> observer.isOutdated)
                .forEach(space.updates::addObserver);
          });
    }
  }

  private void scheduleFlush(long delayNanos) {
    long dueNanos = space.updates.loop.getNanoTime() + delayNanos;
    if (observers.isEmpty() || (flushDueNanos != null && flushDueNanos - dueNanos <= 0)) {
      return;
    }
    flushDueNanos = dueNanos;
    space.updates.loop.schedule(
        delayNanos,
        () -> {
          if (flushDueNanos != null && flushDueNanos == dueNanos) {
            flushDueNanos = null;
            observers.forEach(space.updates::addObserver);
          }
        });
  }

  private void linkNeighbors() {
    List<Zone> previous = neighborhood;
    neighborhood = new ArrayList<>(List.of(this));
    linkedNanos = space.updates.loop.getNanoTime();
    if (header != null && !observers.isEmpty()) {
      for (String neighborId : header.neighborIds()) {
        if (!neighborId.equals(id)) {
          Zone neighbor = space.getZone(neighborId);
          neighbor.dependents.add(this);
          neighborhood.add(neighbor);
          if (!neighbor.hasFailed) {
            space.updates.loop.execute(neighbor::openFeed);
          }
        }
      }
    }
    for (Zone zone : previous) {
      if (!neighborhood.contains(zone)) {
        zone.dependents.remove(this);
        zone.closeIfUnused();
      }
    }
  }

  /** Runs as a task, because the feed may fail at once. */
  private void openFeed() {
    if (closeFeed == null && !isClosed) {
      hasFailed = false;
      Runnable close = space.feeds.openFeed(id, this);
      closeFeed = hasFailed ? null : close;
    }
  }

  private void closeIfUnused() {
    if (observers.isEmpty() && dependents.isEmpty() && !isClosed) {
      isClosed = true;
      space.removeZone(this);
      entities.listEntities().forEach(space::deleteEntity);
      if (closeFeed != null) {
        closeFeed.run();
      }
    }
  }
}
