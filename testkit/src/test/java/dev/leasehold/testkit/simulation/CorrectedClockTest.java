package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectedClockTest extends ScriptedClusterTestBase {
  private static final String EXPIRED =
      "box/a: the call ID's timestamp is more than 10 minutes old";

  CorrectedClockTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({ methods: { echo: (ctx, args) => args } });
        """);
  }

  @Test
  void acceptsNewCallIdAfterClocksWereADayAhead() {
    cluster.storeNames.forEach(
        name -> cluster.getProcess(name).setClockOffsetMillis(Duration.ofDays(1).toMillis()));
    callWithIdOf(VirtualClock.START_TIME_MILLIS + Duration.ofDays(1).toMillis());
    cluster.runFor(Duration.ofSeconds(30));
    cluster.storeNames.forEach(name -> cluster.getProcess(name).setClockOffsetMillis(0));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(callWithIdOf(VirtualClock.START_TIME_MILLIS + 60_000)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnExportWithoutPeriodsKeepsAllEarlierIdsExpired(boolean listsPeriods) {
    cluster.storeNames.forEach(
        name -> cluster.getProcess(name).setClockOffsetMillis(Duration.ofDays(1).toMillis()));
    cluster.runFor(Duration.ofSeconds(30));
    cluster.sendRequest(0, new ShardRequest.ImportExpiredPeriods(listsPeriods ? List.of() : null));
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(
                new ShardRequest.ImportedObject("box/b", ObjectFlags.EXISTS, 0, 0, new byte[1]))));
    cluster.storeNames.forEach(name -> cluster.getProcess(name).setClockOffsetMillis(0));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(callWithIdOf(VirtualClock.START_TIME_MILLIS + 60_000))
        .isEqualTo(listsPeriods ? "1" : EXPIRED);
  }

  /**
   * With 1 the exported world has deleted the used ID; with 0 the target's clocks have passed it.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void importKeepsOnlyTheUsedPeriodsExpired(int sourceOffsetDays) {
    long usedMillis = VirtualClock.START_TIME_MILLIS + Duration.ofHours(1).toMillis();
    assertThat(callWithIdOf(usedMillis)).isEqualTo("1");
    setStoreClocks(Duration.ofDays(sourceOffsetDays));
    setStoreClocks(Duration.ZERO);
    cluster.sendRequest(0, new ShardRequest.HoldChannels(1));
    cluster.sendRequest(0, new ShardRequest.CaptureCut(1));
    cluster.sendRequest(0, new ShardRequest.ResumeChannels(1));
    var page =
        (ShardResponse.RuntimeRecordPage)
            cluster.sendRequest(0, new ShardRequest.ReadCutRuntimeRecords(1, new byte[0]));
    assertThat(page.records()).hasSize(1 - sourceOffsetDays);
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));

    setStoreClocks(Duration.ofDays(1 - sourceOffsetDays));
    cluster.sendRequest(0, new ShardRequest.ImportExpiredPeriods(page.expiredPeriods()));
    cluster.sendRequest(0, new ShardRequest.ImportRuntimeRecords(page.records()));
    setStoreClocks(Duration.ZERO);

    assertThat(callWithIdOf(usedMillis)).isEqualTo(EXPIRED);
    assertThat(callWithIdOf(VirtualClock.START_TIME_MILLIS + 70_000)).isEqualTo("1");
  }

  private void setStoreClocks(Duration offset) {
    cluster.storeNames.forEach(
        name -> cluster.getProcess(name).setClockOffsetMillis(offset.toMillis()));
    cluster.runFor(Duration.ofSeconds(30));
    // A checkpoint deletes the expired IDs.
    cluster.sendRequest(0, new ShardRequest.FindQueuedRequest(0, List.of(), new byte[0]));
  }

  private String callWithIdOf(long timeMillis) {
    CallKey key = new CallKey("service", CallIds.createUuidV7(timeMillis, new SplittableRandom(1)));
    return awaitOutcome(cluster.submitCall("box/a", "echo", "1", key));
  }
}
