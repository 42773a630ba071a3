package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.shard.state.ReplicaPair.Lease;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One test for each safety rule of the replicated state. */
class CommandApplierTest {
  private static final String ORC = ReplicaPair.findObjectId("orc", 0);
  private static final String ROOM = ReplicaPair.findObjectId("room-with-a-long-id", 0);
  private static final String REMOTE = ReplicaPair.findObjectId("shop", 1);
  private static final byte[] DATA = {0, 1, 2};

  private ReplicaPair shard;
  private Lease orc;

  @BeforeEach
  void createOrc(@TempDir Path directory) throws IOException {
    shard = new ReplicaPair(directory);
    orc = shard.acquireLease(ORC);
    assertAccepted(orc, createCall("create"));
  }

  @AfterEach
  void closeReplicas() throws IOException {
    shard.close();
  }

  @Test
  void rejectsRecordWithStaleEpochOfTheSameRegistration() {
    shard.applyCommand(new Command.Revoke(ORC, orc.epoch()));
    shard.applyCommand(new Command.Acquire(orc.registrationId(), List.of(ORC)));
    assertRejected(orc, createCall("stale"));

    shard.applyCommand(new Command.Revoke(ORC, orc.epoch()));
    assertAccepted(new Lease(ORC, orc.registrationId(), orc.epoch() + 1), createCall("stale"));
  }

  @Test
  void grantsNoSecondLeaseAndRejectsAnotherRegistration() {
    assertRejected(shard.acquireLease(ORC), TurnInput.NONE);
    assertAccepted(orc, TurnInput.NONE);
  }

  @Test
  void rejectsRecordsAndAcquisitionsOfExpiredRegistration() {
    shard.applyCommand(new Command.Expire(orc.registrationId()));
    shard.applyCommand(new Command.Acquire(orc.registrationId(), List.of(ORC)));
    assertThat(shard.getObject(ORC).owner).isNull();
    assertRejected(orc, TurnInput.NONE);
    assertThat(shard.acquireLease(ORC).epoch()).isGreaterThan(orc.epoch());
  }

  @Test
  void failoverTransfersOnlyTheObjectsOfTheExpiredRegistration() {
    Lease room = shard.acquireLease(ROOM);
    String unlisted = ReplicaPair.findObjectId("door", 0);
    String unowned = ReplicaPair.findObjectId("item", 0);
    shard.applyCommand(new Command.Acquire(orc.registrationId(), List.of(unlisted)));
    shard.applyCommand(new Command.Register("successor"));
    long successorId = shard.state.lastRegistrationId;

    shard.applyCommand(
        new Command.Failover(
            orc.registrationId(),
            List.of(
                new Command.Acquire(successorId + 1, List.of(unlisted)),
                new Command.Acquire(successorId, List.of(ROOM, unowned, ORC)))));

    assertThat(shard.isCurrent(room)).isTrue();
    assertThat(shard.getObject(unlisted).owner).isNull();
    assertThat(shard.getObject(unowned).owner).isNull();
    assertThat(shard.getObject(ORC).toHeader().failureCount()).isOne();
    assertRejected(orc, TurnInput.NONE);
    assertAccepted(new Lease(ORC, successorId, orc.epoch() + 1), TurnInput.NONE);
  }

  @Test
  void rejectsRecordsAfterReleaseAndAfterQuarantine() {
    int flags = ObjectFlags.EXISTS | ObjectFlags.RELEASE;
    shard.applyCommand(shard.createBatch(orc, createRecord(orc, 2, 1, TurnInput.NONE, flags)));
    assertThat(shard.getObject(ORC).getVersion()).isEqualTo(2);
    assertRejected(orc, TurnInput.NONE);

    Lease next = shard.acquireLease(ORC);
    shard.applyCommand(new Command.SetQuarantine(ORC, new Quarantine(1, "test")));
    assertRejected(next, TurnInput.NONE);
  }

  @ParameterizedTest
  @CsvSource({"0, true, true", "7, true, false", "0, false, false"})
  void releaseKeepsQuarantineThatOperatorOfEarlierVersionMayHaveSet(
      long handlerId, boolean hasCurrentFormat, boolean expectsQuarantine) {
    Quarantine quarantine = new Quarantine(1, "test", handlerId, false, Quarantine.Origin.UNKNOWN);
    shard.applyCommand(new Command.SetQuarantine(ORC, quarantine));
    shard.applyCommand(
        new Command.SetSettings(new WorldSettings(2, 2, false, List.of()), hasCurrentFormat));
    assertThat(shard.getObject(ORC).quarantine).isEqualTo(expectsQuarantine ? quarantine : null);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "2, 0"})
  void revokesLeaseAtWrongVersionOrOlderRelease(long version, int release) {
    TurnRecord invalid = createRecord(orc, version, release, createCall("a"), ObjectFlags.EXISTS);
    assertNoEffect(shard.createBatch(orc, invalid, createRecord(orc, TurnInput.NONE)), 2);
    assertAccepted(shard.acquireLease(ORC), createCall("a"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void rejectsRepeatedOrSkippedTick(long tickNumber) {
    assertAccepted(orc, new TurnInput.Tick(1));
    assertRejected(orc, new TurnInput.Tick(tickNumber));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void skipsRepeatedOrEarlyBatch(long batchNumber) {
    byte[] records = TurnRecord.CODEC.encode(createRecord(orc, TurnInput.NONE));
    assertNoEffect(new Command.Batch(orc.registrationId(), batchNumber, true, 0, records), 0);
    assertAccepted(orc, TurnInput.NONE);
  }

  @Test
  void replaysNoEventUnderAnotherNumberOffset() {
    WorldSettings raisedAgain = WorldSettings.INITIAL.withEventNumberOffset(2_000_000_000_000_000L);
    for (Command renumbering :
        List.of(
            new Command.SkipSequences(1_800_000_000_000L), new Command.SetSettings(raisedAgain))) {
      assertThat(shard.state.readEvents(shard.getObject(ORC), 0)).hasSize(1);
      shard.applyCommand(renumbering);
      assertThat(shard.state.readEvents(shard.getObject(ORC), 0)).isEmpty();
      assertAccepted(orc, TurnInput.NONE);
    }
  }

  @Test
  void keepsEventsWhenItRefusesOutdatedSettings() {
    shard.applyCommand(new Command.SetSettings(new WorldSettings(2, 1, false, List.of())));
    shard.applyCommand(new Command.SetSettings(WorldSettings.INITIAL.withEventNumberOffset(1_000)));
    assertThat(shard.state.readEvents(shard.getObject(ORC), 0)).hasSize(1);
  }

  @Test
  void retainsFewerEventsInASmallHeap(@TempDir Path directory) throws IOException {
    try (TestStorage storage = new TestStorage(directory)) {
      ShardState state =
          new ShardState(
              storage.createView(),
              ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false),
              8 << 20);
      StoredObject quiet = state.objects.load(ORC);
      state.appendEvent(quiet.handle, DATA);
      for (int expectedCount : List.of(1, 0)) {
        state.appendEvent(state.objects.load(ROOM).handle, new byte[3 << 20]);
        assertThat(state.readEvents(quiet, 0)).hasSize(expectedCount);
      }
      state.close();
    }
  }

  @Test
  void rejectsUsedCallId() {
    assertRejected(orc, createCall("create"));
  }

  @Test
  void rejectsExpiredCallIdAlsoAfterAnOlderWatermark() {
    long timeMillis = 1_800_000_000_000L;
    TurnInput call = createCall(CallIds.createUuidV7(timeMillis, new SplittableRandom(1)));
    assertAccepted(orc, call);
    shard.applyCommand(new Command.AdvanceWatermark(timeMillis + 3_600_000));
    shard.applyCommand(new Command.AdvanceWatermark(timeMillis));
    assertRejected(orc, call);
  }

  @Test
  void rejectsResentCallThatRanUnderOldSettings() {
    shard.applyCommand(new Command.SetSettings(new WorldSettings(2, 1, false, List.of())));
    shard.applyCommand(new Command.SetSettings(new WorldSettings(1, 1, false, List.of())));
    byte[] records = TurnRecord.CODEC.encode(createRecord(orc, createCall("a")));
    assertNoEffect(new Command.Batch(orc.registrationId(), 2, true, 1, records), 1);
  }

  @Test
  void consumesMessageOnceAndOnlyAtItsTarget() {
    TurnInput message = createMessageId(orc, 1);
    assertRejected(orc, message);
    Lease room = shard.acquireLease(ROOM);
    assertAccepted(room, message);
    assertRejected(room, message);
  }

  @Test
  void rejectsInputWhoseBatchIsMissingUntilThatIsResent() {
    assertRejected(shard.acquireLease(ROOM), createMessageId(orc, 2));
    assertAccepted(orc, TurnInput.NONE);
    assertAccepted(shard.acquireLease(ROOM), createMessageId(orc, 2));
  }

  @Test
  void rejectsInputOfRejectedRecordAlsoAfterItsSenderRepeatsTheTurn() {
    shard.applyCommand(new Command.Revoke(ORC, orc.epoch()));
    assertRejected(orc, createCall("a"));
    shard.applyCommand(new Command.Acquire(orc.registrationId(), List.of(ORC)));
    assertAccepted(new Lease(ORC, orc.registrationId(), orc.epoch() + 1), createCall("a"));

    assertRejected(shard.acquireLease(ROOM), createMessageId(orc, 2));
    assertAccepted(shard.acquireLease(ROOM), createMessageId(orc, 3));
  }

  @Test
  void receivesChannelMessageOnceAlsoAfterItsConsumption() {
    TurnInput message = new TurnInput.MessageId(1, 0, 1);
    assertRejected(orc, message);
    Command receive =
        new Command.Receive(
            1, List.of(ChannelMessage.Chunk.encodeSend(0, REMOTE, List.of(ROOM, ORC), DATA)));
    shard.applyCommand(receive);
    assertNoEffect(receive, 0);
    Lease next = shard.acquireLease(ORC);
    assertAccepted(next, message);
    assertNoEffect(receive, 0);
    assertRejected(next, message);
  }

  @Test
  void trimsOnlyAcknowledgedChunks() {
    assertAccepted(orc, TurnInput.NONE);
    assertAccepted(orc, TurnInput.NONE);
    for (long endSequence : List.of(2L, 1L, 2L)) {
      shard.applyCommand(new Command.TrimOutbox(1, endSequence));
      List<Long> remaining = new ArrayList<>();
      shard.state.outboxes[1].scanChunks(0, entry -> remaining.add(entry.chunk().firstSequence()));
      assertThat(remaining).containsExactly(2L);
    }
  }

  @Test
  void reusesNoEpochOfDeletedHeader() {
    Lease first = shard.acquireLease(ROOM);
    shard.applyCommand(new Command.Revoke(ROOM, first.epoch()));
    assertThat(shard.getObject(ROOM).getEpoch()).as("deleted").isZero();
    assertThat(shard.acquireLease(ROOM).epoch()).isGreaterThan(first.epoch());
  }

  @Test
  void importsOnlyAbsentObjectsAndEndsTheirLeases() {
    assertNoEffect(createImport(ORC), 0);
    Lease room = shard.acquireLease(ROOM);
    shard.applyCommand(new Command.ReserveIds(List.of(ORC, ROOM), true));
    assertRejected(room, TurnInput.NONE);
    assertThat(shard.isCurrent(shard.acquireLease(ROOM))).isFalse();

    shard.applyCommand(createImport(ROOM));
    assertAccepted(shard.acquireLease(ROOM), createMessageId(orc, 1));
    assertAccepted(orc, TurnInput.NONE);
  }

  @Test
  void appliesNoPartOfMalformedBatch() {
    byte[] records = TurnRecord.CODEC.encode(createRecord(orc, TurnInput.NONE));
    assertNoEffect(
        new Command.Batch(
            orc.registrationId(), 2, false, 0, Arrays.copyOf(records, records.length + 1)),
        0);
    assertThat(shard.state.registrations).isEmpty();
  }

  private void assertAccepted(Lease lease, TurnInput input) {
    TurnRecord record = createRecord(lease, input);
    shard.published.clear();
    shard.applyCommand(shard.createBatch(lease, record));
    assertThat(shard.getObject(lease.objectId()).getVersion()).isEqualTo(record.version());
    assertThat(shard.published).contains("event", "channel message");
    assertThat(shard.published.contains("reply")).isEqualTo(input instanceof TurnInput.Call);
  }

  private void assertRejected(Lease lease, TurnInput input) {
    assertNoEffect(shard.createBatch(lease, createRecord(lease, input)), 1);
    assertThat(shard.isCurrent(lease)).isFalse();
  }

  private void assertNoEffect(Command command, int expectedRejectionCount) {
    List<Long> before = listEffectCounts();
    long rejectedCount = shard.state.rejectedRecordCount;
    shard.published.clear();
    shard.applyCommand(command);
    assertThat(shard.published).isEmpty();
    assertThat(listEffectCounts()).isEqualTo(before);
    assertThat(shard.state.rejectedRecordCount - rejectedCount).isEqualTo(expectedRejectionCount);
  }

  private List<Long> listEffectCounts() {
    return List.of(
        shard.getObject(ORC).getVersion(),
        shard.getObject(ORC).getLogLength(),
        shard.getObject(ROOM).getLogLength(),
        shard.state.messages.getCount(),
        shard.state.getSentMessageCount());
  }

  private TurnRecord createRecord(Lease lease, TurnInput input) {
    return createRecord(
        lease, shard.getObject(lease.objectId()).getVersion() + 1, 1, input, ObjectFlags.EXISTS);
  }

  /** The record has every kind of effect, including one message to each shard. */
  private static TurnRecord createRecord(
      Lease lease, long version, int release, TurnInput input, int flags) {
    return new TurnRecord(
        lease.objectId(),
        lease.epoch(),
        version,
        release,
        input,
        flags,
        1_000 + version,
        DATA,
        List.of(new TurnRecord.OutgoingMessage(List.of(ROOM, REMOTE), DATA)),
        List.of(new TurnRecord.CallReply(null, DATA)),
        List.of(DATA),
        DATA);
  }

  private static TurnInput.Call createCall(String callId) {
    return new TurnInput.Call(new CallKey("player/1", callId), 7);
  }

  private static TurnInput createMessageId(Lease sender, long batchNumber) {
    return new TurnInput.MessageId(sender.registrationId() + Frame.MAX_SHARD_COUNT, batchNumber, 0);
  }

  private static Command createImport(String objectId) {
    return new Command.Import(
        List.of(new ShardRequest.ImportedObject(objectId, ObjectFlags.EXISTS, 0, 0, DATA)));
  }
}
