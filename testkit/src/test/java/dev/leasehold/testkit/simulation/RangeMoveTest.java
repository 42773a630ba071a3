package dev.leasehold.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What a range move must preserve, and the races that {@link MoveMutationTest} plants defects for.
 */
class RangeMoveTest extends RangeMoveTestBase {
  private static final String OBJECT_ID = MOVING_IDS.getFirst();

  @Test
  void handsOverEachSliceAtTheFirstAttempt() {
    List<MoveStep> holds = new ArrayList<>();
    watchSteps(
        (shardId, step) -> {
          if (shardId == SOURCE && step instanceof MoveStep.Hold) {
            holds.add(step);
          }
          return null;
        });
    startStreams();

    var move = moves.moveRange(RANGE, DESTINATION);
    cluster.runUntil("the move has ended or retries", () -> move.isDone() || holds.size() > 2);

    assertThat(holds).as("attempts").hasSize(2);
    checkStreams();
    assertThat(moves.getShardMap())
        .isEqualTo(INITIAL_MAP.reassignRange(RANGE, DESTINATION).withVersion(3));
  }

  @Test
  void keepsMessagesInOrderWhileShardsAreAddedAndRemoved() {
    startStreams();
    for (int round = 0; round < 2; round++) {
      // The second round reuses the ID.
      int shardId = cluster.waitFor(moves.addShard());
      cluster.waitFor(moves.moveWholeRange(RANGE, shardId));
      cluster.waitFor(moves.moveWholeRange(RANGE, SOURCE));
      cluster.waitFor(moves.removeShard(shardId));
    }
    checkStreams();
    moves.checkCleanup();
  }

  @Test
  void newShardRepeatsNoRegistrationIdOfARemovedOneWithItsId() {
    List<Long> registrationIds = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      int shardId = cluster.waitFor(moves.addShard());
      cluster.runFor(Duration.ofSeconds(2));
      ((ShardResponse.Status) cluster.sendRequest(shardId, new ShardRequest.GetStatus()))
          .registrations()
          .forEach(registration -> registrationIds.add(registration.registrationId()));
      cluster.waitFor(moves.removeShard(shardId));
    }

    assertThat(registrationIds).as("registration IDs").hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void newShardRefusesMessagesToARemovedOneWithItsId() {
    int shardId = cluster.waitFor(moves.addShard());
    var transfer =
        new ChannelMessage.Transfer(
            SOURCE,
            moves.getShardMap().version(),
            List.of(
                ChannelMessage.Chunk.encodeSend(0, OBJECT_ID, List.of(OBJECT_ID), new byte[1])));
    cluster.waitFor(moves.removeShard(shardId));
    cluster.waitFor(moves.addShard());

    submitOnNewLink(shardId, transfer);
    cluster.runFor(Duration.ofMillis(300));

    assertThat(
            ((ShardResponse.Status) cluster.sendRequest(shardId, new ShardRequest.GetStatus()))
                .unconsumedMessageCount())
        .isZero();
  }

  @Test
  void movedSenderDoesNotOvertakeItsMessagesInTheSourcesOutbox() {
    runAtStep(OTHER, MoveStep.Hold.class, () -> blockLeaders(SOURCE, OTHER));

    moveUnderStreams();
  }

  @Test
  void sourceReceivesEarlierMessagesBeforeItCommits() {

    runAtStep(SOURCE, MoveStep.Hold.class, () -> delayChannel(SOURCE));
    moveUnderStreams();
  }

  @Test
  void destinationQueuesForwardedMessagesBeforeHeldOnes() {
    // Slow executors leave messages unconsumed.
    cluster
        .workers
        .values()
        .forEach(worker -> worker.executorThread.setTurnCostNanos(Scheduler.MILLISECOND));
    runAtStep(SOURCE, MoveStep.Commit.class, () -> delayChannel(DESTINATION));
    moveUnderStreams();
  }

  @Test
  void releasesHeldMessagesAfterALongOutageOfTheDestination() {
    runAtStep(
        SOURCE,
        MoveStep.Commit.class,
        () -> {
          SimulatedGroup destination = cluster.shards.get(DESTINATION);
          destination.restrictLeaders(_ -> false);
          destination.deposeLeader(Scheduler.MILLISECOND);
          cluster.scheduler.schedule(
              2 * Scheduler.SECOND, () -> destination.restrictLeaders(_ -> true));
        });
    moveUnderStreams();
  }

  @Test
  void messageIdsDoNotDependOnTheMap() {
    var send =
        new TurnRecord.OutgoingMessage(List.of(OBJECT_ID, STREAMING_IDS.get(4)), new byte[1]);
    var record =
        new TurnRecord(
            STREAMING_IDS.get(4),
            1,
            1,
            1,
            TurnInput.NONE,
            0,
            0,
            new byte[0],
            List.of(send),
            List.of(),
            List.of(),
            null);
    var batch = new Command.Batch(1, 1, true, 0, TurnRecord.CODEC.encode(record));

    List<TurnInput.MessageId> lastIds =
        Stream.of(INITIAL_MAP, INITIAL_MAP.reassignRange(RANGE, DESTINATION))
            .map(
                map ->
                    PreparedCommand.prepare(batch, new ShardRouting(map, DESTINATION))
                        .messages
                        .getFirst())
            .map(messages -> messages.getId(messages.size() - 1))
            .toList();

    assertThat(lastIds.getLast()).as("ID of a resent message").isEqualTo(lastIds.getFirst());
  }

  @Test
  void answersRetriesOfFinishedAndRunningCallsAfterAMoveAndAMoveBack() {
    CallKey permanentKey = new CallKey("service", "permanent");
    CallKey expiringKey = createExpiringKey();
    awaitResult(cluster.submitCall(OBJECT_ID, "add", "null", permanentKey));
    awaitResult(cluster.submitCall(OBJECT_ID, "add", "null", expiringKey));
    var running = cluster.submitCall(OBJECT_ID, "addAndSleep", "2000");
    cluster.runFor(Duration.ofMillis(100));

    for (int shardId : List.of(DESTINATION, SOURCE)) {
      cluster.waitFor(moves.moveWholeRange(RANGE, shardId));
      assertThat(awaitResult(running).asInt()).as("result of the running call").isEqualTo(3);
      assertThat(callMethod(OBJECT_ID, "read", "null").path("count").asInt())
          .as("executed calls")
          .isEqualTo(3);
      assertThat(awaitResult(cluster.submitCall(OBJECT_ID, "add", "null", permanentKey)).asInt())
          .as("saved reply")
          .isOne();
      assertThat(awaitResult(cluster.submitCall(OBJECT_ID, "add", "null", expiringKey)).asInt())
          .as("saved reply")
          .isEqualTo(2);
      assertThat(listStates().stream().filter(state -> state.calls.getPermanentBytes() > 0))
          .as("shards with permanent IDs")
          .hasSize(1);
    }
  }

  @Test
  void callIdThatTheSourceHasDeletedStaysExpired() {
    CallKey key = createExpiringKey();
    awaitResult(cluster.submitCall(OBJECT_ID, "add", "null", key));
    cluster.storeNames.stream()
        .filter(name -> cluster.listHostedShards(name).contains(SOURCE))
        .forEach(
            name -> cluster.getProcess(name).setClockOffsetMillis(2 * CallIds.RETENTION_MILLIS));
    cluster.runFor(Duration.ofSeconds(1));

    moveWholeRange();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.waitFor(cluster.submitCall(OBJECT_ID, "add", "null", key)))
        .as("retry of an expired ID")
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CALL_ID_EXPIRED));
  }

  @Test
  void sourceRedirectsAStaleGateway() {
    callMethod(OBJECT_ID, "add", "null");
    moveWholeRange();
    var call =
        new GatewayMessage.CallRequest(
            1,
            OBJECT_ID,
            CallMode.WRITE,
            new CallKey("service", "stale"),
            1,
            1_000,
            cluster.getSettings().version(),
            new byte[0],
            false);

    for (Message request :
        List.of(
            new GatewayMessage.Calls(List.of(call)),
            new GatewayMessage.Subscribe(1, OBJECT_ID, 0),
            new GatewayMessage.Watch(1, OBJECT_ID, new byte[0]))) {
      assertThat(sendOnNewLink(SOURCE, request))
          .as("answer to a stale gateway")
          .isEqualTo(new GatewayMessage.WrongShard(moves.getShardMap()));
    }
    assertThat(cluster.sendRequest(SOURCE, new ShardRequest.FindObjects(List.of(OBJECT_ID))))
        .isEqualTo(new ShardResponse.WrongShard(moves.getShardMap()));
  }

  @Test
  void subscriberResumesAtTheDestinationWithoutAGap() {
    IntStream.range(0, 3).forEach(_ -> callMethod(OBJECT_ID, "add", "null"));
    cluster.submitCall(OBJECT_ID, "addAndSleep", "3000");

    moveWholeRange();

    var subscribed =
        (GatewayMessage.Subscribed)
            sendOnNewLink(DESTINATION, new GatewayMessage.Subscribe(1, OBJECT_ID, 1));
    assertThat(subscribed.retained())
        .as("retained events")
        .extracting(GatewayMessage.Event::number)
        .containsExactly(2L, 3L);
  }

  @Test
  void ignoresStepsThatArriveLate() {
    record Proposal(int shardId, MoveStep step) {}
    List<Proposal> proposals = new ArrayList<>();
    Runnable repeatSteps =
        () ->
            List.copyOf(proposals)
                .forEach(
                    late ->
                        cluster.submitShardRequest(
                            late.shardId(), new ShardRequest.ApplyMoveStep(late.step())));
    CompletableFuture<Boolean> secondSlice = new CompletableFuture<>();
    watchSteps(
        (shardId, step) -> {
          if (step instanceof MoveStep.Hold hold
              && hold.slice().number() == 2
              && shardId == OTHER
              && secondSlice.complete(true)) {
            // The first slice's pages arrive again, and the move ends without a new map.
            cluster.scheduler.schedule(0, repeatSteps);
            cluster.submitShardRequest(SOURCE, new ShardRequest.AbortMove(moves.getLastMoveId()));
          }
          if (shardId != SOURCE) {
            proposals.add(new Proposal(shardId, step));
          }
          return null;
        });
    startStreams();
    assertThat(moveRange().failure()).isEqualTo("it was aborted");

    proposals.removeIf(late -> late.step() instanceof MoveStep.EndHold);
    repeatSteps.run();
    cluster.runFor(Duration.ofMillis(200));

    checkStreams();
    moves.checkCleanup();
  }

  @Test
  void listingsAndCutsOmitForeignRows() {
    startStreams();
    callMethod(STREAMING_IDS.getLast(), "sendFailure", '"' + OBJECT_ID + '"');
    checkStreams();
    runAtStep(
        DESTINATION,
        MoveStep.BeginCopy.class,
        () ->
            cluster.submitShardRequest(
                SOURCE, new ShardRequest.SuspendMove(moves.getLastMoveId(), 1, true)));
    var move = moves.moveRange(RANGE, DESTINATION);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(listStates().get(DESTINATION).getObjectCount()).isEqualTo(1 + MOVING_IDS.size());

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
        .as("listed objects")
        .hasSameSizeAs(STREAMING_IDS);
    assertThat(listDeadLetters(DESTINATION)).as("listed dead letters").isEmpty();
    Stream.of(
            new ShardRequest.HoldChannels(1),
            new ShardRequest.CaptureCut(1),
            new ShardRequest.ResumeChannels(1))
        .forEach(step -> cluster.sendRequest(DESTINATION, step));
    assertThat(
            ((ShardResponse.ImagePage)
                    cluster.sendRequest(DESTINATION, new ShardRequest.ReadCutObjects(1, "")))
                .objects())
        .as("exported objects")
        .hasSize(1);
    assertThat(
            ((ShardResponse.RuntimeRecordPage)
                    cluster.sendRequest(
                        DESTINATION, new ShardRequest.ReadCutRuntimeRecords(1, new byte[0])))
                .records())
        .as("exported records")
        .isNotEmpty()
        .noneMatch(record -> MOVING_IDS.contains(record.objectId()));

    cluster.sendRequest(SOURCE, new ShardRequest.SuspendMove(moves.getLastMoveId(), 2, false));
    assertThat(cluster.waitFor(move).failure()).isNull();
    assertThat(listDeadLetters(DESTINATION)).hasSize(1);
    moves.checkCleanup();
  }

  @Test
  void refusesACutDuringAHold() {
    CompletableFuture<ShardResponse> capture = new CompletableFuture<>();
    runAtStep(
        SOURCE,
        MoveStep.Commit.class,
        () -> {
          cluster.submitShardRequest(OTHER, new ShardRequest.HoldChannels(1));
          cluster
              .submitShardRequest(OTHER, new ShardRequest.CaptureCut(1))
              .thenAccept(capture::complete);
        });
    moveWholeRange();

    assertThat(capture.getNow(null))
        .as("capture during a hold")
        .isInstanceOf(ShardResponse.Failure.class);
  }

  @Test
  void changeAfterTheLastPageIsRedirectedAndNotLost() {
    callMethod(OBJECT_ID, "add", "null");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.shards.get(SOURCE).addCommitDelay(50 * Scheduler.MILLISECOND);
    var quarantine = new ShardRequest.SetQuarantine(OBJECT_ID, Quarantine.createManual("test"));
    CompletableFuture<ShardResponse> response = new CompletableFuture<>();
    runAtStep(
        OTHER,
        MoveStep.Hold.class,
        () -> cluster.submitShardRequest(SOURCE, quarantine).thenAccept(response::complete));

    moveWholeRange();

    assertThat(cluster.waitFor(response))
        .as("change of a held object")
        .isInstanceOf(ShardResponse.WrongShard.class);
  }

  @Test
  void timerOfAStoredObjectFiresOnTimeAtTheDestination() {
    long dueMillis = cluster.getProcess("store-0").getTimeMillis() + 4_000;
    callMethod(OBJECT_ID, "addLater", "4000");
    cluster.runFor(Duration.ofMillis(3_300));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();

    moveWholeRange();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(callMethod(OBJECT_ID, "read", "null").path("timeMillis").asLong())
        .as("time of the timer")
        .isBetween(dueMillis, dueMillis + 500);
  }

  @Test
  void copiesALargeLogInPagesAndOnlyItsTailInThePause() {
    Stream.of("a", "b", "c").forEach(key -> callMethod(OBJECT_ID, "grow", '"' + key + '"'));
    cluster.submitCall(OBJECT_ID, "addAndSleep", "4000");
    long[] heldBytes = new long[1];
    runAtStep(SOURCE, MoveStep.Hold.class, () -> heldBytes[0] = cluster.network.getSentBytes());

    moveWholeRange();

    assertThat(callMethod(OBJECT_ID, "add", "null").asInt()).isEqualTo(2);
    assertThat(cluster.network.getSentBytes() - heldBytes[0])
        .as("bytes since the hold")
        .isLessThan(500_000);
    assertThat(callMethod(OBJECT_ID, "read", "null").path("c").asText()).hasSize(900_000);
  }

  @Test
  void movesAnObjectWithALargeBacklog() {
    moveWithBacklog(20);
  }

  @Test
  void movesAnObjectWithABacklogAboveTheLimitOfASlice() {
    moveWithBacklog(40);
  }

  @Test
  void nextLeaderForwardsTheRestOfABacklog() {
    CompletableFuture<Boolean> injection = new CompletableFuture<>();
    watchSteps(
        (_, step) ->
            step instanceof MoveStep.ForwardMessages && injection.complete(true)
                ? MoveStepFaults.Fault.CRASH_PROPOSER
                : null);

    createBacklog(20);
    moveWholeRange();

    assertThat(injection).isDone();
    checkBacklog(20);
  }

  /** Moves a quarantined object for which {@code responseCount} responses of 1 MB wait. */
  private void moveWithBacklog(int responseCount) {
    createBacklog(responseCount);
    assertThat(moveRange().failure()).isNull();
    checkBacklog(responseCount);
  }

  private void createBacklog(int responseCount) {
    cluster.submitCall(
        OBJECT_ID, "requestTexts", "[\"%s\",%d]".formatted(STREAMING_IDS.getLast(), responseCount));
    cluster.runFor(Duration.ofMillis(700));
    cluster.sendRequest(
        SOURCE, new ShardRequest.SetQuarantine(OBJECT_ID, Quarantine.createManual("backlog")));
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void checkBacklog(int responseCount) {

    cluster.sendRequest(DESTINATION, new ShardRequest.SetQuarantine(OBJECT_ID, null));
    cluster.waitUntilIdle();
    assertThat(callMethod(OBJECT_ID, "read", "null").path("count").asInt())
        .isEqualTo(responseCount);
  }

  @Test
  void refusesInvalidMoves() {
    long version = INITIAL_MAP.version();
    cluster.sendRequest(SOURCE, new ShardRequest.AbortMove(5));

    assertThat(
            Stream.of(
                    new ShardRequest.MoveRange(4, RANGE, DESTINATION, version),
                    new ShardRequest.MoveRange(6, RANGE, DESTINATION, version + 1),
                    new ShardRequest.MoveRange(6, RANGE, SOURCE, version),
                    new ShardRequest.MoveRange(6, RANGE, 7, version),
                    new ShardRequest.MoveRange(
                        6, new HashRange(0, ShardMap.HASH_LIMIT), DESTINATION, version))
                .map(request -> cluster.sendRequest(SOURCE, request)))
        .allMatch(
            response ->
                response instanceof ShardResponse.Failure failure
                    && failure.code() == ErrorCode.REFUSED);
    assertThat(
            cluster.sendRequest(SOURCE, new ShardRequest.MoveRange(5, RANGE, DESTINATION, version)))
        .isEqualTo(
            new ShardResponse.MoveStatus(
                5,
                ShardResponse.MoveStage.ENDED,
                INITIAL_MAP,
                "it was aborted before it began",
                0,
                0));
  }

  @Test
  void refusesMalformedStepsOfOtherShards() {
    String ownId = STREAMING_IDS.get(4);
    callMethod(ownId, "add", "null");
    cluster.sendRequest(
        DESTINATION, new ShardRequest.ApplyMoveStep(new MoveStep.BeginCopy(1, RANGE)));
    var slice = new MoveStep.SliceId(1, 1);
    var part =
        new MoveStep.ObjectPart(ObjectHeader.createEmpty(ownId, 0), 0, 0, 0, List.of(), List.of());
    var row =
        new ShardResponse.StorageEntry(
            StorageKeys.encodeTimedKey(StorageKeys.CALL, 1, new byte[] {9, 9, 9}), new byte[0]);

    assertThat(
            Stream.of(
                    new MoveStep.StorePage(1, 1, List.of(part), List.of()),
                    new MoveStep.StorePage(1, 1, List.of(), List.of(row)),
                    new MoveStep.Hold(slice, RANGE, 99, DESTINATION, 1),
                    new MoveStep.Hold(slice, RANGE, SOURCE, -1, 1),
                    new MoveStep.EndHold(slice, -1, INITIAL_MAP, null, 0),
                    new MoveStep.EndHold(
                        slice, SOURCE, ShardMap.createUniform(3, false).withVersion(2), null, 0),
                    new MoveStep.DropRows(List.of(ownId), List.of(), 0))
                .map(
                    step -> cluster.sendRequest(DESTINATION, new ShardRequest.ApplyMoveStep(step))))
        .hasOnlyElementsOfType(ShardResponse.Failure.class);
    assertThat(callMethod(ownId, "add", "null").asInt()).isEqualTo(2);
  }

  @Test
  void newMapEndsAMoveThatTheSourceHasLost() {
    startStreams();
    var earlierSource = new SimulatedBackup(cluster).takeBackup().get(SOURCE);
    moveWholeRange();
    var shards = new ArrayList<>(new SimulatedBackup(cluster).takeBackup());
    shards.set(SOURCE, earlierSource);
    cluster.isDataLossAccepted = true;
    SimulatedCluster restored = cluster.restoreBackup(shards);

    SimulatedMoves recovery = new SimulatedMoves(restored, 1);
    restored.waitFor(
        recovery.publishMap(moves.getShardMap().withVersion(moves.getShardMap().version() + 1)));

    STREAMING_IDS.forEach(
        id ->
            assertThat(restored.waitFor(restored.submitCall(id, "stopStream", "null")))
                .isInstanceOf(ObjectReply.Success.class));
    restored.waitUntilIdle();
    recovery.checkCleanup();
  }

  @Test
  void measuresLoadByHash() {
    startStreams();

    var load =
        (ShardResponse.HashLoad) cluster.sendRequest(OTHER, new ShardRequest.MeasureHashLoad());

    int bucket =
        (int)
            (INITIAL_MAP.computeRoutingHash(STREAMING_IDS.getLast())
                / ShardResponse.HashLoad.BUCKET_WIDTH);
    assertThat(load.activeObjectCounts().stream().filter(count -> count > 0)).containsExactly(1);
    // Each object sends about 60 times a second, and receives from five.
    assertThat(load.recordsPerSecond().get(bucket)).isBetween(250L, 450L);
  }

  private void moveUnderStreams() {
    startStreams();
    moveWholeRange();
    checkStreams();
  }

  private void blockLeaders(int fromShardId, int toShardId) {
    var directions =
        List.of(
            new SimulatedNetwork.Direction(
                requireNonNull(cluster.shards.get(fromShardId).findLeaderName()),
                requireNonNull(cluster.shards.get(toShardId).findLeaderName())));
    cluster.network.block(directions);
    cluster.scheduler.schedule(
        500 * Scheduler.MILLISECOND, () -> cluster.network.unblock(directions, 1));
  }

  /**
   * Makes {@code toShardId} defer the messages of all channels for 500 ms, but not its requests.
   */
  private void delayChannel(int toShardId) {
    cluster.submitShardRequest(toShardId, new ShardRequest.HoldChannels(9));
    cluster.scheduler.schedule(
        500 * Scheduler.MILLISECOND,
        () -> cluster.submitShardRequest(toShardId, new ShardRequest.ReleaseCut(9)));
  }

  private CallKey createExpiringKey() {
    return new CallKey(
        "service",
        CallIds.createUuidV7(
            cluster.getProcess("store-0").getTimeMillis(), new SplittableRandom(1)));
  }

  private List<ShardState> listStates() {
    SimulatedBackup backup = new SimulatedBackup(cluster);
    return backup.takeBackup().stream().map(backup::restoreShard).toList();
  }

  private List<ShardResponse.DeadLetter> listDeadLetters(int shardId) {
    return ((ShardResponse.DeadLetterPage)
            cluster.sendRequest(shardId, new ShardRequest.ListDeadLetters("", 0, 10)))
        .deadLetters();
  }

  /**
   * Sends {@code request} as a gateway would, whatever the map says, and returns the first answer.
   */
  private Message sendOnNewLink(int shardId, Message request) {
    return cluster.waitFor(submitOnNewLink(shardId, request));
  }

  private CompletableFuture<Message> submitOnNewLink(int shardId, Message request) {
    CompletableFuture<Message> answer = new CompletableFuture<>();
    ClusterRouter router =
        new ClusterRouter(
            new SimulatedProcess("stale", cluster.scheduler, 0),
            cluster.network,
            cluster.storeNames);
    router.selectGroups(Set.of(shardId));
    router.start(
        _ ->
            new Link.Listener() {
              @Override
              public void onLinkOpened(int groupId, Link link) {
                link.send(request);
              }

              @Override
              public void onMessage(int groupId, Message message) {
                answer.complete(message);
              }

              @Override
              public void onLinkClosed(int groupId) {}
            });
    return answer;
  }
}
