package dev.leasehold.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallTableTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void expiryRefusesOldCallsButSparesRunningAndPermanentOnes(@TempDir Path directory)
      throws IOException {
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database = GroupDatabase.open(directory, null, options);
        StorageView emptyView = database.createView(_ -> {})) {
      CallTable table = new CallTable(emptyView, new CallTable.Row(0, 0, Map.of()));
      Random random = new Random(1);
      CallIdentity finished = createIdentity(CallIds.createUuidV7(NOW_MILLIS, random));
      CallIdentity running = createIdentity(CallIds.createUuidV7(NOW_MILLIS, random));
      CallIdentity permanent = createIdentity("order-1");
      List.of(finished, running, permanent).forEach(call -> table.startCall(call, 7));
      List.of(finished, permanent).forEach(call -> table.finishCall(call, new byte[] {1}));

      table.advanceWatermark(NOW_MILLIS + Duration.ofDays(365).toMillis());
      database.writeChanges(table.captureCheckpoint()::writeTo);

      try (StorageView view = database.createView(_ -> {})) {
        CallTable restarted = new CallTable(view, table.toRow());
        assertThat(restarted.findCall(finished)).as("deleted").isNull();
        assertThat(List.of(finished, running, permanent)).noneMatch(restarted::canConsume);
        assertThat(restarted.findCall(permanent).reply()).containsExactly(1);
        assertThat(restarted.finishCall(running, new byte[0])).isTrue();
      }
    }
  }

  private static CallIdentity createIdentity(String callId) {
    return new CallIdentity("orc/1", new CallKey("player/1", callId));
  }
}
