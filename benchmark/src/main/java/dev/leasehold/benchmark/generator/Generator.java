package dev.leasehold.benchmark.generator;

import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.Partition;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.net.URI;
import java.util.List;

/**
 * What the coordinator asks of a generator, which runs one partition of the players. The names of
 * the methods, and their arguments and results as JSON, are the protocol between the two. A
 * generator handles one request at a time. Times are on the coordinator's clock.
 */
interface Generator {
  /** {@code tokens} and {@code before} have only what the partition needs. */
  record Assignment(
      WorkloadDefinition workload,
      Partition partition,
      long seed,
      List<String> tokens,
      WorldSnapshot before) {}

  /**
   * The workload's chunks whose indexes leave the remainder {@code index} when divided by {@code
   * count}.
   */
  record ImportSlice(
      WorkloadDefinition workload, List<URI> apiUrls, String adminToken, int index, int count) {}

  /** Returns once the slice's objects are durable. */
  void importSlice(ImportSlice slice);

  void setGatewayUrls(List<URI> urls);

  void startRun(Assignment assignment);

  /** Returns once every player is connected. All generators must have started their runs. */
  void connectPlayers();

  /** Starts the next phase. See {@link LoadGenerator#setLoad}. */
  void setLoad(
      double commandsPerPlayer, double burstFactor, CommandStatistics.Definition statistics);

  void setPeak(boolean isPeak);

  void markSignal(int phaseIndex, long timeNanos);

  void markAvailable(int phaseIndex, long elapsedNanos);

  /** Returns an increment for each phase so far. */
  List<CommandStatistics.Increment> drainStatistics();

  /** Returns the metrics of the generator's process and machine. */
  String readMetrics();

  /**
   * Returns the width of the interval in which the generator knows the coordinator's time to be.
   */
  long getClockUncertaintyNanos();

  void drainCommands();

  void waitForTimers();

  /** Waits for the last events, checks the players, and sends the last messages to the peers. */
  void verifyPlayers(WorldSnapshot after);

  /** All generators must have returned from {@link #verifyPlayers}. */
  Effects getEffects();
}
