package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How shards delay work for an import or an export. */
class ImportTest extends ExecutorTestBase {
  private static final String LATE_ID = "actor/late";
  private static final int LATE_SHARD_ID =
      ShardMap.createUniform(SHARD_COUNT, false).getShardId(LATE_ID);

  @Test
  void callSendAndCreationWaitForTheImportedObject() {
    call("actor/a", "append", "{'entry':'a'}");
    // This query leaves the absent object with an owner.
    awaitFailure(submitCall("actor/a", "call", "{'target':'actor/late','method':'getEntries'}"));
    setPhase(ImportPhase.RESERVING);
    var clientCall = submitCall(LATE_ID, "append", "{'entry':'call'}");
    call("actor/a", "send", "{'target':'actor/late','method':'append','args':{'entry':'send'}}");
    var creation = submitCall("actor/a", "createAndSend", "{'id':'actor/late'}");
    var unrelatedCall = submitCall("actor/unrelated", "append", "{'entry':'new'}");
    cluster.runFor(Duration.ofSeconds(1));

    setReserved(true);
    setPhase(ImportPhase.WRITING);
    awaitResult(unrelatedCall);
    importLateObject();

    awaitResult(clientCall);
    assertThat(awaitFailure(creation).reason()).isEqualTo("already_exists");
    assertThat(getEntries(LATE_ID)).containsExactlyInAnyOrder("imported", "call", "send", "first");
  }

  @Test
  void reservationOutlastsTheImporterAndARestartOfEveryNode() {
    setReserved(true);
    call("actor/a", "send", "{'target':'actor/late','method':'append','args':{'entry':'send'}}");
    restartStores();
    restartWorkers(Duration.ofSeconds(10));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(awaitFailure(submitCall(LATE_ID, "append", "{'entry':'call'}")).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    importLateObject();
    assertThat(getEntries(LATE_ID)).containsExactly("imported", "send");
  }

  @Test
  void creationResumesAfterTheImporterAndTheLeaderHaveDied() {
    setPhase(ImportPhase.RESERVING);
    restartStores();
    cluster.runFor(Duration.ofSeconds(4));

    call(LATE_ID, "append", "{'entry':'call'}");

    assertThat(getEntries(LATE_ID)).containsExactly("call");
  }

  @Test
  void reservingPhaseSurvivesInACheckpoint() {
    setPhase(ImportPhase.RESERVING);
    // Each simulated checkpoint is flushed with probability 1/2, and only by the current leader.
    for (int round = 0; round < 12; round++) {
      takeCut(round);
      cluster.runFor(Duration.ofMillis(300));
      restartStores();
    }
    var clientCall = submitCall(LATE_ID, "append", "{'entry':'call'}");
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(clientCall).isNotDone();
  }

  @Test
  void runtimeRecordsCarryCallIdsDeadLettersAndDestroyedIdsToAnotherCluster() {
    call(LATE_ID, "append", "{'entry':'once'}");
    call("actor/a", "send", "{'target':'actor/late','method':'missing','args':{}}");
    cluster.waitUntilIdle();
    takeCut(1);
    List<RuntimeRecord> records =
        ((ShardResponse.RuntimeRecordPage)
                cluster.sendRequest(
                    LATE_SHARD_ID, new ShardRequest.ReadCutRuntimeRecords(1, new byte[0])))
            .records();

    // The second cluster numbers its call IDs from 1 again, so this call is a retry.
    ImportTest target = new ImportTest();
    target.setReserved(true);
    var retry = target.submitCall(LATE_ID, "append", "{'entry':'once'}");
    target.cluster.runFor(Duration.ofSeconds(1));
    target.cluster.sendRequest(LATE_SHARD_ID, new ShardRequest.ImportRuntimeRecords(records));
    target.cluster.sendRequest(
        ShardMap.createUniform(SHARD_COUNT, false).getShardId("actor/gone"),
        new ShardRequest.ImportRuntimeRecords(
            List.of(new RuntimeRecord.DestroyedId("actor/gone"))));
    target.importLateObject();

    assertThat(target.awaitResult(retry).asInt()).isOne();
    assertThat(target.getEntries(LATE_ID)).containsExactly("imported");
    target.call("actor/a", "send", "{'target':'actor/late','method':'other','args':{}}");
    target.cluster.waitUntilIdle();
    assertThat(target.listDeadLetters())
        .extracting(DeadLetterContent::method)
        .containsExactly("missing", "other");
    assertThat(
            target
                .awaitFailure(target.submitCall("actor/a", "createAndSend", "{'id':'actor/gone'}"))
                .reason())
        .isEqualTo("already_exists");
    target.cluster.runFor(Duration.ofSeconds(5));
    assertThat(
            target.awaitFailure(target.submitCall("actor/gone", "append", "{'entry':'x'}")).code())
        .isEqualTo(ErrorCode.NOT_FOUND);
    target.checkForInternalErrors();
  }

  @Test
  void messagesToAnAbsentObjectLeaveOnlyTheirDeadLetters() {
    for (int round = 0; round < 2; round++) {
      call("actor/a", "send", "{'target':'actor/late','method':'missing','args':{}}");
      cluster.runFor(Duration.ofSeconds(3));
      takeCut(round);
      ShardResponse.EntryPage page =
          (ShardResponse.EntryPage)
              cluster.sendRequest(
                  LATE_SHARD_ID, new ShardRequest.ReadCutEntries(round, new byte[0]));

      assertThat(listDeadLetters()).hasSize(round + 1);
      assertThat(page.entries())
          .filteredOn(entry -> new String(entry.key(), UTF_8).contains(LATE_ID))
          .hasSize(round + 1);
      restartStores();
      cluster.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void importedDeadLetterDoesNotReplaceOneWithTheSameVersion() {
    ImportTest source = new ImportTest();
    source.call("actor/a", "send", "{'target':'actor/late','method':'exported','args':{}}");
    source.cluster.waitUntilIdle();
    source.takeCut(1);
    var page =
        (ShardResponse.RuntimeRecordPage)
            source.cluster.sendRequest(
                LATE_SHARD_ID, new ShardRequest.ReadCutRuntimeRecords(1, new byte[0]));
    call("actor/a", "send", "{'target':'actor/late','method':'local','args':{}}");
    cluster.waitUntilIdle();

    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.sendRequest(LATE_SHARD_ID, new ShardRequest.ImportRuntimeRecords(page.records()));
    }

    assertThat(listDeadLetters())
        .extracting(DeadLetterContent::method)
        .containsExactly("local", "exported");
  }

  @Test
  void repeatedImportDoesNotRestoreADeletedDeadLetter() {
    List<RuntimeRecord> records = List.of(new RuntimeRecord.DeadLetter(LATE_ID, 1, new byte[1]));
    var deletion = new ShardRequest.DeleteDeadLetter(LATE_ID, 1);
    List<Integer> letterCounts = new ArrayList<>();
    for (String exportDigest : List.of("first", "first", "second")) {
      cluster.sendRequest(
          LATE_SHARD_ID, new ShardRequest.ImportRuntimeRecords(records, exportDigest));
      takeCut(letterCounts.size());
      var page =
          (ShardResponse.RuntimeRecordPage)
              cluster.sendRequest(
                  LATE_SHARD_ID,
                  new ShardRequest.ReadCutRuntimeRecords(letterCounts.size(), new byte[0]));
      letterCounts.add(page.records().size());
      cluster.sendRequest(LATE_SHARD_ID, deletion);
    }
    assertThat(letterCounts).containsExactly(1, 0, 1);
  }

  @Test
  void importedQuarantineOfTheRuntimeLastsUntilTheNextRelease() {
    cluster.waitFor(cluster.deployNextRelease());
    setReserved(true);
    cluster.sendRequest(
        LATE_SHARD_ID,
        new ShardRequest.ImportRuntimeRecords(
            List.of(
                new RuntimeRecord.QuarantinedId(LATE_ID, new Quarantine(1, "exported reason")))));
    importLateObject();

    assertThat(awaitFailure(submitCall(LATE_ID, "append", "{'entry':'refused'}")).message())
        .contains("exported reason");
    cluster.waitFor(cluster.deployNextRelease());
    cluster.waitFor(cluster.deployNextRelease());
    assertThat(getEntries(LATE_ID)).startsWith("imported").doesNotContain("refused");
  }

  @Test
  void releasedIdIsCreatedByItsWaitingCall() {
    setReserved(true);
    var clientCall = submitCall(LATE_ID, "append", "{'entry':'call'}");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(clientCall).isNotDone();

    setReserved(false);

    awaitResult(clientCall);
    assertThat(getEntries(LATE_ID)).containsExactly("call");
  }

  @Test
  void partsOfALogSurviveRepetitionsAndRestarts() {
    setReserved(true);
    var query = submitCall(LATE_ID, "getEntries", "{}");
    List<ShardRequest.ImportObjects> parts = createParts("first");
    cluster.sendRequest(LATE_SHARD_ID, createParts("other").getFirst());
    assertThat(cluster.sendRequest(LATE_SHARD_ID, parts.get(1)))
        .isInstanceOf(ShardResponse.Failure.class);
    for (ShardRequest.ImportObjects part : parts) {
      assertThat(query).isNotDone();
      cluster.sendRequest(LATE_SHARD_ID, part);
      cluster.sendRequest(LATE_SHARD_ID, part);
      takeCut(parts.indexOf(part));
    }
    assertThat(awaitResult(query)).hasToString("[\"first\"]");
    restartStores();
    restartWorkers(Duration.ofSeconds(3));
    assertThat(getEntries(LATE_ID)).containsExactly("first");
  }

  @Test
  void cancellationDeletesThePartsOfALog() {
    setReserved(true);
    List<ShardRequest.ImportObjects> parts = createParts("first");
    cluster.sendRequest(LATE_SHARD_ID, parts.getFirst());
    takeCut(1);
    setReserved(false);

    assertThat(cluster.sendRequest(LATE_SHARD_ID, parts.get(1)))
        .isInstanceOf(ShardResponse.Failure.class);
    call(LATE_ID, "append", "{'entry':'call'}");
    restartWorkers(Duration.ofSeconds(3));
    assertThat(getEntries(LATE_ID)).containsExactly("call");
    assertThat(inspect(LATE_ID).path("tickNumber").asLong()).isLessThan(100);
    assertThat(inspect(LATE_ID).path("logBytes").asLong()).isLessThan(10_000);
  }

  private static List<ShardRequest.ImportObjects> createParts(String entry) {
    String json =
        "{'id':'actor/late','stateVersion':1,'state':{'entries':['%s'],'ticks':[],'texts':%s}}"
            .formatted(entry, Collections.nCopies(4, "'" + "x".repeat(1 << 16) + "'"));
    return new ImportBatch.Line(
            json.replace('\'', '"').getBytes(UTF_8), List.of(), false, ObjectHistory.NONE)
        .buildParts(new ImportRelease(new ReleaseManifest(List.of())), 1).stream()
            .map(part -> new ShardRequest.ImportObjects(List.of(part)))
            .toList();
  }

  @Test
  void queryWaitsForTheImportedObject() {
    setReserved(true);
    var query = submitCall(LATE_ID, "getEntries", "{}");
    cluster.runFor(Duration.ofSeconds(1));

    importLateObject();

    assertThat(awaitResult(query)).hasToString("[\"imported\"]");
  }

  @Test
  void importedObjectStartsTickingWhenTheImportEnds() {
    setPhase(ImportPhase.WRITING);
    importLateObject();
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();

    setPhase(ImportPhase.ENDED);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(inspect(LATE_ID).path("tickNumber").asInt()).isPositive();
  }

  @Test
  void delayOfNewWorkHoldsCallsAndTicksWithoutLosingThem() {
    call("actor/a", "startTicks", "{'tickTarget':'actor/b'}");
    cluster.sendToAllShards(new ShardRequest.DelayNewWork(8_000), ShardResponse.Done.class);
    var clientCall = submitCall("actor/c", "append", "{'entry':'call'}");
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(clientCall).isNotDone();
    assertThat(cluster.sendToAllShards(new ShardRequest.GetStatus(), ShardResponse.Status.class))
        .allMatch(status -> status.sentMessageCount() == 0);
    awaitResult(clientCall);
    cluster.runFor(Duration.ofSeconds(13));
    assertThat(getEntries("actor/b")).hasSizeGreaterThanOrEqualTo(10);
  }

  private void takeCut(long cutId) {
    for (ShardRequest step :
        List.of(
            new ShardRequest.HoldChannels(cutId),
            new ShardRequest.CaptureCut(cutId),
            new ShardRequest.ResumeChannels(cutId))) {
      assertThat(cluster.sendRequest(LATE_SHARD_ID, step)).isInstanceOf(ShardResponse.Done.class);
    }
  }

  private void restartStores() {
    List<String> names = List.of("store-0", "store-1", "store-2");
    names.forEach(cluster::killNode);
    names.forEach(cluster::startNode);
  }

  private void setPhase(ImportPhase phase) {
    cluster.sendToAllShards(new ShardRequest.SetImportPhase(1, phase), ShardResponse.Done.class);
  }

  private void setReserved(boolean isReserved) {
    cluster.sendRequest(LATE_SHARD_ID, new ShardRequest.ReserveIds(List.of(LATE_ID), isReserved));
  }

  private void importLateObject() {
    ObjectLog log = ObjectLog.createEmpty(LATE_ID);
    log.getScript().setStateJson("{\"entries\":[\"imported\"],\"ticks\":[]}".getBytes(UTF_8), 1);
    cluster.sendRequest(
        LATE_SHARD_ID,
        new ShardRequest.ImportObjects(
            List.of(
                new ShardRequest.ImportedObject(
                    LATE_ID,
                    ObjectFlags.EXISTS | ObjectFlags.TICKING,
                    0,
                    0,
                    log.encodeChanges()))));
  }
}
