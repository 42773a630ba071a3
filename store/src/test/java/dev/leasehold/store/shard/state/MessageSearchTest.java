package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardResponse.MessageSearchPage;
import dev.leasehold.protocol.shard.ShardResponse.QueuedRequest;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageSearchTest {
  private static final String SENDER = ReplicaPair.findObjectId("sender", 0);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "0, 0, 2", "0, 100000000, 2", "1, 0, 2", "1, 100000000, 1"})
  void findsRequestBehindAFullPage(int targetShardId, long maxRecentBytes, int targetCount)
      throws IOException {
    String target = ReplicaPair.findObjectId("box", targetShardId);
    List<String> targets = Collections.nCopies(targetCount, target);
    try (TestStorage storage = new TestStorage(directory)) {
      ShardState state =
          new ShardState(
              storage.createView(),
              ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false),
              maxRecentBytes);
      ReplicaPair.applyCommand(state, ShardObserver.NONE, new Command.Register("worker"));
      ReplicaPair.applyCommand(state, ShardObserver.NONE, new Command.Acquire(1, List.of(SENDER)));
      for (int count = 0; count < 10; count++) {
        sendRequest(state, targets, "kept");
      }
      sendRequest(state, targets, "removed");
      // The newest page in memory has the lowest key.
      sendRequest(state, targets, "kept");
      storage.writeCheckpoint(state.captureCheckpoint(0));
      state.close();

      try (StorageView view = storage.createView()) {
        assertThat(findRequest(view, "box.removed"))
            .isEqualTo(new QueuedRequest(SENDER, target, "removed"));
        assertThat(findRequest(view, "sender.removed")).isNull();
      }
    }
  }

  private static QueuedRequest findRequest(StorageView view, String method) {
    MessageSearchPage page = new MessageSearch(view, List.of(method)).searchPage(StorageKeys.EMPTY);
    assertThat(page.lastKey()).isNotEmpty();
    while (page.lastKey().length > 0) {
      page = new MessageSearch(view, List.of(method)).searchPage(page.lastKey());
    }
    return page.match();
  }

  private static void sendRequest(ShardState state, List<String> targets, String method) {
    ByteWriter payload = new ByteWriter();
    new ChainRoot("", 1).writePrefix(payload, /* isRequest= */ true);
    payload.writeByte(ChainRoot.REQUEST);
    payload.writeString(method);
    payload.writeRaw(new byte[1 << 20], 0, 1 << 20);
    StoredObject sender = state.objects.load(SENDER);
    TurnRecord record =
        new TurnRecord(
            SENDER,
            sender.getEpoch(),
            sender.getVersion() + 1,
            1,
            TurnInput.NONE,
            ObjectFlags.EXISTS,
            0,
            StorageKeys.EMPTY,
            List.of(new TurnRecord.OutgoingMessage(targets, payload.toByteArray())),
            List.of(),
            List.of(),
            null);
    long batchNumber = state.registrations.get(1).lastBatchNumber + 1;
    ReplicaPair.applyCommand(
        state,
        ShardObserver.NONE,
        new Command.Batch(1, batchNumber, false, 0, ReplicaPair.encodeRecords(List.of(record))));
  }
}
