package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a replica that spills with one that keeps all messages in memory. */
class MessageTableTest {
  private static final List<String> OBJECT_IDS =
      IntStream.range(0, 5).mapToObj(index -> "box/" + index).toList();
  private static final long SOURCE_ID = 1 + Frame.MAX_SHARD_COUNT;

  private final AtomicInteger readCount = new AtomicInteger();
  private final List<SentMessage> sent = new ArrayList<>();
  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private TestStorage storage;
  private ShardState expected;
  private ShardState spilling;

  private record SentMessage(TurnInput.MessageId id, String target) {}

  private record CountingView(StorageView view, AtomicInteger readCount) implements StorageView {
    @Override
    public byte[] get(byte[] key) {
      readCount.incrementAndGet();
      return view.get(key);
    }

    @Override
    public void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      readCount.incrementAndGet();
      view.scan(fromKey, toKey, visitor);
    }

    @Override
    public void scanBackward(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      readCount.incrementAndGet();
      view.scanBackward(fromKey, toKey, visitor);
    }

    @Override
    public StorageView retain() {
      view.retain();
      return this;
    }

    @Override
    public void close() {
      view.close();
    }
  }

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    storage = new TestStorage(directory);
    expected =
        new ShardState(storage.createView(), ShardMap.createUniform(1, false), Long.MAX_VALUE);
  }

  @AfterEach
  void closeStorage() throws IOException {
    expected.close();
    spilling.close();
    storage.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 1_000_000})
  void overlappingCheckpointsAndOutdatedReadsChangeNoResult(long maxRecentBytes)
      throws IOException {
    startReplicas(maxRecentBytes);
    Random random = new Random(maxRecentBytes);
    ArrayDeque<PreparedCommand> prepared = new ArrayDeque<>();
    for (int step = 0; step < 1_500; step++) {
      Command command = drawCommand(random, maxRecentBytes > 3_000 ? 20_000 : 10);
      ReplicaPair.applyCommand(expected, ShardObserver.NONE, command);
      prepared.addLast(spilling.prepareCommand(command, 0));
      if (random.nextInt(6) == 0) {
        checkpoints.addLast(spilling.captureCheckpoint(0));
      }
      if (random.nextInt(5) == 0 && !checkpoints.isEmpty()) {
        completeCheckpoint();
      }
      while (!prepared.isEmpty()
          && (random.nextInt(25) == 0 || step % 50 == 49 || prepared.size() > 12)) {
        applyPrepared(prepared.removeFirst());
      }
      if (step % 50 == 49) {
        new StateInvariants(spilling).checkState();
        assertReplicasAreEqual();
      }
      if (step % 500 == 499) {
        restartReplica(maxRecentBytes);
      }
    }
    assertThat(spilling.messages.stored.getCount()).isPositive();
    assertThat(spilling.getRejectedRecordCount()).isPositive();

    for (SentMessage message : sent) {
      applyToBoth(new Command.Acquire(1, OBJECT_IDS));
      applyToBoth(createBatch(message.target(), message.id(), List.of()));
    }
    assertStorageHasNoMessage();
  }

  @Test
  void sequencerReadsNothingToSpillOrConsumeABacklog() throws IOException {
    startReplicas(0);
    for (int count = 0; count < 100; count++) {
      applyToBoth(
          createBatch(
              "box/0",
              TurnInput.NONE,
              List.of(createSend(OBJECT_IDS, 100), createSend(List.of("box/1"), 100))));
    }
    writeCheckpoint();
    assertThat(spilling.messages.getUnsavedBytes()).isZero();
    int sequencerReadCount = 0;

    for (SentMessage message : List.copyOf(sent)) {
      Command command = createBatch(message.target(), message.id(), List.of());
      ReplicaPair.applyCommand(expected, ShardObserver.NONE, command);
      PreparedCommand prepared = spilling.prepareCommand(command, 0);
      if (message.id().index() == 0 && message.id().batchNumber() % 10 == 0) {
        writeCheckpoint();
      }
      readCount.set(0);
      applyPrepared(prepared);
      sequencerReadCount += readCount.get();
      assertThat(spilling.messages.getRecentBytes()).isZero();
    }

    assertThat(sequencerReadCount).isZero();
    assertThat(spilling.getRejectedRecordCount()).isZero();
    assertStorageHasNoMessage();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void checkpointOfALargerHeapOpensWithinTheLimitAndDrains(long maxRecentBytes) throws IOException {
    startReplicas(4_000_000);
    for (int count = 0; count < 150; count++) {
      applyToBoth(
          createBatch(
              "box/0",
              TurnInput.NONE,
              List.of(
                  createSend(OBJECT_IDS.subList(0, 2), 20_000),
                  createSend(List.of("box/1"), 20_000))));
    }
    for (int index = 0; index < 450; index += 7) {
      applyToBoth(createBatch(sent.get(index).target(), sent.get(index).id(), List.of()));
    }
    restartReplica(4_000_000);
    assertThat(spilling.messages.getRecentBytes()).isGreaterThan(3_500_000);

    storage.writeChanges(
        writer ->
            RecentMessagePages.spillExcessPages(
                spilling.objects.getView(), writer, maxRecentBytes));
    reopenReplica(maxRecentBytes);

    // The root's page stays in memory, and pages are spilled whole.
    assertThat(spilling.messages.getRecentBytes())
        .isBetween(maxRecentBytes - 300_000, maxRecentBytes + 300_000);
    restartReplica(maxRecentBytes);
    for (int index = 0; index < 450; index++) {
      if (index % 7 != 0) {
        applyToBoth(createBatch(sent.get(index).target(), sent.get(index).id(), List.of()));
      }
    }
    assertThat(spilling.getRejectedRecordCount()).isZero();
    assertStorageHasNoMessage();
  }

  @Test
  void drainsRowsOfFormat2WhoseSendIsPartlyInMemory() throws IOException {
    record Format2Row(
        String target, boolean isRequest, long position, int contentIndex, int contentLength) {}
    startReplicas(Long.MAX_VALUE);
    applyToBoth(
        createBatch("box/0", TurnInput.NONE, List.of(createSend(OBJECT_IDS.subList(0, 3), 100))));
    writeCheckpoint();
    byte[] content = expected.messages.listRecentBatches().getFirst().copyContent(0);
    TurnInput.MessageId firstId = sent.getFirst().id();
    storage.writeChanges(
        writer -> {
          byte[] key = MessageRow.encodeKey(firstId);
          writer.put(
              key,
              Codec.of(Format2Row.class)
                  .encode(new Format2Row("box/0", true, 1, 0, content.length)));
          writer.put(MessageRow.encodeQueueKey("box/0", true, 1), key);
          writer.put(MessageRow.encodeKey(StorageKeys.CONTENT, firstId, 0), content);
          writer.put(
              MessageRow.encodeKey(StorageKeys.REFERENCE_COUNT, firstId, 0),
              new byte[] {0, 0, 0, 1});
          writer.put(
              StorageKeys.getFirstKey(StorageKeys.RECENT_MESSAGES),
              RecentMessagePages.Root.CODEC.encode(
                  new RecentMessagePages.Root(
                      3,
                      new SpillWriter.Totals(
                          1, MessageTable.MESSAGE_OVERHEAD_BYTES + content.length),
                      List.of(
                          new RecentMessagePages.Row(sent.get(1).id(), "box/1", 2, 0, content),
                          new RecentMessagePages.Row(
                              sent.get(2).id(), "box/2", 3, 0, StorageKeys.EMPTY)))));
        });
    reopenReplica(0);
    restartReplica(0);

    for (SentMessage message : List.copyOf(sent)) {
      applyToBoth(createBatch(message.target(), message.id(), List.of()));
      restartReplica(0);
    }
    assertThat(spilling.getRejectedRecordCount()).isZero();
    assertStorageHasNoMessage();
  }

  /** The input is an unconsumed or a consumed message, sometimes at the wrong object. */
  private Command drawCommand(Random random, int maxPayloadBytes) {
    String objectId = OBJECT_IDS.get(random.nextInt(OBJECT_IDS.size()));
    if (expected.objects.load(objectId).owner == null) {
      return new Command.Acquire(1, OBJECT_IDS);
    }
    if (sent.isEmpty() || random.nextInt(4) == 0) {
      return createBatch(
          objectId,
          TurnInput.NONE,
          List.of(
              createSend(
                  OBJECT_IDS.subList(0, random.nextInt(1, 4)), 1 + random.nextInt(maxPayloadBytes)),
              createSend(List.of(objectId), 1 + random.nextInt(maxPayloadBytes))));
    }
    SentMessage message =
        sent.get(Math.max(0, sent.size() - 1 - random.nextInt(1 << random.nextInt(9))));
    return createBatch(
        random.nextInt(10) == 0 ? objectId : message.target(), message.id(), List.of());
  }

  private static TurnRecord.OutgoingMessage createSend(List<String> targets, int payloadBytes) {
    return new TurnRecord.OutgoingMessage(targets, new byte[payloadBytes]);
  }

  private Command createBatch(
      String objectId, TurnInput input, List<TurnRecord.OutgoingMessage> sends) {
    long batchNumber = expected.registrations.get(1).lastBatchNumber + 1;
    List<String> targets = sends.stream().flatMap(send -> send.targets().stream()).toList();
    for (int index = 0; index < targets.size(); index++) {
      sent.add(
          new SentMessage(
              new TurnInput.MessageId(SOURCE_ID, batchNumber, index), targets.get(index)));
    }
    StoredObject object = expected.objects.load(objectId);
    TurnRecord record =
        new TurnRecord(
            objectId,
            object.getEpoch(),
            object.getVersion() + 1,
            1,
            input,
            ObjectFlags.EXISTS,
            0,
            StorageKeys.EMPTY,
            sends,
            List.of(),
            List.of(),
            null);
    return new Command.Batch(1, batchNumber, false, 0, ReplicaPair.encodeRecords(List.of(record)));
  }

  private void startReplicas(long maxRecentBytes) {
    spilling = new ShardState(createView(), ShardMap.createUniform(1, false), maxRecentBytes);
    applyToBoth(new Command.Register("worker"));
    applyToBoth(new Command.Acquire(1, OBJECT_IDS));
  }

  private void restartReplica(long maxRecentBytes) throws IOException {
    writeCheckpoint();
    reopenReplica(maxRecentBytes);
  }

  private void reopenReplica(long maxRecentBytes) {
    spilling.close();
    spilling = new ShardState(createView(), ShardMap.createUniform(1, false), maxRecentBytes);
    assertReplicasAreEqual();
  }

  private void applyToBoth(Command command) {
    ReplicaPair.applyCommand(expected, ShardObserver.NONE, command);
    applyPrepared(spilling.prepareCommand(command, 0));
  }

  private void applyPrepared(PreparedCommand prepared) {
    new CommandApplier(spilling, ShardObserver.NONE).applyEntry(List.of(prepared), _ -> {});
  }

  private void writeCheckpoint() throws IOException {
    checkpoints.addLast(spilling.captureCheckpoint(0));
    while (!checkpoints.isEmpty()) {
      completeCheckpoint();
    }
  }

  private void completeCheckpoint() throws IOException {
    storage.writeCheckpoint(checkpoints.getFirst());
    checkpoints.removeFirst().complete(createView());
  }

  private StorageView createView() {
    return new CountingView(storage.createView(), readCount);
  }

  private void assertReplicasAreEqual() {
    assertThat(StateDigest.computeParts(spilling)).isEqualTo(StateDigest.computeParts(expected));
  }

  private void assertStorageHasNoMessage() throws IOException {
    restartReplica(0);
    assertThat(spilling.messages.getCount()).isZero();
    List<Character> prefixes = new ArrayList<>();
    spilling
        .objects
        .getView()
        .scan(new byte[] {1}, new byte[] {-1}, (key, _) -> prefixes.add((char) key[0]));
    assertThat(prefixes).doesNotContain('I', 'N', 'P', 'Q').containsOnlyOnce('J');
    byte[] root =
        spilling.objects.getView().get(StorageKeys.getFirstKey(StorageKeys.RECENT_MESSAGES));
    assertThat(RecentMessagePages.Root.CODEC.decode(root).stored())
        .isEqualTo(new SpillWriter.Totals(0, 0));
  }
}
