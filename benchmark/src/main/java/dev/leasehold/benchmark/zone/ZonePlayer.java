package dev.leasehold.benchmark.zone;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * One walking player and its copy of the spatial view. Its heading is the number of its latest
 * move, so that each receiver can tell how old the move is. It belongs to one thread.
 */
final class ZonePlayer {
  static final String ID_PREFIX = "walker/";
  static final int SCALE = SpatialUpdate.SCALE;

  private static final double METRES_PER_MOVE = 0.5;
  private static final double TURN_PROBABILITY = 0.02;

  /** Covers 25 s. */
  private static final int REMEMBERED_MOVE_COUNT = 256;

  private static final int COORDINATE_COUNT = 4;
  private static final int HEADING = 3;

  /** Gets the time from a move until a client had it, or a later one. */
  interface MoveListener {
    void onMoveReceived(boolean isOwn, long delayNanos);
  }

  final String id;
  final String token;
  private final ZoneLayout layout;
  private final SplittableRandom random;
  private final AtomicLongArray moveTimesNanos = new AtomicLongArray(REMEMBERED_MOVE_COUNT);

  // The view, by slot. A free slot has no ID. Arrays keep the generator's own delay low.
  private @Nullable String[] entityIds = {};
  private @Nullable ZonePlayer[] movers = {};
  private int[] coordinates = {};

  private double x;
  private double z;
  private double direction;
  private int moveNumber;
  private int receivedOwnMoveNumber;

  /** The zone that has the player's entity, or -1. */
  int zoneIndex = -1;

  ZonePlayer(int index, String token, ZoneLayout layout) {
    id = ID_PREFIX + index;
    this.token = token;
    this.layout = layout;
    random = new SplittableRandom(index);
    x = random.nextDouble(layout.getSize());
    z = random.nextDouble(layout.getSize());
    direction = random.nextDouble(2 * Math.PI);
  }

  int getMoveCount() {
    return moveNumber;
  }

  int findZone() {
    return layout.findZone(x, z);
  }

  void advance(long nowNanos) {
    double nextX = x + METRES_PER_MOVE * Math.cos(direction);
    double nextZ = z + METRES_PER_MOVE * Math.sin(direction);
    if (Math.min(nextX, nextZ) < 0
        || Math.max(nextX, nextZ) >= layout.getSize()
        || random.nextDouble() < TURN_PROBABILITY) {
      direction = random.nextDouble(2 * Math.PI);
    } else {
      x = nextX;
      z = nextZ;
    }
    moveTimesNanos.setRelease(++moveNumber % REMEMBERED_MOVE_COUNT, nowNanos);
  }

  /** Returns the coordinates that the other clients should get. */
  List<Integer> getPosition() {
    return List.of((int) Math.rint(x * SCALE), 0, (int) Math.rint(z * SCALE), moveNumber);
  }

  String formatPosition() {
    return "{\"x\":"
        + Math.rint(x * SCALE) / SCALE
        + ",\"z\":"
        + Math.rint(z * SCALE) / SCALE
        + ",\"heading\":"
        + (double) moveNumber / SCALE
        + "}";
  }

  Map<String, List<Integer>> listEntities() {
    Map<String, List<Integer>> entities = new HashMap<>();
    for (int slot = 0; slot < entityIds.length; slot++) {
      List<Integer> position =
          Arrays.stream(coordinates, slot * COORDINATE_COUNT, (slot + 1) * COORDINATE_COUNT)
              .boxed()
              .toList();
      if (entityIds[slot] != null && entities.put(entityIds[slot], position) != null) {
        throw new IllegalStateException(id + " has " + entityIds[slot] + " in two slots");
      }
    }
    return entities;
  }

  void clearEntities() {
    Arrays.fill(entityIds, null);
  }

  /**
   * Applies a binary update. Only if {@code timesOthers} are the moves of the other {@code
   * players}, which are those of this process, reported.
   */
  void applyUpdate(
      ByteReader input,
      Map<String, ZonePlayer> players,
      boolean timesOthers,
      MoveListener listener) {
    long nowNanos = System.nanoTime();
    input.readByte();
    input.skipBytes(input.readByte());
    input.readLong();
    while (input.hasRemaining()) {
      long header = input.readLong();
      int slot = (int) (header >>> SpatialUpdate.FLAG_BITS);
      boolean isAdded = (header & SpatialUpdate.ADDED) != 0;
      if ((header & SpatialUpdate.REMOVED) != 0) {
        if (isAdded) {
          input.readString();
        } else {
          entityIds[slot] = null;
        }
        continue;
      } else if (isAdded) {
        addEntity(slot, input.readString(), players);
      }
      requireNonNull(entityIds[slot]);
      int previousMoveNumber = coordinates[slot * COORDINATE_COUNT + HEADING];
      SpatialUpdate.applyDifferences(input, (int) header, coordinates, slot * COORDINATE_COUNT);
      if ((header & SpatialUpdate.PROPERTIES) != 0) {
        input.skipBytes(input.readLength());
      }
      int number = coordinates[slot * COORDINATE_COUNT + HEADING];
      ZonePlayer mover = movers[slot];
      if (equals(mover)) {
        reportMoves(receivedOwnMoveNumber, number, true, nowNanos, listener);
        receivedOwnMoveNumber = Math.max(receivedOwnMoveNumber, number);
      } else if (timesOthers && mover != null && !isAdded) {
        mover.reportMoves(previousMoveNumber, number, false, nowNanos, listener);
      }
    }
  }

  private void addEntity(int slot, String entityId, Map<String, ZonePlayer> players) {
    if (slot >= entityIds.length) {
      entityIds = Arrays.copyOf(entityIds, slot + 32);
      movers = Arrays.copyOf(movers, entityIds.length);
      coordinates = Arrays.copyOf(coordinates, entityIds.length * COORDINATE_COUNT);
    }
    entityIds[slot] = entityId;
    movers[slot] = players.get(entityId);
    Arrays.fill(coordinates, slot * COORDINATE_COUNT, (slot + 1) * COORDINATE_COUNT, 0);
  }

  /** A move that a later one has replaced counts until that one arrives. */
  private void reportMoves(
      int previousNumber, int number, boolean isOwn, long nowNanos, MoveListener listener) {
    for (int move = previousNumber + 1; move <= number; move++) {
      listener.onMoveReceived(
          isOwn, nowNanos - moveTimesNanos.getAcquire(move % REMEMBERED_MOVE_COUNT));
    }
  }
}
