package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectedClockTest extends ScriptedClusterTestBase {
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
  void onlyTheImportOfAnExportKeepsEarlierIdsExpired(boolean isExport) {
    cluster.storeNames.forEach(
        name -> cluster.getProcess(name).setClockOffsetMillis(Duration.ofDays(1).toMillis()));
    cluster.runFor(Duration.ofSeconds(30));
    if (isExport) {
      WorldSettings old = cluster.getSettings();
      cluster.waitFor(
          cluster.changeSettings(
              new WorldSettings(
                  old.version() + 1,
                  old.activeRelease(),
                  false,
                  List.of(),
                  0,
                  old.activatedFormatVersion(),
                  /* importId= */ 1,
                  null)));
    }
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(
                new ShardRequest.ImportedObject("box/b", ObjectFlags.EXISTS, 0, 0, new byte[1]))));
    cluster.storeNames.forEach(name -> cluster.getProcess(name).setClockOffsetMillis(0));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(callWithIdOf(VirtualClock.START_TIME_MILLIS + 60_000))
        .isEqualTo(isExport ? "box/a: the call ID's timestamp is more than 10 minutes old" : "1");
  }

  private String callWithIdOf(long timeMillis) {
    CallKey key = new CallKey("service", CallIds.createUuidV7(timeMillis, new SplittableRandom(1)));
    return awaitOutcome(cluster.submitCall("box/a", "echo", "1", key));
  }
}
