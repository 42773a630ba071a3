package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.migration.UpgradingShard;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.QueueLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutboxTest {
  private static final String SENDER = ReplicaPair.findObjectId("sender", 0);
  private static final String TARGET = ReplicaPair.findObjectId("target", 1);
  private static final byte[] PAYLOAD = new byte[3_000];

  private TestStorage storage;

  /** A row of an outbox as format 2 stored it. */
  record Version2Envelope(
      long firstSequence, String sender, List<String> targets, byte[] payload) {}

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    storage = new TestStorage(directory);
  }

  @AfterEach
  void closeStorage() throws IOException {
    storage.close();
  }

  @ParameterizedTest
  @CsvSource({"2, 0 1 2 3 4 5 6 7", "3, 0 3 4 7", "5, 0 3 4 7"})
  void chunkEndsWhenFullOrWithItsEntryAndAfterEachSendOfAnEarlierFormat(
      int formatVersion, String expectedSequences) {
    ShardContext context =
        createContext(
            formatVersion < 5
                ? ShardMap.createProvisional(ReplicaPair.SHARD_COUNT)
                : ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false));
    try (Shard shard = UpgradingShard.openShard(context, storage.createView())) {
      applyEntry(
          shard,
          formatVersion,
          new Command.Register("worker"),
          new Command.Acquire(1, List.of(SENDER)));
      applyEntry(shard, formatVersion, createBatch(1), createBatch(2));
      applyEntry(shard, formatVersion, createBatch(3), createBatch(4));

      assertThat(
              listChunks(shard.getState().outboxes[1]).stream()
                  .map(entry -> Long.toString(entry.chunk().firstSequence())))
          .containsExactly(expectedSequences.split(" "));
    }
  }

  @Test
  void entryThatWasPreparedUnderAnEarlierMapIsRoutedByTheCurrentOne() {
    ShardMap swapped =
        new ShardMap(
            2,
            List.of(new ShardMap.Range(0, 1), new ShardMap.Range(ShardMap.HASH_LIMIT / 2, 0)),
            false);
    try (Shard shard =
        new Shard(createContext(ShardMap.createUniform(2, false)), storage.createView())) {
      applyEntry(
          shard,
          Command.Entry.FORMAT_VERSION,
          new Command.Register("worker"),
          new Command.Acquire(1, List.of(SENDER)));
      Runnable prepared =
          shard.prepareEntry(
              Command.Entry.CODEC.encode(
                  new Command.Entry(Command.Entry.FORMAT_VERSION, List.of(createBatch(1)))));
      new StateEditor(shard.getState()).setShardMap(swapped);
      prepared.run();

      assertThat(shard.getState().getOutboxSize()).isZero();
      assertThat(shard.getState().messages.getCount()).isEqualTo(2);
    }
  }

  @Test
  void becomesEmptyAlthoughFormat1HadTrimmedItsLastMessage() {
    var chunk = ChannelMessage.Chunk.encodeSend(5, SENDER, List.of(TARGET), PAYLOAD);
    try (StorageView view = storage.createView()) {
      var row = new Outbox.Row(7, 5, 0, 0, List.of(chunk), 0, 0);
      Outbox outbox = new Outbox(1, row, new OverlayTable(view), Long.MAX_VALUE);

      outbox.trim(6);

      assertThat(outbox.getMessageCount()).isZero();
    }
  }

  @Test
  void readsAndTrimsEnvelopesOfFormat2() {
    var stored = new Version2Envelope(5, SENDER, List.of(TARGET, "a/ü"), PAYLOAD);
    var recent = ChannelMessage.Chunk.encodeSend(7, SENDER, List.of(TARGET), PAYLOAD);
    byte[] key = {StorageKeys.OUTBOX, 1, 0, 0, 0, 0, 0, 0, 0, 5};
    storage.writeChanges(
        writer -> writer.put(key, Codec.of(Version2Envelope.class).encode(stored)));
    try (StorageView view = storage.createView()) {
      var row = new Outbox.Row(8, 5, 1, PAYLOAD.length + 2 * 128, List.of(recent), 0, 0);
      Outbox outbox = new Outbox(1, row, new OverlayTable(view), Long.MAX_VALUE);

      assertThat(listChunks(outbox)).extracting(Outbox.Entry::endSequence).containsExactly(7L, 8L);
      assertThat(ChunkParser.parseChunk(0, listChunks(outbox).getFirst().chunk()).getObjectId(1))
          .isEqualTo("a/ü");
      outbox.trim(7);
      assertThat(outbox.getStoredBytes()).isZero();
      assertThat(outbox.getMessageCount()).isOne();
    }
  }

  @Test
  void checkpointKeepsALargeOutboxOutOfTheMetadata() throws IOException {
    ShardState state =
        new ShardState(
            storage.createView(),
            ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false),
            Long.MAX_VALUE);
    Consumer<Command> applier =
        command -> ReplicaPair.applyCommand(state, ShardObserver.NONE, command);
    applier.accept(new Command.Register("worker"));
    applier.accept(new Command.Acquire(1, List.of(SENDER)));
    LongStream.rangeClosed(1, 2_000).mapToObj(OutboxTest::createBatch).forEach(applier);
    long batchNumber = 2_000;
    for (long endSequence : List.of(0L, 3_990L, 4_006L)) {
      applier.accept(createBatch(++batchNumber));
      applier.accept(new Command.TrimOutbox(1, endSequence));
      storage.writeCheckpoint(state.captureCheckpoint(0));
      try (StorageView view = storage.createView()) {
        assertThat(view.get(StorageKeys.getFirstKey(StorageKeys.METADATA)).length)
            .isLessThan(100_000);
        ShardState loaded =
            new ShardState(view, ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false), 1 << 20);
        assertThat(StateDigest.computeParts(loaded)).isEqualTo(StateDigest.computeParts(state));
      }
    }
    state.close();
    try (StorageView view = storage.createView()) {
      List<byte[]> keys = new ArrayList<>();
      view.scan(
          StorageKeys.getFirstKey(StorageKeys.OUTBOX),
          StorageKeys.getEndKey(StorageKeys.OUTBOX),
          (key, _) -> keys.add(key));
      assertThat(keys).isEmpty();
    }
  }

  private static ShardContext createContext(ShardMap shardMap) {
    return new ShardContext(
        0,
        shardMap,
        null,
        Runnable::run,
        null,
        null,
        () -> 1L << 30,
        () -> false,
        () -> Long.MAX_VALUE,
        () -> false,
        new OutputBudget(1L << 31),
        InputBudget.createUnlimited(),
        () -> QueueLevel.SHORT);
  }

  private static void applyEntry(Shard shard, int formatVersion, Command... commands) {
    shard.apply(Command.Entry.CODEC.encode(new Command.Entry(formatVersion, List.of(commands))));
  }

  private static Command createBatch(long number) {
    var send = new TurnRecord.OutgoingMessage(List.of(TARGET), PAYLOAD);
    var record =
        new TurnRecord(
            SENDER,
            1,
            number,
            1,
            TurnInput.NONE,
            ObjectFlags.EXISTS,
            0,
            StorageKeys.EMPTY,
            List.of(send, send),
            List.of(),
            List.of(),
            null);
    return new Command.Batch(1, number, false, 0, ReplicaPair.encodeRecords(List.of(record)));
  }

  private static List<Outbox.Entry> listChunks(Outbox outbox) {
    List<Outbox.Entry> entries = new ArrayList<>();
    outbox.scanChunks(0, entries::add);
    return entries;
  }
}
