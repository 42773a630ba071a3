package dev.leasehold.gateway.spatial;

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
  final Observer.Scratch scratch = new Observer.Scratch();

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

  Entity createEntity(String entityId, Zone zone) {
    Entity entity = new Entity(identities.computeIfAbsent(entityId, Entity.Identity::new), zone);
    entity.identity.records.add(entity);
    return entity;
  }

  void deleteEntity(Entity entity) {
    if (entity.identity.records.remove(entity) && entity.identity.records.isEmpty()) {
      identities.remove(entity.identity.id);
    }
  }
}
