package dev.leasehold.system;

import dev.leasehold.testkit.chaos.ProxiedCluster;
import dev.leasehold.testkit.chaos.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The acceptance tests: 3 store and 3 worker processes under load, through the public API. A {@link
 * Scenario} throws an {@link AssertionError} if its history violates a promise or its own
 * condition.
 *
 * <p>The hot swap directly follows the restart of every process, so it runs on cold JVMs.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GuaranteesClusterTest {
  private static final long SEED = 1;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProxiedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ProxiedCluster.start(directory, /* fullSize= */ false);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void appliesCommitOnceWhenItsAcknowledgementIsLost() throws Exception {
    runScenario(Scenario.LOST_ACKNOWLEDGEMENT);
  }

  @Test
  @Order(2)
  void rejectsLateWriteWhenNewOwnerHasOnlyRead() throws Exception {
    runScenario(Scenario.LATE_WRITE);
  }

  @Test
  @Order(3)
  void answersUnavailableAndRunsNothingWhileCutOffFromStore() throws Exception {
    runScenario(Scenario.WORKER_ISOLATION);
  }

  @Test
  @Order(4)
  void rejectsWritesAndServesNoStaleReadAfterTenSecondPause() throws Exception {
    runScenario(Scenario.WORKER_PAUSE);
  }

  @Test
  @Order(5)
  void keepsLeasesOfHealthyWorkersAfterStorePause() throws Exception {
    runScenario(Scenario.STORE_PAUSE);
  }

  @Test
  @Order(6)
  void keepsAcknowledgedCallsWhenStoreLeaderIsKilled() throws Exception {
    runScenario(Scenario.STORE_LEADER_KILL);
  }

  @Test
  @Order(7)
  void losesNothingToMajorityOfRolledBackAndLaggingReplica() throws Exception {
    runScenario(Scenario.STALE_MAJORITY);
  }

  @Test
  @Order(8)
  void resumesObjectsOfKilledWorkerUnderHigherEpochs() throws Exception {
    runScenario(Scenario.WORKER_KILL);
  }

  @Test
  @Order(9)
  void finishesCrossingChainsAcrossKill() throws Exception {
    runScenario(Scenario.CROSSING_CHAINS);
  }

  @Test
  @Order(10)
  void keepsOneHolderAndConservesGoldWhenAuctionWorkerIsKilled() throws Exception {
    runScenario(Scenario.AUCTION_KILL);
  }

  @Test
  @Order(11)
  void keepsAcknowledgedCallsWhenEveryProcessIsKilled() throws Exception {
    runScenario(Scenario.FULL_RESTART);
  }

  @Test
  @Order(12)
  void failsNoCallAndKeepsTickRateAcrossMigration() throws Exception {
    runScenario(Scenario.HOT_SWAP);
  }

  @Test
  @Order(13)
  void spreadsObjectsAfterColdStart() throws Exception {
    runScenario(Scenario.COLD_START);
  }

  @Test
  @Order(14)
  void finishesSlowCallsWhileWorkerIsAdded() throws Exception {
    runScenario(Scenario.SCALE_OUT);
  }

  private static void runScenario(Scenario scenario) throws Exception {
    cluster.restoreAllNodes();
    scenario.run(
        cluster, SEED, /* fullSize= */ false, line -> System.out.println(scenario + ": " + line));
  }
}
