package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three shards on store nodes of their own, 24 workers that serve one shard each, and a gateway.
 */
class CellsTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0 }),
        onConnect() {},
        tickIntervalMs: 500,
        tick() {},
        methods: {
          add: (ctx) => ++ctx.state.count,
          relay: (ctx, target) => ctx.call(target, "add"),
          publish: (ctx, topic) => ctx.publish(topic, "x".repeat(270_000)),
        },
      });
      """;
  private static final ShardMap SHARDS = ShardMap.createUniform(3, false);

  private final SimulatedWorld world =
      new SimulatedWorld(
          List.of(
              Map.of(
                  "scripts/box.js",
                  SCRIPT,
                  "leasehold.json",
                  "{\"maxQueueCount\": 1, \"queueRetentionMiB\": 1}")));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          world,
          SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT).withLayout(9, 24, 1, 3));

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @Test
  void workersRegisterWithAndConnectToTheirOwnShardOnly() {
    assertThat(callMethod(findId("box/", 0), "relay", '"' + findId("box/", 2) + '"'))
        .isEqualTo("1");
    cluster.runFor(Duration.ofSeconds(40));

    assertAssignedCells();
    for (int shardId = 0; shardId < 3; shardId++) {
      List<String> replicas = cluster.storeNames.subList(3 * shardId, 3 * shardId + 3);
      assertThat(listCell(shardId)).hasSize(8);
      for (String name : listCell(shardId)) {
        assertThat(listDataPeers(name)).as(name).containsExactlyElementsOf(replicas);
      }
    }
    assertThat(listDataPeers("gateway-0")).containsExactlyElementsOf(cluster.storeNames);
  }

  @Test
  void embeddedGatewayLinksToOtherShardsWhileItHasClients() {
    cluster.runFor(Duration.ofSeconds(40));
    SimulatedWorker worker = cluster.workers.get(listCell(0).getFirst());
    callMethod(findId("box/", 1), "add", "{}");
    for (int round = 0; round < 2; round++) {
      assertThat(
              cluster.waitFor(
                  cluster.submitRequest(
                      worker,
                      findId("box/", 1),
                      GatewayMessage.CallMode.READ,
                      new ObjectRequest.Inspect())))
          .isInstanceOf(ObjectReply.Success.class);
      cluster.runFor(Duration.ofSeconds(70));
      assertThat(listDataPeers(worker.process.name)).hasSize(3);
    }
  }

  @Test
  void embeddedGatewayKeepsTheLinkOfAQuietSubscription() {
    SimulatedWorker worker = cluster.workers.get(listCell(0).getFirst());
    var subscriber = new SimulatedSubscriber(cluster, new ArrayList<>(), findId("box/", 1));
    worker.forwarder.subscribe(
        new Subscription(Role.SERVICE, "service", findId("box/", 1), 0, subscriber));
    cluster.runFor(Duration.ofSeconds(100));

    assertThat(worker.forwarder.getSubscriptionCount()).isOne();
    assertThat(worker.links.isConfirmed(1)).isTrue();
  }

  @Test
  void substitutesReplaceLostCellWithoutControlGroupAndLeaveWhenItReturns() {
    String objectId = findId("box/", 0);
    callMethod(objectId, "add", "{}");
    cluster.cells.isControlGroupDown = true;
    listCell(0).forEach(cluster::killNode);

    assertThat(callMethod(objectId, "add", "{}")).isEqualTo("2");
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(listRegisteredWorkers(0))
        .containsExactlyInAnyOrderElementsOf(
            cluster.cells.getAssignment().listSubstitutes(0).subList(0, 4));

    cluster.cells.isControlGroupDown = false;
    listCell(0).forEach(cluster::startNode);
    for (int count = 3; count < 100; count++) {
      assertThat(callMethod(objectId, "add", "{}")).isEqualTo(String.valueOf(count));
      cluster.runFor(Duration.ofMillis(150));
    }
    assertAssignedCells();
    assertThat(cluster.readWorkerCounter("leasehold.registrations.expired")).isZero();
  }

  @Test
  void lastWorkerServesAnotherShardAlthoughItsOwnIsDown() {
    cluster.cells.isControlGroupDown = true;
    String survivor = cluster.cells.getAssignment().listSubstitutes(0).getLast();
    int ownShardId = cluster.cells.getAssignment().listShardIds(survivor).getFirst();
    cluster.storeNames.subList(3 * ownShardId, 3 * ownShardId + 3).forEach(cluster::killNode);
    cluster.workers.keySet().stream()
        .filter(name -> !name.equals(survivor))
        .forEach(cluster::killNode);

    assertThat(callMethod(findId("box/", 0), "add", "{}")).isEqualTo("1");
  }

  @Test
  void workerWithoutAssignmentJoinsOnlyShardsThatLackWorkers() {
    cluster.cells.isControlGroupDown = true;
    cluster.killNode(listCell(1).getFirst());
    cluster.runFor(Duration.ofSeconds(2));
    cluster.startNode("worker-new");
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.workers.get("worker-new").executor.listShardIds()).containsExactly(1);
  }

  @Test
  void electionOrLossOfAMinorityOfACellInvolvesNoOtherWorker() {
    listCell(0).subList(0, 3).forEach(cluster::killNode);
    for (int count = 0; count < 5; count++) {
      cluster.shards.getFirst().deposeLeader(1);
      for (int step = 0; step < 20; step++) {
        cluster.runFor(Duration.ofMillis(100));
        assertThat(cluster.workers.values())
            .allMatch(worker -> worker.executor.listShardIds().size() == 1);
      }
    }
  }

  @Test
  void changesOfCellsFailNoCallAndExpireNoLease() {
    List<String> objectIds = IntStream.range(0, 60).mapToObj(index -> "box/" + index).toList();
    for (int count = 1; count <= 40; count++) {
      if (count % 5 == 0) {
        cluster.cells.shuffleCells(cluster.random);
      }
      for (String objectId : objectIds) {
        assertThat(callMethod(objectId, "add", "{}")).isEqualTo(String.valueOf(count));
      }
      cluster.runFor(Duration.ofMillis(200));
    }
    cluster.runFor(Duration.ofSeconds(20));

    assertAssignedCells();
    assertThat(cluster.readWorkerCounter("leasehold.registrations.expired")).isZero();
  }

  @Test
  void queueLimitCountsTheFeedsOfOtherShards() {
    String topic = findId("leasehold-feed/topic", 0).substring("leasehold-feed/".length());
    assertThat(callMethod(findId("box/", 0), "publish", '"' + topic + '"')).isEqualTo("null");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callMethod(findId("box/", 1), "publish", "\"second\""))
        .contains("exceeds the limit of 1 topics");

    // A new leader and a new executor must learn of it too.
    cluster.shards.get(2).deposeLeader(1);
    listCell(2).forEach(cluster::killNode);
    listCell(2).forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(callMethod(findId("box/", 2), "publish", "\"third\""))
        .contains("exceeds the limit of 1 topics");
  }

  @Test
  void lowDiskSpaceOfAnotherShardStopsThePublishersOfAFullFeed() {
    String feed = findId("leasehold-feed/topic", 0);
    String topic = '"' + feed.substring("leasehold-feed/".length()) + '"';
    cluster.lowDiskShardIds.add(1);
    int publishedCount = 0;
    do {
      callMethod(feed, "claim", "{\"group\":\"slow\"}");
      cluster.runFor(Duration.ofSeconds(1));
    } while (callMethod(findId("box/", 2), "publish", topic).equals("null")
        && ++publishedCount < 20);

    assertThat(publishedCount).isBetween(6, 12);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void outageOfAnyShardDelaysTheSessionsOfOthersByUnderFiveSeconds(int failedShardId) {
    SimulatedApiNode gateway = cluster.gateways.get("gateway-0");
    var sessions =
        new SessionRegistry(
            gateway.process,
            gateway.process::getTimeMillis,
            gateway.forwarder,
            new SplittableRandom(1));
    String subject = findId("box/", (failedShardId + 1) % 3);
    callMethod(subject, "add", "{}");
    SessionRegistry.Attachment earlier = sessions.attachConnection(subject, "earlier", _ -> {});
    cluster.runUntil("the session is open", earlier::admitRequest);

    cluster.storeNames.subList(3 * failedShardId, 3 * failedShardId + 3).forEach(cluster::killNode);
    SessionRegistry.Attachment later = sessions.attachConnection(subject, "later", _ -> {});
    cluster.runFor(Duration.ofSeconds(5));
    for (int second = 0; second < 30; second++) {
      assertThat(List.of(earlier.admitRequest(), later.admitRequest()))
          .as("after %d s", second + 5)
          .containsOnly(true);
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void findsReplicasThatNoConnectedStoreNodeHasAnnounced() {
    for (String name : cluster.storeNames.subList(0, 3)) {
      cluster
          .stores
          .get(name)
          .server
          .setReplicaLocations(new LinkMessage.ReplicaLocations(List.of(0), Map.of()));
    }
    cluster.runFor(Duration.ofSeconds(40));
    SimulatedWorker worker = cluster.workers.get(listCell(0).getFirst());
    assertThat(listDataPeers(worker.process.name)).hasSize(3);

    worker.links.recordUse();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(worker.forwarder.reachesEveryShard()).isTrue();
    assertThat(listDataPeers(worker.process.name)).hasSize(9);
  }

  @Test
  void newOwnerAsksOnlyReplicasForLogs() {
    String objectId = findId("box/", 0);
    callMethod(objectId, "add", "{}");
    // The workers are still connected to all seeds. A request to one of these would time out.
    List<String> others = cluster.storeNames.subList(3, 9);
    cluster.network.block(
        others.stream()
            .flatMap(
                store ->
                    listCell(0).stream().map(name -> new SimulatedNetwork.Direction(store, name)))
            .toList());
    for (String name : listCell(0)) {
      long startNanos = cluster.scheduler.getNanoTime();
      cluster.sendRequest(0, new ShardRequest.MoveObject(objectId, name));
      callMethod(objectId, "add", "{}");
      assertThat(cluster.scheduler.getNanoTime() - startNanos)
          .isLessThan(150 * Scheduler.MILLISECOND);
    }
  }

  private void assertAssignedCells() {
    for (int shardId = 0; shardId < 3; shardId++) {
      assertThat(listRegisteredWorkers(shardId))
          .containsExactlyInAnyOrderElementsOf(listCell(shardId));
    }
  }

  private List<String> listCell(int shardId) {
    return cluster.cells.getAssignment().listCell(shardId);
  }

  private List<String> listRegisteredWorkers(int shardId) {
    return ((ShardResponse.Status) cluster.sendRequest(shardId, new ShardRequest.GetStatus()))
        .registrations().stream().map(ShardResponse.RegistrationStatus::workerName).toList();
  }

  private Set<String> listDataPeers(String nodeName) {
    return cluster.network.listPeerNames(nodeName, SimulatedCluster.CLOCKED_SUFFIX);
  }

  private static String findId(String prefix, int shardId) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(id -> SHARDS.getShardId(id) == shardId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the result, or the message of a failure. */
  private String callMethod(String objectId, String method, String arguments) {
    return switch (cluster.waitFor(cluster.submitCall(objectId, method, arguments))) {
      case ObjectReply.Success success -> new String(success.result(), UTF_8);
      case ObjectReply.Failure failure -> failure.message();
    };
  }
}
