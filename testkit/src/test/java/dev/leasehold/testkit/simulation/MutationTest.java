package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.testkit.history.Check;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Plants one defect per promise in the production code, and expects that promise's checker to
 * report it. Each rule of early delivery has a defect too, which its directed test must detect.
 */
class MutationTest {

  private static final String SHARD = "store/src/main/java/dev/leasehold/store/shard/";
  private static final String OBJECT = "object/src/main/java/dev/leasehold/object/";
  private static final String WORKER = "worker/src/main/java/dev/leasehold/worker/";
  private static final String GATEWAY = "gateway/src/main/java/dev/leasehold/gateway/";
  private static final String CLOCKED = "transport/src/main/java/dev/leasehold/transport/clocked/";
  private static final int MAX_SEED = 60;

  @TempDir Path classDirectory;

  /** Loaded by the mutant's class loader. */
  public static final class SeedSearch implements Predicate<String> {
    @Override
    public boolean test(String checkName) {
      Check check = Check.valueOf(checkName);
      // An invariant could end a run before its history is checked.
      return searchSeeds(
          /* checksState= */ false,
          result -> result.report() != null && !result.report().violations().get(check).isEmpty());
    }
  }

  /** Loaded by the mutant's class loader. */
  public static final class FailureSearch implements Predicate<String> {
    @Override
    public boolean test(String expectedMessage) {
      return searchSeeds(
          /* checksState= */ true,
          result -> result.failure() != null && result.failure().contains(expectedMessage));
    }
  }

  @Test
  void detectsMissingDeduplication() throws Exception {
    assertDetected(
        Check.P2,
        SHARD + "state/CallTable.java",
        Map.of(
            "for (FinishedCalls finished : generations) {",
            "if (entry == null) return null; for (FinishedCalls finished : generations) {"));
  }

  @Test
  void detectsRepliesThatSkipTheEpochCheck() throws Exception {
    assertDetected(
        Check.P1,
        SHARD + "state/BatchApplier.java",
        Map.of(
            "if (handle == ObjectIndex.NO_HANDLE) {",
            """
            if (handle == ObjectIndex.NO_HANDLE) {
              var stale = records.getSideEffects(index);
              if (stale != null && stale.consumedCall != null && !stale.replies.isEmpty()) {
                var reply = stale.replies.get(0);
                state.calls.startCall(stale.consumedCall, records.getInputNumber(index));
                var finished = state.calls.finishCall(reply.call(), reply.reply());
                if (finished != null) {
                  observer.onCallFinished(finished, reply.reply());
                }
              }
            """));
  }

  static Stream<Arguments> listViewDefects() {
    return Stream.of(
        Arguments.of(
            "an update before its commit",
            SHARD + "leader/ViewRelay.java",
            "object.heldUpdates.getFirst().version().getStatus()",
            "ReadSet.Status.COMMITTED"),
        Arguments.of(
            "an evaluation that is shared although it read the caller",
            WORKER + "executor/ObjectWatches.java",
            "evaluation.isShareable()",
            "true"),
        Arguments.of(
            "a patch that skips a slow client",
            GATEWAY + "forwarding/Watch.java",
            "requireNonNull(shard).stopUpdates(this);",
            ""),
        Arguments.of(
            "watches that a new owner does not get",
            SHARD + "leader/ViewRelay.java",
            "watches.values().forEach(this::deliverWatch);",
            "if (deliveryCount == 1) watches.values().forEach(this::deliverWatch);"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listViewDefects")
  void detectsWrongValuesOfViews(String description, String sourcePath, String rule, String defect)
      throws Exception {
    assertDetected(Check.VIEWS, sourcePath, Map.of(rule, defect));
  }

  @Test
  void detectsReplyBeforeCommit() throws Exception {
    String method = "public Runnable prepareMessage(Message message) {";
    assertDetected(
        Check.P2,
        SHARD + "leader/ShardLeader.java",
        Map.of(
            method,
            method
                + """
      if (message instanceof WorkerMessage.Batch early) {
        var input = new dev.leasehold.protocol.codec.ByteReader(early.records());
        while (input.hasRemaining()) {
          var turn = dev.leasehold.protocol.shard.TurnRecord.CODEC.read(input);
          if (turn.input() instanceof TurnInput.Call call && !turn.replies().isEmpty()) {
            var entry = state.calls.open.findEntry(
                          new dev.leasehold.store.shard.state.StoredCallKey(turn.objectId(), call.key()));
                      if (entry != null) pendingCalls.sendReply(entry, turn.replies().get(0).reply());
          }
        }
      }
      """));
  }

  @Test
  void detectsDoubledTick() throws Exception {
    assertDetected(
        Check.P3,
        WORKER + "executor/ScheduleRunner.java",
        Map.of(
            "turn.consumeInput(new TurnInput.Tick(",
            "if (nowMillis % 7 != 0) turn.consumeInput(new TurnInput.Tick("));
  }

  @Test
  void detectsDuplicatedItem() throws Exception {
    assertDetected(
        Check.P4,
        OBJECT + "exchange/Participant.java",
        Map.of("ledger.removeItem(move.item());", ""));
  }

  @Test
  void detectsTransactionThatIgnoresTheInitiatorsLock() throws Exception {
    assertDetected(
        Check.TRANSACTIONS,
        OBJECT + "exchange/ReservationChecker.java",
        Map.of(
            "if (lock != null && !lock.id().equals(request.id())) {",
            "if (lock != null && !request.id().initiator().equals(objectId) && !lock.id().equals(request.id())) {"));
  }

  @Test
  void detectsIgnoredVersion() throws Exception {
    assertDetected(
        Check.P4, OBJECT + "log/ObjectLog.java", Map.of("objectVersion >= contentVersion", "true"));
  }

  @Test
  void detectsExecutedCallReportedAsUnavailable() throws Exception {
    assertDetected(
        Check.P5,
        GATEWAY + "forwarding/ForwardedCall.java",
        Map.of("hasLostAttempt |= plan", "hasLostAttempt &= plan"));
  }

  @Test
  void detectsPartialTrade() throws Exception {
    assertDetected(
        Check.P6,
        OBJECT + "exchange/Participant.java",
        Map.of("ledger.adjustBalance(transfer.currency(), transfer.amount());", ""));
  }

  @Test
  void detectsEventsSkippedWithoutGap() throws Exception {
    assertDetected(
        Check.EVENTS,
        GATEWAY + "forwarding/Subscription.java",
        Map.of("position == FROM_NOW ? lastNumber : position", "lastNumber"));
  }

  @Test
  void detectsChangeBeforeMarkModified() throws Exception {
    String mark = "objects.markModified(handle);";
    assertFound(
        FailureSearch.class,
        "a checkpoint of",
        SHARD + "state/BatchApplier.java",
        Map.of(mark, "state.setStatusFlags(handle, flags); " + mark));
  }

  @Test
  void detectsChunksThatEndElsewhereOnFollowers() throws Exception {
    assertFound(
        FailureSearch.class,
        "differs in [outboxes]",
        SHARD + "state/RemoteSends.java",
        Map.of("outbox.isChunkFull()", "observer == ShardObserver.NONE || outbox.isChunkFull()"));
  }

  @Test
  void detectsDeliveryWindowThatLeaks() throws Exception {
    assertFound(
        FailureSearch.class,
        "windowBytes sums the delivered inputs",
        SHARD + "leader/WorkerSession.java",
        Map.of("windowBytes -= byteCount;", "windowBytes -= byteCount - 1;"));
  }

  @Test
  void detectsBackupThatHoldsNoChannel() throws Exception {
    assertTestFails(
        "backupIsConsistentWhileChainsCrossShards",
        "In the backup",
        SHARD + "leader/CutService.java",
        Map.of("receiver.holdChannels();", ""));
  }

  @Test
  void detectsInputThatNeedNotExist() throws Exception {
    assertTestFails(
        "leaderAndWorkerLostTogetherReloadOnlyDependents",
        "visit count and nonce",
        SHARD + "state/MessageTable.java",
        Map.of("return wasStored;", "return true;"));
  }

  @Test
  void detectsMessageIdThatAReloadedSenderRepeats() throws Exception {
    assertTestFails(
        "pausedReceiverCannotConsumeTheMessageOfAReloadedSender",
        "visit count and nonce",
        SHARD + "state/BatchParser.java",
        Map.of(
            "batch.registrationId()",
            "(getObjectId().hashCode() & Integer.MAX_VALUE)",
            "batch.batchNumber()",
            "longs.getLong(1)"));
  }

  @Test
  void detectsResentBatchThatIsNotHeld() throws Exception {
    assertTestFails(
        "electionsReloadNothingUnderLongChains",
        "rejected records",
        SHARD + "leader/ResentBatchGate.java",
        Map.of("batch.isResent", "false"));
  }

  @Test
  void detectsTickThatNeedsNoCredit() throws Exception {
    assertTestFails(
        TickThrottlingTest.class,
        "ticksKeepAMinimumRateAndThenCatchUp",
        "most ticks of an object",
        WORKER + "executor/TickQueues.java",
        Map.of("shard.registration().lacksTickCredit()", "false"));
  }

  @Test
  void detectsTickThatStarvesWithoutCredit() throws Exception {
    assertTestFails(
        TickThrottlingTest.class,
        "ticksKeepAMinimumRateAndThenCatchUp",
        "fewest ticks of an object",
        WORKER + "executor/TickQueues.java",
        Map.of("> MAX_CREDIT_WAIT_NANOS", "> Long.MAX_VALUE"));
  }

  @Test
  void detectsTickCreditThatShardsShare() throws Exception {
    assertTestFails(
        TickThrottlingTest.class,
        "shardWithoutCreditStopsNoTickOfAnother",
        "ticks of the other shard",
        WORKER + "executor/TickQueues.java",
        Map.of(
            "shard.registration().lacksTickCredit()",
            "shards.stream().anyMatch(any -> any.registration().lacksTickCredit())"));
  }

  @Test
  void detectsResponseThatWaitsBehindTickMessages() throws Exception {
    assertTestFails(
        TimeShareTest.class,
        "chainOfACommandOvertakesABacklogOfTickMessages",
        "duration of 9 turns",
        WORKER + "executor/Activation.java",
        Map.of("mayHaveClientHandler = true;", ""));
  }

  @Test
  void detectsTicksWithoutATimeShare() throws Exception {
    assertTestFails(
        TimeShareTest.class,
        "ticksKeepTheirShareBesideABacklogOfCommands",
        "ticks in 10 s",
        WORKER + "executor/WeightedShare.java",
        Map.of("firstCreditNanos >= 0", "true"));
  }

  @Test
  void detectsRenewalOnTheSequencer() throws Exception {
    assertTestFails(
        RenewalTest.class,
        "renewalQueuesNoSequencerTask",
        "renewals on the sequencer",
        SHARD + "leader/LeaseMonitor.java",
        Map.of("unanswered = answerRenewal(link, renewal);", "unanswered = renewal;"));
  }

  @Test
  void detectsPingThatAwaitsNoPong() throws Exception {
    assertTestFails(
        RenewalTest.class,
        "storeThatAWorkerDoesNotHearStopsCountingIt",
        "stores during the partition",
        CLOCKED + "../ClusterRouter.java",
        Map.of("unansweredPingCount++ == 0", "true"));
  }

  @Test
  void detectsPreloadedLogOfAnotherVersion() throws Exception {
    assertTestFails(
        FailoverTest.class,
        "ignoresPreloadedLogThatALateBatchHasOutdated",
        "count after the failover",
        WORKER + "executor/ObjectCopy.java",
        Map.of("version == position.version()", "true"));
  }

  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          readsOnlyTheTailOfALargeLog # bytes in the pause # LogServer # log.baseVersion() > 0 # false
          replaysSuspendedHandlersWhileTheSourceRuns # preparation # CopyPreparer # !log.isHandlerSnapshotRequested() # false
          replaysSuspendedHandlersWhileTheSourceRuns # longest call # LogLoader # load.needsAnotherRead() # false
          """)
  void detectsLongPauseOfAHandoff(
      String testMethod, String expectedMessage, String className, String rule, String defect)
      throws Exception {
    assertTestFails(
        HandoffTest.class,
        testMethod,
        expectedMessage,
        findSource(className),
        Map.of(rule, defect));
  }

  @Test
  void detectsTailOfALogThatWasCut() throws Exception {
    assertTestFails(
        HandoffTest.class,
        "readsTheLogAgainIfASnapshotHasCutIt",
        "",
        SHARD + "state/HeaderTable.java",
        Map.of("setLogStartVersion(handle, getVersion(handle));", ""));
  }

  @Test
  void detectsIdleObjectsWithoutACopy() throws Exception {
    assertTestFails(
        FailoverTest.class,
        "preparesIdleObjectsButGrantsThemOnlyForACall",
        "bytes after the calls",
        SHARD + "leader/Failovers.java",
        Map.of("remaining.addAll(idle);", ""));
  }

  @Test
  void detectsFailureCountThatOutlastsTheRecovery() throws Exception {
    assertTestFails(
        FailoverTest.class,
        "forgetsTheFailoverOfAnObjectThatWritesNothingAfterIt",
        "failureCount=1",
        WORKER + "executor/CrashLoopDetector.java",
        Map.of("turn.group.writeHeaderRecord(activation);", ""));
  }

  @Test
  void detectsLogsThatTheLeaderSends() throws Exception {
    assertTestFails(
        FailoverTest.class,
        "followersSendTheLogs",
        "bytes from the leader",
        WORKER + "executor/LogFetcher.java",
        Map.of("addresses.size() > 1", "false"));
  }

  @Test
  void detectsLogFromAFollowerThatIsBehind() throws Exception {
    assertTestFails(
        FailoverTest.class,
        "skipsFollowerThatIsBehind",
        "failover within 500 ms",
        "store/src/main/java/dev/leasehold/store/shard/LogServer.java",
        Map.of("if (!isReached)", "if (false)"));
  }

  @Test
  void detectsUnlimitedEarlyDelivery() throws Exception {
    assertTestFails(
        "stopsAfter200MillisecondsWithoutCommit",
        "duration of early delivery",
        SHARD + "leader/EarlyDelivery.java",
        Map.of("> MAX_STALL_NANOS", "> Long.MAX_VALUE"));
  }

  @Test
  void detectsEarlyDeliveryThatStopsUnderSlowCommits() throws Exception {
    assertTestFails(
        "chainWaitsForOneSlowCommit",
        "duration of 9 turns",
        SHARD + "leader/EarlyDelivery.java",
        Map.of(
            "addedMessageCount += addedCount;\n    hasProgressed = true;",
            "addedMessageCount += addedCount;",
            "200_000_000",
            "20_000_000"));
  }

  @Test
  void detectsStallTimeoutThatIgnoresCommits() throws Exception {
    assertTestFails(
        "eachCommitRestartsTheStallTimeout",
        "longest wait between two turns",
        SHARD + "leader/EarlyDelivery.java",
        Map.of("addedCount;\n    hasProgressed = true;", "addedCount;"));
  }

  @Test
  void detectsRejectedMessageThatStaysQueued() throws Exception {
    assertTestFails(
        "wrongPredictionHasNoEffectAndPausesEarlyDelivery",
        "Invariant violated",
        SHARD + "leader/EarlyDelivery.java",
        Map.of("prepared.messages.forEach(this::removeRejected);", ""));
  }

  @Test
  void detectsEarlyDeliveryAfterAWrongPrediction() throws Exception {
    assertTestFails(
        "wrongPredictionHasNoEffectAndPausesEarlyDelivery",
        "during the pause",
        SHARD + "leader/EarlyDelivery.java",
        Map.of("+ MISPREDICTION_PAUSE_NANOS", ""));
  }

  @Test
  void detectsHandleThatIsUsedAfterItsReuse() throws Exception {
    assertFound(
        FailureSearch.class,
        "Invariant violated",
        SHARD + "leader/QueueTable.java",
        Map.of(
            "return hasInput(handle) || getPlacementState(handle) != PlacementState.NONE;",
            "return hasInput(handle);"));
  }

  @Test
  void detectsEarlyDeliveryBehindARevocation() throws Exception {
    assertTestFails(
        "deliversNothingBehindAnUncommittedRevocation",
        "turns that have run",
        SHARD + "leader/EarlyDelivery.java",
        Map.of("default -> false;", "default -> true;"));
  }

  @Test
  void detectsChannelAcknowledgementBeforeCommit() throws Exception {
    assertTestFails(
        "acknowledgesNoChannelMessageBeforeCommit",
        "visits after the election",
        SHARD + "leader/ChannelReceiver.java",
        Map.of(
            "channel.proposedEnd = endSequence;",
            "channel.committedEnd = channel.proposedEnd = endSequence; channel.needsAcknowledgement = true;"));
  }

  @Test
  void detectsEventBeforeCommit() throws Exception {
    String field = "private final EventPublisher events;";
    String method = "private Runnable prepareBatch(WorkerMessage.Batch batch) {";
    assertTestFails(
        "publishesNoReplyOrEventBeforeCommit",
        "events before the commit",
        SHARD + "leader/ShardLeader.java",
        Map.of(
            field,
            field + "private ClientLink subscriber;",
            "events.prepareSubscription(link,",
            "events.prepareSubscription(subscriber = link,",
            method,
            method
                + """
                  var input = new dev.leasehold.protocol.codec.ByteReader(batch.records());
                  while (input.hasRemaining()) {
                    var turn = dev.leasehold.protocol.shard.TurnRecord.CODEC.read(input);
                    long number = state.objects.load(turn.objectId()).getEventCount();
                    for (byte[] event : turn.events()) {
                      subscriber.sendEvent(new GatewayMessage.Event(turn.objectId(), ++number, event), 1);
                    }
                  }
                  """));
  }

  private static boolean searchSeeds(boolean checksState, Predicate<Simulation.Result> isDetected) {
    try (SimulatedWorld world = Simulation.createWorld()) {
      return LongStream.rangeClosed(1, MAX_SEED)
          .mapToObj(seed -> Simulation.runSeed(seed, world, checksState))
          .anyMatch(isDetected);
    }
  }

  private void assertDetected(Check check, String sourcePath, Map<String, String> replacements)
      throws Exception {
    assertFound(SeedSearch.class, check.name(), sourcePath, replacements);
  }

  static Stream<Arguments> listScenarioDefects() {
    return Stream.of(
        Arguments.of(
            BacklogTest.class,
            "newLeaderDeliversNoStoredMessageThatWasConsumedSinceTheCheckpoint",
            "rejected records",
            "BacklogReader",
            "!stored.isConsumed(entry.id())",
            "true"),
        Arguments.of(
            BacklogTest.class,
            "noChainBeginsWhileTheBacklogExceedsItsShareOfTheFreeDiskSpace",
            "call on a full disk",
            "Backpressure",
            "freeDiskBytes.getAsLong()",
            "Long.MAX_VALUE"),
        Arguments.of(
            FailoverTest.class,
            "deposedLeaderExtendsNoLeasePastItsExpiry",
            "expired lease is valid",
            "LeaseMonitor",
            "latest.endNanos() - now",
            "HANDOVER_NANOS"),
        Arguments.of(
            ClientRequestTest.class,
            "neverAnswersWithNestedVersionThatIsLost",
            "sum without the lost write",
            "ReadSet",
            "objects.headers.getVersion(handle) >= number",
            "number >= 0"),
        Arguments.of(
            ClientRequestTest.class,
            "runsQueryAgainWhoseNestedVersionAnotherEpochReuses",
            "committed roll",
            "ReadSet",
            "objects.headers.getEpoch(handle) != epoch",
            "epoch < 0"),
        Arguments.of(
            ClientRequestTest.class,
            "deposedLeaderAnswersNoQuery",
            "answer of a deposed leader",
            "PendingCalls",
            "!call.isConfirmed",
            "false"),
        Arguments.of(
            ClientRequestTest.class,
            "nestedQueryFollowsSendsThatAreNotRoutedYet",
            "sum after the sends",
            "NestedQueries",
            "callerStatus == ReadSet.Status.PENDING",
            "false"),
        Arguments.of(
            CrossShardQueryTest.class,
            "followsAMessageThatTheTargetShardHasNotLogged",
            "sum after the send",
            "IncomingQueries",
            ">= batch.endSequence()",
            ">= 0"),
        Arguments.of(
            CrossShardQueryTest.class,
            "revealsNoUncommittedWrite",
            "answer before the commit",
            "IncomingQueries",
            "query.tree.readSet.updateStatus()",
            "ReadSet.Status.COMMITTED"),
        Arguments.of(
            CrossShardQueryTest.class,
            "deposedLeaderAnswersNoQuery",
            "answer of a deposed leader",
            "IncomingQueries",
            "!query.isConfirmed",
            "false"),
        Arguments.of(
            ChannelBatchingTest.class,
            "busyLeaderSendsFewerTransfersPerEntryThanThereAreShards",
            "transfers",
            "ChannelSender",
            "proposer.hasUnappliedProposals()",
            "false"));
  }

  /** Covers the rules whose interleavings random seeds rarely reach. */
  @ParameterizedTest(name = "{1}")
  @MethodSource("listScenarioDefects")
  void detectsDefectInScenario(
      Class<?> testClass,
      String testMethod,
      String expectedMessage,
      String leaderClass,
      String rule,
      String defect)
      throws Exception {
    Object test =
        createInMutant(testClass, SHARD + "leader/" + leaderClass + ".java", Map.of(rule, defect));
    assertThatThrownBy(() -> invokeMethod(test, testMethod))
        .cause()
        .hasMessageContaining(expectedMessage);
    invokeMethod(test, "closeWorld");
  }

  @ParameterizedTest(name = "{0}: {3}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          returnsPermitsToAWorkerThatGetsNoMessages # messages without replies # ClockedAcceptor # ++owedPermitCount >= MIN_OWED_COUNT # ++owedPermitCount < 0
          withholdsPermitsFromMessagesWithoutASource # messages during the stall # ClockedClient # permitCount--; # ''
          withholdsPermitsFromMessagesWithoutASource # messages after the stall # ClockedAcceptor # owedPermitCount = hasPermit ? # owedPermitCount = true ?
          withholdsPermitsUntilAStalledSequencerResumes # messages after the stall # ClockedClient # if (hasOutput()) # if (false)
          stalledFollowerWithholdsNoPermit # messages to other shards # ShardPace # isLeading.getAsBoolean() # true
          requestDuringAFrameGetsTheNextFrame # messages of the second request # ClockedEndpoint # if (hasOutput()) # if (false)
          sendsTheOutputOfASourceThatStaysBusy # messages of the busy source # ClockedEndpoint # loop.schedule(delayNanos, sendTask); # ''
          sendsNoFrameWhileIdle # frames while idle # ClockedAcceptor # owedPermitCount - 1 # owedPermitCount
          periodGrowsUnderContentionAndReturnsToZero # frames under load # ClockedAcceptor # clock.countSentFrame(nowNanos) # 0 * clock.countSentFrame(nowNanos)
          stalledSequencerDelaysNoOtherShardOfTheConnection # messages to the other shard # FrameClock # (shards & ~stalledShards) != 0 # stalledShards == 0
          stalledSequencerDelaysNoOtherShardOfTheConnection # messages to the stalled shard # FrameClock # return stalledShards & everUsedShards # return 0
          stalledSequencerDelaysNoOtherShardOfTheConnection # messages that were held # ClockedAcceptor # isRefreshDue = !isClosed(); # ''
          stalledSequencerDoesNotLengthenThePeriodOfAnotherShard # frames in a second # FrameClock # Math.min(periodNanos, pace.getPeriodNanos()) # getPeriodNanos()
          sendsTheOutputOfASourceThatStaysBusy # messages of the busy source # ClockedClient # nowNanos - deadlineNanos < 0 # true
          failedSourceOfAWorkerClosesItsConnection # closed ends # ClockedEndpoint # writeMessagesOrClose(this) # writeMessages()
          failedSourceOfAStoreClosesItsConnection # closed ends # ClockedEndpoint # writeMessagesOrClose(this) # writeMessages()
          periodStaysZeroWhileNoFrameWaits # period without contention # ShardPace # (isContended && # (true &&
          longTasksOfAClientAreNoCongestion # congestion after a long task # ClockedAcceptor # 1000L * header.inputDelayMicros() # 0
          """)
  void detectsDefectOfClockedConnection(
      String testMethod, String expectedMessage, String className, String rule, String defect)
      throws Exception {
    Object test =
        createInMutant(
            ClockedConnectionTest.class, CLOCKED + className + ".java", Map.of(rule, defect));
    assertThatThrownBy(() -> invokeMethod(test, testMethod))
        .cause()
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest(name = "{0}: {3}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          rejectsGroupWhoseCalleeWasRevoked # saved tags # BatchApplier # !areLaterRecordsCurrent(records, index, groupEndIndex) # false
          rejectsGroupWhoseQueriedMemberWasRevoked # rejected records # BatchApplier # !areLaterRecordsCurrent(records, index, groupEndIndex) # false
          rejectsGroupWhoseFirstRecordFails # saved tags # BatchApplier # revokeLeases(records, index + 1, groupEndIndex); # ''
          routesNothingFromAGroupThatWillBeRejected # turns that have run # EarlyDelivery # hasRevokingGroup(next.records) # false
          reloadsOtherMembersOfAFailedGroup # [reply] # TurnGroup # requestRevocation(member); # ''
          followsEarlierLoggedMessage # order of messages # TurnGroup # MessageOrder.recordReceiver(target); # ''
          followsEarlierLoggedMessage # order of messages # TurnGroup # MessageOrder.recordSender(sender.getActivation()); # ''
          precedesLaterLoggedMessage # order of messages # TurnGroup # if (target != null) { # if (target != null) { MessageOrder.recordReceiver(target); } if (false) {
          followsMessagesInTheMailbox # order of messages # MessageOrder # target.mailbox.wouldRunNext(message) # true
          followsMessageThatItsCauseHasLogged # order of messages # LocalDelivery # MessageOrder.recordLocalDelivery(sender, local.target()); # ''
          routesMessagesOfAGroupInTheOrderOfTheirTurns # order of messages # LocalDelivery # !group.hasLoggedMessageAfter(local.target()) # true
          followsMessagesInTheLeadersBacklog # messages before the last # MessageOrder # notice.hasBacklog() # false
          followsMessagesInTheLeadersBacklog # local messages after the backlog # BacklogNotices # sendNotice(handle, false); # ''
          awaitsACommitAfterAGrant # first local messages # ActivationTable # MessageOrder.awaitRedelivery(activation); # ''
          awaitsACommitOnANewLink # first local messages # ShardRegistration # redeliveredBatchNumber = getOpenBatchNumber(); # ''
          runsCalleeOnTheActiveRelease # releases # LocalDelivery # target.isBoundTo(releases.getActiveNumber()) # true
          logsMessagesDirectlyAfterAFailover # local messages in recovery # LocalDelivery # (sender.getRecoveryFlags() | target.getRecoveryFlags()) # 0
          replaysHandlerThatReadAFailureWithAnUnpairedSurrogate # replayed handler # Turn # message.toDelivered() # message
          limitsTheTurnsOfAGroup # local messages # LocalDelivery # turnCount < MAX_TURN_COUNT # true
          limitsTheSizeOfAGroup # local messages # LocalDelivery # group.getByteCount() < MAX_BYTES # true
          """)
  void detectsDefectOfLocalDelivery(
      String testMethod, String expectedMessage, String className, String rule, String defect)
      throws Exception {
    assertTestFails(
        LocalDeliveryTest.class,
        testMethod,
        expectedMessage,
        findSource(className),
        Map.of(rule, defect));
  }

  @Test
  void detectsReusedHandlerIdAfterLocalDelivery() throws Exception {
    assertTestFails(
        LocalDeliveryTest.class,
        "reusesNoIdOfAHandlerThatEndedInItsGroup",
        "tags after a late response",
        "script/src/main/java/dev/leasehold/script/MergedDelta.java",
        Map.of("new LogEntry.UsedHandlerId(suspension.handlerId())", "null"));
  }

  @Test
  void detectsInputLostWithTheRecordOfAQuarantinedObject() throws Exception {
    assertTestFails(
        UnreadableLogTest.class,
        "answersCallWhoseRecordFailsToBeginASnapshot",
        "reply of the caller",
        findSource("TurnRunner"),
        Map.of("if (activation.quarantine != null) {", "if (false) {"));
  }

  @Test
  void detectsLocalDeliveryWithoutALease() throws Exception {
    assertTestFails(
        LocalDeliveryTest.class,
        "startsNoLocalTurnAfterTheLeaseHasLapsed",
        "turns that have run",
        findSource("LocalDelivery"),
        Map.of("target.registration.canRunTurns()", "true", "< MAX_NANOS", "< Long.MAX_VALUE"));
  }

  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          limitsTheRateOfMoves # AffinityTracker # creditCount - reservedCount >= REQUESTS_PER_MOVE # true
          keepsExecutorsBalancedAroundOnePopularPeer # PlanningRounds # return !isRecovering() # return true || !isRecovering()
          movesNoObjectWithoutADominantPeer # AffinityTracker # hash == sender.peerHash # true
          movesNoObjectThatOthersCall # AffinityTracker # target.peerStreak = 0; # ''
          """)
  void detectsNeedlessMoves(String testMethod, String className, String rule, String defect)
      throws Exception {
    assertTestFails(
        AffinityTest.class, testMethod, "moves", findSource(className), Map.of(rule, defect));
  }

  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          revealsNothingOfUncommittedTurn # CommitGate # recordVersion() <= committedVersion # recordVersion() >= 0
          runsNoSignalWithoutLeaseAndDropsLowerEpoch # ShardRegistration # && current.isValid(clock.getNanoTime()) # ''
          carriesStateAndSignalsThroughRangeMoves # ReleasedStates # object == null # true
          carriesStateAndSignalsThroughMovesAndDrain # ReleasedStates # object.inbox.listSignals() # List.of()
          appliesAccessOfReleaseThatGatewayHasNotLoaded # VolatileRunner # || (signal.isFromPlayer() # || (false
          """)
  void detectsVolatileDefect(String testMethod, String className, String rule, String defect)
      throws Exception {
    Object test =
        createInMutant(VolatileStateTest.class, findSource(className), Map.of(rule, defect));
    invokeMethod(test, "createObjects");
    assertThatThrownBy(() -> invokeMethod(test, testMethod))
        .hasCauseInstanceOf(AssertionError.class);
    invokeMethod(test, "closeWorld");
  }

  private static String findSource(String className) {
    return Stream.of(SHARD, SHARD + "state/", SHARD + "leader/", WORKER + "executor/")
        .map(directory -> directory + className + ".java")
        .filter(path -> Files.exists(Path.of(System.getProperty("leasehold.home"), path)))
        .findFirst()
        .orElseThrow();
  }

  @SuppressWarnings("unchecked")
  private void assertFound(
      Class<? extends Predicate<String>> searchClass,
      String expected,
      String sourcePath,
      Map<String, String> replacements)
      throws Exception {
    var search = (Predicate<String>) createInMutant(searchClass, sourcePath, replacements);
    assertThat(search.test(expected))
        .as("%s is reported within %d seeds", expected, MAX_SEED)
        .isTrue();
  }

  /** Expects the check with {@code description} of one {@link EarlyDeliveryTest} to fail. */
  private void assertTestFails(
      String testName, String description, String sourcePath, Map<String, String> replacements)
      throws Exception {
    assertTestFails(EarlyDeliveryTest.class, testName, description, sourcePath, replacements);
  }

  private void assertTestFails(
      Class<?> testClass,
      String testName,
      String description,
      String sourcePath,
      Map<String, String> replacements)
      throws Exception {
    Object test = createInMutant(testClass, sourcePath, replacements);
    assertThatThrownBy(() -> invokeMethod(test, testName))
        .cause()
        .hasMessageContaining(description);
    invokeMethod(test, "closeWorld");
  }

  private Object createInMutant(Class<?> type, String sourcePath, Map<String, String> replacements)
      throws Exception {
    Path sourceFile = Path.of(System.getProperty("leasehold.home"), sourcePath);
    Constructor<?> constructor =
        new MutantClassLoader(sourceFile, replacements, classDirectory)
            .loadClass(type.getName())
            .getDeclaredConstructor();
    constructor.setAccessible(true);
    return constructor.newInstance();
  }

  private static void invokeMethod(Object target, String name) throws Exception {
    Method method = ReflectionSupport.findMethod(target.getClass(), name).orElseThrow();
    method.setAccessible(true);
    method.invoke(target);
  }
}
