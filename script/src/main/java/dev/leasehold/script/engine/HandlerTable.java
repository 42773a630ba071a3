package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The suspended handlers of one object. It is a superclass of {@link LoggedInstance}, because a
 * separate object would cost a cache miss in every step.
 *
 * <p>Most objects have at most one suspended handler, for a few milliseconds. Storing a reference
 * to it in this long-lived object would make the next young collection scan the object, so it is
 * kept in a {@link Ring} that many objects share, and found by its index
 * (journal/decisions/scripts/script-memory-traffic.md).
 */
@SuppressWarnings("ReferenceEquality") // Handlers have identity.
abstract class HandlerTable {
  private @Nullable Ring ring;

  /** The index of the oldest handler in {@link #ring}, or -1. */
  private int ringIndex = -1;

  /** The other handlers by ID, oldest first; null if there is none. */
  private @Nullable Long2ObjectLinkedOpenHashMap<Handler> others;

  /**
   * The most recently suspended handlers of a release. When an index is reused, its handler moves
   * into its owner's table.
   */
  static final class Ring {
    static final int CAPACITY = 4096;

    private final @Nullable Handler[] handlers = new Handler[CAPACITY];
    private final @Nullable HandlerTable[] owners = new HandlerTable[CAPACITY];
    private int lastIndex;

    /** Removes all references to handlers and objects. */
    void evictAll() {
      for (int index = 0; index < CAPACITY; index++) {
        evictHandler(index);
      }
    }

    private int addHandler(HandlerTable owner, Handler handler) {
      lastIndex = (lastIndex + 1) % CAPACITY;
      evictHandler(lastIndex);
      handlers[lastIndex] = handler;
      owners[lastIndex] = owner;
      return lastIndex;
    }

    private void evictHandler(int index) {
      HandlerTable owner = owners[index];
      if (owner != null) {
        Handler handler = requireNonNull(handlers[index]);
        owner.getOthers().putAndMoveToFirst(handler.id, handler);
        owner.leaveRing();
      }
    }
  }

  /** Removes the reference by which a release keeps this object, and so its state, reachable. */
  public final void detachFromRelease() {
    if (ringIndex >= 0) {
      requireNonNull(ring).evictHandler(ringIndex);
    }
  }

  public final int getHandlerCount() {
    return (ringIndex < 0 ? 0 : 1) + (others == null ? 0 : others.size());
  }

  final @Nullable Handler findHandler(long handlerId) {
    Handler oldest = findRingHandler();
    if (oldest != null && oldest.id == handlerId) {
      return oldest;
    }
    return others == null ? null : others.get(handlerId);
  }

  /** Requires that there is a handler. */
  final Handler getOldestHandler() {
    Handler oldest = findRingHandler();
    return oldest != null ? oldest : requireNonNull(others).get(others.firstLongKey());
  }

  final boolean hasHandlerBefore(long handlerId) {
    return getHandlerCount() > 0 && getOldestHandler().id < handlerId;
  }

  /** Lists the handlers, oldest first. */
  final List<Handler> listAllHandlers() {
    List<Handler> handlers = new ArrayList<>();
    Handler oldest = findRingHandler();
    if (oldest != null) {
      handlers.add(oldest);
    }
    if (others != null) {
      handlers.addAll(others.values());
    }
    return handlers;
  }

  /** Adds a handler whose ID is higher than all others. */
  final void putHandler(Handler handler) {
    if (getHandlerCount() > 0 || handler.continuation == null) {
      getOthers().put(handler.id, handler);
      return;
    }
    Ring current = handler.continuation.release.handlerRing;
    if (ring != current) {
      ring = current;
    }
    ringIndex = current.addHandler(this, handler);
  }

  final void deleteHandler(long handlerId) {
    Handler oldest = findRingHandler();
    if (oldest != null && oldest.id == handlerId) {
      leaveRing();
    } else if (others != null && others.remove(handlerId) != null && others.isEmpty()) {
      others = null;
    }
  }

  final @Nullable Handler findRingHandler() {
    return ringIndex < 0 ? null : requireNonNull(ring).handlers[ringIndex];
  }

  private void leaveRing() {
    requireNonNull(ring).handlers[ringIndex] = null;
    ring.owners[ringIndex] = null;
    ringIndex = -1;
  }

  private Long2ObjectLinkedOpenHashMap<Handler> getOthers() {
    if (others == null) {
      others = new Long2ObjectLinkedOpenHashMap<>(1);
    }
    return others;
  }
}
