package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CallTableTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void expiryRefusesOldCallsButSparesRunningAndPermanentOnes(@TempDir Path directory)
      throws IOException {
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database = GroupDatabase.open(directory, null, options);
        StorageView emptyView = database.createView(_ -> {})) {
      CallTable table = createTable(emptyView, new CallTable.Row(0, 0, Map.of()));
      Random random = new Random(1);
      StoredCallKey finished = createIdentity(CallIds.createUuidV7(NOW_MILLIS, random));
      StoredCallKey running = createIdentity(CallIds.createUuidV7(NOW_MILLIS, random));
      StoredCallKey permanent = createIdentity("order-1");
      List.of(finished, running, permanent).forEach(call -> table.startCall(call, 7));
      List.of(finished, permanent).forEach(call -> table.finishCall(call, new byte[] {1}));

      table.advanceWatermark(NOW_MILLIS + Duration.ofDays(365).toMillis());
      database.writeChanges(table.captureCheckpoint(NOW_MILLIS)::writeTo);

      try (StorageView view = database.createView(_ -> {})) {
        CallTable restarted = createTable(view, table.toRow());
        assertThat(restarted.findCall(finished)).as("deleted").isNull();
        assertThat(List.of(finished, running, permanent)).noneMatch(restarted::canConsume);
        assertThat(restarted.findCall(permanent).reply()).containsExactly(1);
        assertThat(restarted.finishCall(running, new byte[0])).isNotNull();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "Formats 1 to 3 do not say which call IDs were deleted, so all time below their watermark stays expired",
      withExceptions = AssertionError.class)
  void acceptsNewIdAfterAnUpgradeFromClocksThatWereAhead(@TempDir Path directory)
      throws IOException {
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database = GroupDatabase.open(directory, null, options);
        StorageView emptyView = database.createView(_ -> {})) {
      CallTable table =
          createTable(
              emptyView,
              new CallTable.Row(NOW_MILLIS + Duration.ofDays(1).toMillis(), 0, Map.of()));

      table.lowerWatermark(table.createLowering(NOW_MILLIS - CallIds.RETENTION_MILLIS));

      assertThat(table.isExpired(createIdentity(CallIds.createUuidV7(NOW_MILLIS, new Random(1)))))
          .isFalse();
    }
  }

  @Test
  void futureDatedIdIsFoundAndMakesNoOtherCallReadStorage(@TempDir Path directory)
      throws IOException {
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database = GroupDatabase.open(directory, null, options);
        StorageView emptyView = database.createView(_ -> {})) {
      CallTable table = createTable(emptyView, new CallTable.Row(0, 0, Map.of()));
      Random random = new Random(1);
      List<StoredCallKey> stored =
          Stream.of(NOW_MILLIS, NOW_MILLIS + 1, (1L << 48) - 1)
              .map(time -> createIdentity(CallIds.createUuidV7(time, random)))
              .toList();
      for (StoredCallKey call : stored) {
        table.startCall(call, 7);
        table.finishCall(call, new byte[] {1});
      }
      Checkpoint checkpoint = table.captureCheckpoint(NOW_MILLIS);
      database.writeChanges(checkpoint::writeTo);
      // The table does not know of this key, so only a read of storage can find it.
      StoredCallKey unrelated = createIdentity(CallIds.createUuidV7(NOW_MILLIS + 1, random));
      database.writeChanges(
          writer ->
              writer.put(
                  unrelated.bytes,
                  CallTable.SavedCall.CODEC.encode(new CallTable.SavedCall(7, new byte[0]))));

      try (StorageView view = database.createView(_ -> {})) {
        checkpoint.complete(view);
        assertThat(table.findCall(unrelated)).isNull();
        assertThat(stored)
            .noneMatch(table::canConsume)
            .noneMatch(createTable(view, table.toRow())::canConsume);
      }
    }
  }

  @Test
  void consumesNoIdTwiceWhileTheWatermarkMovesBothWays(@TempDir Path directory) throws IOException {
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database = GroupDatabase.open(directory, null, options)) {
      Random random = new Random(1);
      CallTable.Row row = new CallTable.Row(0, 0, Map.of());
      List<StoredCallKey> consumed = new ArrayList<>();
      long maxWatermarkMillis = 0;
      int reopenedCount = 0;
      for (int round = 0; round < 60; round++) {
        // The first rounds have a correct clock, and write the row of format 3.
        boolean isFormat3 = round < 3;
        long nowMillis = NOW_MILLIS + 600_000L * (isFormat3 ? round : random.nextInt(200));
        try (StorageView view = database.createView(_ -> {})) {
          CallTable table = createTable(view, row);
          table.advanceWatermark(nowMillis - CallIds.RETENTION_MILLIS);
          maxWatermarkMillis = Math.max(maxWatermarkMillis, table.getWatermarkMillis());
          if (nowMillis < table.getWatermarkMillis()) {
            table.lowerWatermark(table.createLowering(random.nextBoolean() ? nowMillis : 0));
          }
          assertThat(consumed).noneMatch(table::canConsume);
          for (long offsetMillis : List.of(0L, 7_200_000L)) {
            StoredCallKey call =
                createIdentity(CallIds.createUuidV7(nowMillis + offsetMillis, random));
            if (table.canConsume(call)) {
              table.startCall(call, 7);
              table.finishCall(call, new byte[] {1});
              consumed.add(call);
              reopenedCount += call.timestampMillis < maxWatermarkMillis - 600_000 ? 1 : 0;
            }
          }
          database.writeChanges(table.captureCheckpoint(nowMillis)::writeTo);
          row = table.toRow();
          if (isFormat3) {
            row = new CallTable.Row(row.watermarkMillis(), row.filterBoundMillis(), Map.of());
          }
        }
      }
      assertThat(reopenedCount).isGreaterThan(30);
    }
  }

  private static CallTable createTable(StorageView view, CallTable.Row row) {
    return new CallTable(view, row, new Arena(new PagePool(Runnable::run)));
  }

  private static StoredCallKey createIdentity(String callId) {
    return new StoredCallKey("orc/1", new CallKey("player/1", callId));
  }
}
