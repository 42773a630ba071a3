package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.control.ControlStateMachine;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.QueueLevel;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.control.NodeAgent;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the control group, its client and real shards on three simulated store nodes. */
class ControlGroupTest {
  private static final int SHARD_COUNT = 2;
  private static final List<String> STORES = List.of("store-1", "store-2", "store-3");

  private final Scheduler scheduler = new Scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, random, 2 * Scheduler.MILLISECOND);
  private final Map<Integer, SimulatedGroup> groups = new TreeMap<>();
  private final Map<String, SimulatedProcess> processes = new TreeMap<>();
  private final Map<String, List<Integer>> loadedReleases = new TreeMap<>();
  private final List<String> processesWithoutName = new ArrayList<>();
  private final Map<String, CellAssignment> cellsByProcess = new HashMap<>();
  private ControlClient client;
  private boolean isDataLossAccepted;

  @BeforeEach
  void startCluster() {
    for (int groupId : List.of(0, 1, Frame.CONTROL_GROUP_ID)) {
      groups.put(groupId, new SimulatedGroup(scheduler, network, random));
    }
    STORES.forEach(this::startStore);
    client = startClient("operator");
  }

  @Test
  void numbersReleasesConsecutivelyAndActivatesThemOnEveryShardAcrossFailures() {
    for (int expectedNumber = 1; expectedNumber <= 400; expectedNumber++) {
      assertThat(applyDuringFailure(createAddition("orc", expectedNumber)))
          .isEqualTo(new ControlResponse.ReleaseAdded(expectedNumber));
      applyDuringFailure(new ControlChange.ActivateRelease(expectedNumber));
      for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
        var status =
            (ShardResponse.Status)
                awaitResult(
                    client
                        .getRouter()
                        .sendShardRequest(
                            shardId, new ShardRequest.GetStatus(), Duration.ofSeconds(20)));
        assertThat(status.settings().activeRelease()).isEqualTo(expectedNumber);
      }
    }
    for (int number = 1; number <= 400; number++) {
      assertThat(awaitResult(client.fetchRelease(number)).sources())
          .containsEntry("scripts/orc.js", "// version " + number);
    }
    assertThat(awaitResult(client.fetchConfiguration()).tokenKeys()).hasSize(1);
  }

  @Test
  void repeatedImportOfAnExportChangesNoSettings() {
    var change = new ControlChange.RecordImport(1, 0, "first", List.of("orc.attack"));
    awaitResult(client.applyChange(change));
    assertThat(awaitResult(client.fetchConfiguration()).settings().disabledMethods())
        .containsExactly("orc.attack");
    awaitResult(client.applyChange(new ControlChange.SetMethodDisabled("orc.attack", false)));
    var settings = awaitResult(client.fetchConfiguration()).settings();
    STORES.forEach(this::killProcess);
    STORES.forEach(this::startStore);

    awaitResult(client.applyChange(change));

    assertThat(awaitResult(client.fetchConfiguration()).settings()).isEqualTo(settings);
    awaitResult(client.applyChange(new ControlChange.RecordImport(1, 0, "second", List.of())));
    assertThat(awaitResult(client.fetchConfiguration()).settings().getRestoreId())
        .isGreaterThan(settings.getRestoreId());
  }

  @Test
  void workerReadsEarlierReleaseWhileTheGroupHasNoMajority() {
    for (int number = 1; number <= 2; number++) {
      awaitResult(client.applyChange(createAddition("orc", number)));
      awaitResult(client.applyChange(new ControlChange.ActivateRelease(number)));
    }
    ControlClient worker = startWorker("worker-1");
    scheduler.runFor(Scheduler.SECOND);
    STORES.subList(0, 2).forEach(this::killProcess);

    assertThat(awaitResult(worker.fetchRelease(1)).sources())
        .containsEntry("scripts/orc.js", "// version 1");
  }

  @Test
  void workerHasTheReleasesOfOtherWorkersWhileEveryReplicaIsDown() {
    for (int number = 1; number <= 12; number++) {
      awaitResult(client.applyChange(createAddition("orc", number)));
      awaitResult(client.applyChange(new ControlChange.ActivateRelease(number)));
    }
    loadedReleases.put("worker-1", List.of(1, 12));
    startWorker("worker-1");
    ControlClient successor = startWorker("worker-2");
    scheduler.runFor(3 * Scheduler.SECOND);
    IntStream.rangeClosed(2, 12).forEach(number -> awaitResult(successor.fetchRelease(number)));
    killProcess("worker-1");
    STORES.forEach(this::killProcess);

    CompletableFuture<Release> release = successor.fetchRelease(1);
    scheduler.runFor(10 * Scheduler.SECOND);
    assertThat(release).isCompleted();
    assertThat(release.join().sources()).containsEntry("scripts/orc.js", "// version 1");
  }

  @Test
  void continuesFromTheSettingsOfAShardAfterLosingEntries() {
    awaitResult(client.applyChange(createAddition("orc", 1)));
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(1)));
    var lost = new WorldSettings(50, 3, true, List.of("orc.hit"));
    awaitResult(
        client
            .getRouter()
            .sendShardRequest(0, new ShardRequest.SetSettings(lost), Duration.ofSeconds(20)));
    groups.get(Frame.CONTROL_GROUP_ID).deposeLeader(100 * Scheduler.MILLISECOND);
    scheduler.runFor(5 * Scheduler.SECOND);

    WorldSettings settings = awaitResult(client.fetchConfiguration()).settings();
    assertThat(settings).isEqualTo(new WorldSettings(51, 3, true, List.of("orc.hit")));
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      var status =
          (ShardResponse.Status)
              awaitResult(
                  client
                      .getRouter()
                      .sendShardRequest(
                          shardId, new ShardRequest.GetStatus(), Duration.ofSeconds(20)));
      assertThat(status.settings()).isEqualTo(settings);
    }
    assertThat(awaitResult(client.fetchRelease(3)).sources())
        .containsEntry("scripts/orc.js", "// version 1");
    assertThat(awaitResult(client.applyChange(createAddition("orc", 2))))
        .isEqualTo(new ControlResponse.ReleaseAdded(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void adoptsTheNewestSettingsOfShardsThatAreOneVersionApart(int newerShardId) {
    awaitResult(client.applyChange(new ControlChange.SetMethodDisabled("orc.run", true)));
    var older = new WorldSettings(50, 0, false, List.of("orc.hit"));
    sendShardRequest(1 - newerShardId, new ShardRequest.SetSettings(older));
    sendShardRequest(newerShardId, new ShardRequest.SetSettings(older.withTicksPaused(true, 1)));
    groups.get(newerShardId).deposeLeader(2 * Scheduler.SECOND);
    groups.get(Frame.CONTROL_GROUP_ID).deposeLeader(100 * Scheduler.MILLISECOND);
    scheduler.runFor(10 * Scheduler.SECOND);

    WorldSettings settings = awaitResult(client.fetchConfiguration()).settings();
    assertThat(settings.ticksPaused()).isTrue();
    assertThat(List.of(0, 1)).map(this::getShardSettings).containsOnly(settings);
  }

  @Test
  void groupsThatKeepTheirLeadersLearnOfAnAcceptedDataLoss() {
    awaitResult(client.applyChange(new ControlChange.SetMethodDisabled("orc.run", true)));
    isDataLossAccepted = true;
    scheduler.runFor(3 * Scheduler.SECOND);
    WorldSettings settings = awaitResult(client.fetchConfiguration()).settings();
    assertThat(settings.eventNumberOffset()).isPositive();

    scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(List.of(0, 1)).map(this::getShardSettings).containsOnly(settings);
  }

  private WorldSettings getShardSettings(int shardId) {
    return ((ShardResponse.Status) sendShardRequest(shardId, new ShardRequest.GetStatus()))
        .settings();
  }

  private ShardResponse sendShardRequest(int shardId, ShardRequest request) {
    return awaitResult(
        client.getRouter().sendShardRequest(shardId, request, Duration.ofSeconds(20)));
  }

  @Test
  void skipsEventNumbersAfterAnAcceptedDataLoss() {
    awaitResult(client.applyChange(createAddition("orc", 1)));
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(1)));
    WorldSettings lost =
        awaitResult(client.fetchConfiguration())
            .settings()
            .createNextVersion(1, false, List.of("orc.hit"));
    awaitResult(
        client
            .getRouter()
            .sendShardRequest(0, new ShardRequest.SetSettings(lost), Duration.ofSeconds(20)));
    isDataLossAccepted = true;
    STORES.forEach(this::killProcess);
    STORES.forEach(this::startStore);
    awaitResult(client.applyChange(new ControlChange.SetMethodDisabled("orc.run", true)));

    WorldSettings settings = awaitResult(client.fetchConfiguration()).settings();
    assertThat(settings.eventNumberOffset()).isPositive();
    assertThat(settings.disabledMethods()).containsExactly("orc.hit", "orc.run");
  }

  @Test
  void skipsEventNumbersWhileAShardHasNoLeader() {
    awaitResult(client.applyChange(new ControlChange.SetMethodDisabled("orc.run", true)));
    groups.get(0).restrictLeaders(_ -> false);
    isDataLossAccepted = true;
    STORES.forEach(this::killProcess);
    STORES.forEach(this::startStore);
    scheduler.runFor(5 * Scheduler.SECOND);
    assertThat(awaitResult(client.fetchConfiguration()).settings().eventNumberOffset())
        .isPositive();
  }

  @Test
  void refusesLowerStateVersionEvenAfterTypeWasRemoved() {
    awaitResult(client.applyChange(createAddition("orc", 2)));
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(1)));
    awaitResult(client.applyChange(createAddition("door", 1)));
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(2)));

    assertThatThrownBy(() -> awaitResult(client.applyChange(createAddition("orc", 1))))
        .hasMessageContaining("orc would fall from 2 to 1");
  }

  @Test
  void checksConcurrentDeploymentsAgainAtActivation() {
    for (int stateVersion : List.of(2, 2, 1)) {
      awaitResult(client.applyChange(createAddition("orc", stateVersion)));
    }
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(2)));

    assertThatThrownBy(() -> awaitResult(client.applyChange(new ControlChange.ActivateRelease(1))))
        .hasMessageContaining("release 2 was deployed meanwhile");
    assertThatThrownBy(() -> awaitResult(client.applyChange(new ControlChange.ActivateRelease(3))))
        .hasMessageContaining("would fall");
  }

  @Test
  void readsThroughShardWhenControlLeaderIsUnreachable() {
    awaitResult(client.applyChange(createAddition("orc", 1)));
    String controlLeader = groups.get(Frame.CONTROL_GROUP_ID).findLeaderName();
    SimulatedGroup shard = groups.get(0);
    do {
      shard.deposeLeader(Scheduler.MILLISECOND);
      assertThat(scheduler.runUntil(() -> shard.findLeaderName() != null, 30 * Scheduler.SECOND))
          .isTrue();
    } while (shard.findLeaderName().equals(controlLeader));
    network.block(List.of(new SimulatedNetwork.Direction("worker", controlLeader)));
    ControlClient worker = startWorker("worker");

    awaitResult(client.applyChange(new ControlChange.ActivateRelease(1)));

    assertThat(awaitResult(worker.fetchRelease(1)).sources()).containsKey("scripts/orc.js");
    assertThat(
            scheduler.runUntil(
                () -> worker.getConfiguration().settings().activeRelease() == 1,
                5 * Scheduler.SECOND))
        .isTrue();
  }

  @Test
  void workerReportsWhetherItReachesTheLeader() {
    awaitResult(client.fetchConfiguration());
    ControlClient worker = startWorker("worker");
    scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(worker.reachesLeader()).isTrue();
    String leader = groups.get(Frame.CONTROL_GROUP_ID).findLeaderName();
    var partition = List.of(new SimulatedNetwork.Direction("worker", leader));

    network.block(partition);
    scheduler.runFor(4 * Scheduler.SECOND);
    assertThat(worker.reachesLeader()).isFalse();

    network.unblock(partition);
    assertThat(scheduler.runUntil(worker::reachesLeader, 10 * Scheduler.SECOND)).isTrue();
  }

  @Test
  void lowersStateVersionOnlyWithReversalDerivedFromActiveRelease() {
    for (int number = 1; number <= 2; number++) {
      awaitResult(client.applyChange(createAddition("orc", 2)));
      awaitResult(client.applyChange(new ControlChange.ActivateRelease(number)));
    }
    Release scripts = ((ControlChange.AddRelease) createAddition("orc", 1)).release();
    Release rollback =
        new Release(
            0,
            scripts.sources(),
            scripts.manifest(),
            null,
            Map.of("orc", new Release.Reversal(2, 1)));
    awaitResult(client.applyChange(new ControlChange.AddRelease(rollback, 0, "")));

    assertThatThrownBy(
            () -> awaitResult(client.applyChange(new ControlChange.ActivateRelease(3, 1))))
        .hasMessageContaining("release 2 was deployed meanwhile");
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(3, 2)));
    Release previous = awaitResult(client.fetchRelease(2));
    assertThat(awaitResult(client.fetchRelease(3)))
        .isEqualTo(rollback.withNumber(3).withPredecessor(previous, previous));
  }

  @Test
  void copyOfLostReleaseReversesOnlyObjectsOfSurvivingReleases() {
    awaitResult(client.applyChange(createAddition("orc", 2)));
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(1)));
    Release scripts = ((ControlChange.AddRelease) createAddition("orc", 1)).release();
    var reversals = Map.of("orc", new Release.Reversal(1, 1));
    Release rollback = new Release(0, scripts.sources(), scripts.manifest(), null, reversals);
    awaitResult(client.applyChange(new ControlChange.AddRelease(rollback, 0, "")));
    awaitResult(client.applyChange(new ControlChange.ActivateRelease(2, 1)));
    sendShardRequest(0, new ShardRequest.SetSettings(new WorldSettings(50, 4, false, List.of())));
    groups.get(Frame.CONTROL_GROUP_ID).deposeLeader(100 * Scheduler.MILLISECOND);
    scheduler.runFor(5 * Scheduler.SECOND);

    assertThat(awaitResult(client.fetchRelease(4)).reversals())
        .isEqualTo(Map.of("orc", new Release.Reversal(1, 1, 2)));
    assertThat(awaitResult(client.fetchRelease(4)).copiedRelease()).isEqualTo(2);
  }

  @Test
  void derivesReplacedVersionsThatAnEarlierFormatDidNotStore() {
    List<Integer> stateVersions = List.of(1, 1, 1, 2, 2, 3);
    for (int number = 1; number <= stateVersions.size(); number++) {
      awaitResult(client.applyChange(createAddition("orc", stateVersions.get(number - 1))));
      if (number != 3) {
        awaitResult(client.applyChange(new ControlChange.ActivateRelease(number)));
      }
    }

    for (int number : List.of(5, 4, 6, 5)) {
      Release release = awaitResult(client.fetchRelease(number));
      assertThat(release.number()).isEqualTo(number);
      assertThat(release.findLastRelease("orc", 1)).isEqualTo(2);
      assertThat(release.findLastRelease("orc", 2)).isEqualTo(number == 6 ? 5 : 0);
    }
  }

  @Test
  void keepsLastAdminKey() {
    awaitResult(client.applyChange(new ControlChange.AddTokenKey(TokenKey.generate(Role.PLAYER))));
    String adminKeyId = awaitResult(client.fetchConfiguration()).tokenKeys().getFirst().id();

    assertThatThrownBy(
            () -> awaitResult(client.applyChange(new ControlChange.RemoveTokenKey(adminKeyId))))
        .hasMessageContaining("last one that can sign admin tokens");
  }

  @Test
  void tracksThousandWorkersAndRemembersDeadOneAfterElection() {
    List<ControlClient> workers =
        IntStream.range(0, 1000).mapToObj(index -> startWorker("worker-" + index)).toList();
    scheduler.runFor(2 * Scheduler.SECOND);
    killProcess("worker-7");
    groups.get(Frame.CONTROL_GROUP_ID).deposeLeader(1);
    awaitResult(client.applyChange(new ControlChange.SetTicksPaused(true)));

    var nodes =
        awaitResult(
                client.sendRequest(
                    new ControlRequest.ListNodes(),
                    ControlResponse.Nodes.class,
                    Duration.ofSeconds(5)))
            .nodes();
    assertThat(nodes)
        .hasSize(1000)
        .filteredOn(node -> !node.isUp())
        .extracting(node -> node.node().name())
        .containsExactly("worker-7");
    assertThat(workers)
        .filteredOn(worker -> worker.getConfiguration().settings().ticksPaused())
        .hasSize(999);
  }

  @Test
  void forgetsStoppedStoreNodeOnlyIfItIsNoLongerMember() {
    registerNode("member", NodeRole.STORE, STORES.getFirst());
    registerNode("removed", NodeRole.STORE, "store-4");
    scheduler.runFor(3 * Scheduler.SECOND);
    killProcess("member");
    killProcess("removed");
    scheduler.runFor(5 * Scheduler.SECOND);

    var nodes =
        awaitResult(
                client.sendRequest(
                    new ControlRequest.ListNodes(),
                    ControlResponse.Nodes.class,
                    Duration.ofSeconds(5)))
            .nodes();
    assertThat(nodes).extracting(node -> node.node().name()).containsExactly("member");
  }

  @Test
  void keepsCellsAcrossRestartsAndAssignsNoGateway() {
    IntStream.range(0, 8 * SHARD_COUNT).forEach(index -> startWorker("worker-" + index));
    registerNode("gateway", NodeRole.GATEWAY, null);
    scheduler.runFor(5 * Scheduler.SECOND);
    CellAssignment cells = cellsByProcess.get("worker-0");
    assertThat(cellsByProcess.values()).hasSize(8 * SHARD_COUNT).containsOnly(cells);
    assertThat(cells.members())
        .hasSize(8 * SHARD_COUNT)
        .allMatch(member -> member.shardIds().size() == 1);

    killProcess("worker-1");
    STORES.forEach(this::killProcess);
    STORES.forEach(this::startStore);
    scheduler.runFor(20 * Scheduler.SECOND);
    cellsByProcess.clear();
    startWorker("worker-1");
    scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(cellsByProcess).isEqualTo(Map.of("worker-1", cells));
  }

  @Test
  void laterWorkerTakesNameFromRunningOne() {
    registerNode("first", "worker", NodeRole.WORKER, null);
    scheduler.runFor(3 * Scheduler.SECOND);
    registerNode("second", "worker", NodeRole.WORKER, null);
    scheduler.runFor(5 * Scheduler.SECOND);
    assertThat(processesWithoutName).containsExactly("first");

    groups.get(Frame.CONTROL_GROUP_ID).deposeLeader(1);
    scheduler.runFor(10 * Scheduler.SECOND);
    assertThat(processesWithoutName).containsExactly("first");
  }

  @Test
  void workerKeepsNameIfLaterOneExitsAtOnce() {
    registerNode("first", "worker", NodeRole.WORKER, null);
    scheduler.runFor(3 * Scheduler.SECOND);
    registerNode("second", "worker", NodeRole.WORKER, null);
    scheduler.runFor(Scheduler.SECOND);
    killProcess("second");
    scheduler.runFor(10 * Scheduler.SECOND);
    assertThat(processesWithoutName).isEmpty();
  }

  @Test
  void workerCannotTakeNameOfStoreNode() {
    registerNode("store-agent", "node", NodeRole.STORE, STORES.getFirst());
    scheduler.runFor(3 * Scheduler.SECOND);
    registerNode("worker", "node", NodeRole.WORKER, null);
    scheduler.runFor(5 * Scheduler.SECOND);
    assertThat(processesWithoutName).containsExactly("worker");
  }

  @Test
  void reportsPausedWorkerAsSilent() {
    startWorker("running");
    startWorker("paused");
    scheduler.runFor(2 * Scheduler.SECOND);
    processes.get("paused").pause();

    var answers =
        awaitResult(
            client.sendRequest(
                new ControlRequest.RunOnNodes(null, new NodeCommand.PreloadRelease(1), 500),
                ControlResponse.NodeResults.class,
                Duration.ofSeconds(1)));
    assertThat(answers.results()).containsOnlyKeys("running");
    assertThat(answers.silentNodes()).containsExactly("paused");
  }

  private ControlResponse applyDuringFailure(ControlChange change) {
    CompletableFuture<ControlResponse> result = client.applyChange(change);
    scheduler.runFor(random.nextLong(8 * Scheduler.MILLISECOND));
    if (random.nextBoolean()) {
      List.copyOf(groups.values())
          .get(random.nextInt(groups.size()))
          .deposeLeader(100 * Scheduler.MILLISECOND);
    } else {
      String store = STORES.get(random.nextInt(STORES.size()));
      killProcess(store);
      startStore(store);
    }
    return awaitResult(result);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, 30 * Scheduler.SECOND)).isTrue();
    return future.join();
  }

  private static ControlChange createAddition(String type, int stateVersion) {
    TypeManifest manifest =
        new TypeManifest(type, List.of(), List.of(), stateVersion, 0, true, Map.of(), List.of());
    return new ControlChange.AddRelease(
        new Release(
            0,
            Map.of("scripts/" + type + ".js", "// version " + stateVersion),
            new ReleaseManifest(List.of(manifest))),
        0,
        "");
  }

  private void startStore(String name) {
    SimulatedProcess process = startProcess(name);
    Supplier<ClusterRouter> routers = () -> new ClusterRouter(process, network, STORES);
    StoreServer server =
        new StoreServer(process, "test", ShardMap.createUniform(SHARD_COUNT, false), STORES);
    groups.forEach(
        (groupId, group) -> {
          GroupHost host =
              new GroupHost(
                  groupId,
                  process,
                  view ->
                      groupId == Frame.CONTROL_GROUP_ID
                          ? new ControlStateMachine(
                              ShardMap.createUniform(SHARD_COUNT, false),
                              routers,
                              () -> isDataLossAccepted,
                              view)
                          : new Shard(
                              new ShardContext(
                                  groupId,
                                  ShardMap.createUniform(SHARD_COUNT, false),
                                  process,
                                  process,
                                  routers,
                                  new SimpleMeterRegistry(),
                                  () -> 1L << 31,
                                  () -> false,
                                  () -> Long.MAX_VALUE,
                                  () -> false,
                                  new OutputBudget(1L << 31),
                                  InputBudget.createUnlimited(),
                                  () -> QueueLevel.SHORT),
                              view));
          group.startReplica(name, host);
          server.addGroup(host);
        });
    network.listen(name, process, server::createListener);
  }

  private ControlClient startClient(String name) {
    ControlClient started =
        new ControlClient(new ClusterRouter(startProcess(name), network, STORES));
    started.start();
    return started;
  }

  private ControlClient startWorker(String name) {
    return registerNode(name, NodeRole.WORKER, null);
  }

  private ControlClient registerNode(String name, NodeRole role, String address) {
    return registerNode(name, name, role, address);
  }

  private ControlClient registerNode(
      String processName, String name, NodeRole role, String address) {
    ControlClient node = startClient(processName);
    node.registerNode(
        new NodeAgent() {
          @Override
          public void onNameLost(String message) {
            processesWithoutName.add(processName);
          }

          @Override
          public void onCellsAssigned(CellAssignment cells) {
            cellsByProcess.put(processName, cells);
          }

          @Override
          public NodeInfo getInfo() {
            return new NodeInfo(
                name, role, "", 1, address, null, null, List.of(), FormatVersions.LATEST_VERSION);
          }

          @Override
          public List<Integer> listLoadedReleases() {
            return loadedReleases.getOrDefault(name, List.of());
          }

          @Override
          public NodeStatistics sampleStatistics() {
            return new NodeStatistics(true, false, 0, 0, 0, Map.of(), Map.of());
          }

          @Override
          public CompletableFuture<NodeResult> executeCommand(NodeCommand command) {
            return CompletableFuture.completedFuture(new NodeResult.Done());
          }
        });
    return node;
  }

  private SimulatedProcess startProcess(String name) {
    processes.put(name, new SimulatedProcess(name, scheduler, random.nextLong()));
    return processes.get(name);
  }

  private void killProcess(String name) {
    processes.get(name).kill();
    network.closeConnections(processes.get(name));
  }
}
