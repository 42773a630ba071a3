package dev.leasehold.benchmark.workload;

import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.load.Violations;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;

/** A world, the commands of its players, and the checks of their effects. */
public interface Workload {
  double ZIPF_EXPONENT = 0.9;

  /** The commands that the hot object's peak adds, as a percentage of the usual command rate. */
  double PEAK_PERCENTAGE = 12.5;

  /** The players of one run, and what their commands must have done. */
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

    /** Returns the items that acknowledged commands have moved. */
    Set<String> getMovedItems();

    /** Checks what {@link SnapshotVerifier} does not. */
    void verifyState(WorldSnapshot after, Violations violations);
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

  int getPlayerCount();

  int getStoredCount();

  /** Returns the number of items that the ticking objects hold. */
  int getItemCount();

  List<String> listTickingObjects();

  int getChunkCount();

  /** Returns lines of the import format that depend only on {@code chunkIndex}. Thread-safe. */
  byte[] generateChunk(int chunkIndex);

  /** {@code tokens} has one for each player. */
  Run startRun(WorldSnapshot before, List<String> tokens, SplittableRandom random);
}
