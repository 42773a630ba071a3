package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.log.ObjectLog;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How shards delay work for an import or an export. */
class ImportTest extends ExecutorTestBase {
  private static final String LATE_ID = "actor/late";
  private static final int LATE_SHARD_ID = ObjectIds.getShardId(LATE_ID, SHARD_COUNT);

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
