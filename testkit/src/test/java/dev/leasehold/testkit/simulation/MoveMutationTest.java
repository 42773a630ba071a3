package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Plants a defect for each race of a range move, which one {@link RangeMoveTest} must detect. */
class MoveMutationTest {
  private static final Path SHARD =
      Path.of(
          System.getProperty("leasehold.home"), "store/src/main/java/dev/leasehold/store/shard");

  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          a batch keeps the routing of its parsing # handsOverEachSliceAtTheFirstAttempt # diverges|waits at the shard of its target # ShardState # prepared.records = parsed.records; # parsed = prepared;
          message IDs count only local targets # messageIdsDoNotDependOnTheMap # ID of a resent message # BatchParser # targetCount++ # messages.size()
          a moved sender overtakes its messages # movedSenderDoesNotOvertakeItsMessagesInTheSourcesOutbox # order of the messages # SliceHandover # areSentMessagesAcknowledged = watchOutboxes() # areSentMessagesAcknowledged = () -> true
          the source holds its own messages # handsOverEachSliceAtTheFirstAttempt # attempts # ShardRouting # shardId != localShardId && isHeld # isHeld
          the source commits before earlier messages arrive # sourceReceivesEarlierMessagesBeforeItCommits # waits at the shard of its target # SliceHandover # this::hasReceivedEarlierMessages # () -> true
          held messages overtake forwarded ones # destinationQueuesForwardedMessagesBeforeHeldOnes # order of the messages # MoveApplier # outbox.getNextSequence() > previousEnd # false
          message IDs of a removed shard are used again # keepsMessagesInOrderWhileShardsAreAddedAndRemoved # order of the messages # MoveApplier # .skipTo(end, observer) # .skipTo(0, observer)
          a deposed leader reaches a new shard with a used ID # newShardRefusesMessagesToARemovedOneWithItsId # waits at the shard of its target # ChannelReceiver # state.moves.getJoinedMapVersion() # 0
          registration IDs of a removed shard are used again # newShardRepeatsNoRegistrationIdOfARemovedOneWithItsId # duplicate # MoveState # joinedMapVersion << REGISTRATION_BITS # 0
          the destination keeps a lower watermark # callIdThatTheSourceHasDeletedStaysExpired # retry of an expired ID # MoveApplier # state.calls.mergeExpiry(handover.callExpiry()); # ''
          the source answers a stale gateway # sourceRedirectsAStaleGateway # answer to a stale gateway # CallDispatcher # (keyed.routingHash()) != term.shardId # (keyed.routingHash()) < 0
          the source subscribes a stale gateway # sourceRedirectsAStaleGateway # answer to a stale gateway # Redirects # if (routing.isLocal(objectId)) # if (true)
          a redirected call begins again # answersRetriesOfFinishedAndRunningCallsAfterAMoveAndAMoveBack # executed calls # MoveApplier # call : handover.runningCalls() # call : List.<MoveStep.RunningCall>of()
          retained events stay behind # subscriberResumesAtTheDestinationWithoutAGap # retained events # CopiedBatch # changed.copiedEventCount) # Long.MAX_VALUE)
          a late hold applies # ignoresStepsThatArriveLate # did not become idle # MoveApplier # !hold.slice().isAfter(moves.endedSlice) # false
          a late page applies # ignoresStepsThatArriveLate # each owner has a higher epoch # ForeignRowApplier # else if (page.pageNumber() > staging.lastPageNumber()) # else
          a listing has staged objects # listingsAndCutsOmitForeignRows # listed objects # ObjectLister # routing.isLocal(header.objectId()) # true
          an export has staged objects # listingsAndCutsOmitForeignRows # exported objects # CutService # routing.isLocal(row.header().objectId()) # true
          a cut overlaps a hold # refusesACutDuringAHold # capture during a hold # RequestHandler # state.moves.getHold() != null # false
          a command changes a held object # changeAfterTheLastPageIsRedirectedAndNotLost # change of a held object # CommandApplier # prepared.routing.canChange( # prepared.routing.isLocal(
          """)
  void detectsDefect(
      String description,
      String testMethod,
      String expectedMessage,
      String className,
      String rule,
      String defect)
      throws Exception {
    Path sourceFile =
        Stream.of("state", "leader")
            .map(directory -> SHARD.resolve(directory, className + ".java"))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow();
    var loader = new MutantClassLoader(sourceFile, Map.of(rule, defect), classDirectory);
    Object test = ReflectionSupport.newInstance(loader.loadClass(RangeMoveTest.class.getName()));

    assertThatThrownBy(() -> invokeMethod(test, testMethod))
        .hasMessageFindingMatch(expectedMessage);
    invokeMethod(test, "closeWorld");
  }

  private static void invokeMethod(Object target, String name) {
    ReflectionSupport.invokeMethod(
        ReflectionSupport.findMethod(target.getClass(), name).orElseThrow(), target);
  }
}
