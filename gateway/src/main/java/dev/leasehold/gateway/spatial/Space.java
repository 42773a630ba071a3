package dev.leasehold.gateway.spatial;

import dev.leasehold.protocol.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The zones of one spatial view of one type, as far as one gateway thread's clients need them. It
 * gets one update per zone and frame, and finds each client's part of them.
 */
public final class Space {
  /** The source of the zones' updates. */
  @FunctionalInterface
  public interface Feeds {
    /** Begins to pass updates to {@code zone}, and returns the action that ends this. */
    Runnable openFeed(String zoneId, Zone zone);
  }

  final UpdateQueue updates;
  final Feeds feeds;

  /** Serves every {@link Observer#sendChanges} in turn. */
  final VisibleEntities visible = new VisibleEntities(this);

  final ByteWriter output = new ByteWriter();

  /** By handle: the slot in which the latest observer that had the entity had it. */
  int[] slotsByHandle = new int[16];

  /** The handles of the identities with several records. */
  private final BitSet sharedHandles = new BitSet();

  private final IntArrayList freeHandles = new IntArrayList();
  private long lastSerialNumber;

  private final Map<String, Zone> zones = new HashMap<>();
  private final Map<String, Entity.Identity> identities = new HashMap<>();

  public Space(UpdateQueue updates, Feeds feeds) {
    this.updates = updates;
    this.feeds = feeds;
  }

  /** The caller must become an observer or a dependent of the result. */
  Zone getZone(String zoneId) {
    return zones.computeIfAbsent(zoneId, _ -> new Zone(zoneId, this));
  }

  void removeZone(Zone zone) {
    zones.remove(zone.id);
  }

  Entity.@Nullable Identity findIdentity(String entityId) {
    return identities.get(entityId);
  }

  /** Requires that the identity of {@code key} has a record. */
  boolean hasOneRecord(long key) {
    return !sharedHandles.get((int) key);
  }

  /** Appends a new record to {@code table}. */
  void createEntity(String entityId, Zone zone, EntityTable table) {
    Entity.Identity identity = identities.get(entityId);
    if (identity == null) {
      int handle = freeHandles.isEmpty() ? identities.size() : freeHandles.popInt();
      if (handle == slotsByHandle.length) {
        slotsByHandle = new int[2 * handle];
      }
      identity = new Entity.Identity(entityId, ++lastSerialNumber << Integer.SIZE | handle);
      identities.put(entityId, identity);
    } else {
      sharedHandles.set((int) identity.key);
    }
    Entity entity = new Entity(identity, zone, table);
    identity.records.add(entity);
    table.addEntity(entity);
  }

  /** The entity's table must drop its row before the next pass. */
  void deleteEntity(Entity entity) {
    Entity.Identity identity = entity.identity;
    entity.isDeleted = true;
    if (!identity.records.remove(entity)) {
      return;
    } else if (identity.records.isEmpty()) {
      identities.remove(identity.id);
      freeHandles.add((int) identity.key);
    } else if (identity.records.size() == 1) {
      sharedHandles.clear((int) identity.key);
    }
  }
}
