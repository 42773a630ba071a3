package dev.leasehold.benchmark.workload;

import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.load.Violations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;

/** A world, the commands of its players, and the checks of their effects. */
public interface Workload {
  double ZIPF_EXPONENT = 0.9;

  /** The commands that the hot object's peak adds, as a percentage of the usual command rate. */
  double PEAK_PERCENTAGE = 12.5;

  /** The players of one partition, and what their commands must have done. Thread-safe. */
  interface Run {
    List<? extends SimulatedClient> getPlayers();

    /** Adds {@link Workload#PEAK_PERCENTAGE} to the weight of the hot object's commands. */
    void setPeak(boolean isPeak);

    /** Waits until the timers that commands have set must have run. */
    default void waitForTimers() {}

    /** Returns whether subscribers have all events that {@code after} reflects. */
    default boolean areEventsDelivered(WorldSnapshot after) {
      return true;
    }

    Duration getFlushInterval();

    /** Sends what the other partitions need to know. No command follows if {@code isLast}. */
    void flushMessages(boolean isLast);

    /** One thread calls this. */
    void receiveMessage(int senderIndex, byte[] message, Violations violations);

    /** Checks what only this partition's players can have changed or received. */
    void verifyPlayers(WorldSnapshot after, Violations violations);

    Effects getEffects();
  }

  /** Returns the width of a rank in each Zipf distribution, so that no object gets hotter. */
  static double computeRankWidth(double scale) {
    return Math.max(1, scale);
  }

  /**
   * Returns the number at the end of an ID such as "room/7", "item/gem-7" or "orc/{district1}7".
   */
  static int parseIndex(String id) {
    int separatorIndex = Math.max(id.indexOf('/'), Math.max(id.lastIndexOf('-'), id.indexOf('}')));
    return Integer.parseInt(id, separatorIndex + 1, id.length(), 10);
  }

  static String formatPlayerId(int player) {
    return "player/" + player;
  }

  /** Returns the sources by path. */
  SortedMap<String, String> readScripts() throws IOException;

  /** Returns the type whose state a hot swap migrates. */
  String getMigratedType();

  /** Returns the ID of the busiest object. */
  String getHotObject();

  /** Returns some methods that write, each with the mean number of its messages in sequence. */
  Map<String, Integer> getHopCounts();

  /** Returns the objects whose state could exceed the limits of a query. */
  default List<String> listLargeObjects() {
    return List.of(getHotObject());
  }

  int getPlayerCount();

  int getStoredCount();

  /** Returns the number of items that the ticking objects hold. */
  int getItemCount();

  List<String> listTickingObjects();

  int getChunkCount();

  /** Returns lines of the import format that depend only on {@code chunkIndex}. Thread-safe. */
  byte[] generateChunk(int chunkIndex);

  /** Returns whether the {@link Run} of {@code partition} needs an object of a snapshot. */
  boolean isNeededBy(Partition partition, String id, ObjectSnapshot object);

  /** {@code tokens} has one for each player of the partition. */
  Run startRun(WorldSnapshot before, Peers peers, List<String> tokens, SplittableRandom random);

  /**
   * Checks what neither {@link SnapshotVerifier} nor {@link Run#verifyPlayers} does.
   *
   * @param effects those of all partitions
   */
  void verifyEffects(
      WorldSnapshot before, WorldSnapshot after, Effects effects, Violations violations);
}
