package dev.leasehold.testkit.chaos;

import static dev.leasehold.testkit.chaos.ScenarioRun.require;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.RetryPolicy;
import dev.leasehold.admin.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Scenarios that add two shards under load, and remove two, repeatedly. */
final class ResizeScenarios {
  private static final int CHANGED_SHARD_COUNT = 2;

  /** The second addition reuses the IDs of the first. */
  private static final List<Change> CHANGES =
      List.of(Change.ADD, Change.REMOVE_NEWEST, Change.ADD, Change.REMOVE_OLDEST);

  /** A move of these few objects can end between two polls. */
  private static final int MAX_MISSED_MOVE_COUNT = 2;

  private static final Pattern MOVE = Pattern.compile("from shard (\\d+) to shard (\\d+)");

  private enum Change {
    ADD,
    REMOVE_NEWEST,
    REMOVE_OLDEST
  }

  private enum Kind {
    KILL_SOURCE_LEADER,
    KILL_DESTINATION_LEADER,
    KILL_CONTROL_LEADER,
    KILL_WORKER,
    KILL_ALL,
    WIPE_DESTINATION_LEADER,
    PAUSE_SOURCE_LEADER,
    ISOLATE_DESTINATION_LEADER
  }

  private final ScenarioRun run;
  private final AdminClient admin;
  private final SplittableRandom random;
  private int faultCountDuringMoves;

  ResizeScenarios(ScenarioRun run) throws IOException {
    this.run = run;
    admin = run.nodes.createAdminClient();
    random = new SplittableRandom(run.seed);
  }

  /** No call may fail. Listings and deployments run meanwhile, and must see every object once. */
  void resizeCluster() throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ false)).startChains(2, 8);
    run.writeAllCounters();
    for (Change change : CHANGES) {
      run.runFault(
          change == Change.ADD ? "add-shards" : "remove-shards",
          "all",
          () -> {
            startChange(change);
            run.deployNextRevision();
            Liveness.waitUntil(
                "the change of shards has ended",
                () -> {
                  requireCompleteListing();
                  return !isResizing(fetchChange());
                });
          });
      run.printLine("longest pause " + fetchChange().path("maxPauseMillis") + " ms");
    }
    requireOnlyCurrentReplicas();
    MaintenanceScenarios.requireNoFailedAttempt(run.finishAndCheck());
  }

  /** Each change meets another kind of fault, and must end without a further request. */
  void resizeUnderFaults() throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ true)).startChains(2, 8);
    run.writeAllCounters();
    List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
    Collections.shuffle(kinds, random);
    for (int index = 0; index < kinds.size(); index++) {
      JsonNode status = run.cluster.fetchCompleteStatus();
      startChange(CHANGES.get(index % CHANGES.size()));
      injectFault(kinds.get(index), status);
      run.restoreAllNodes();
      Liveness.waitUntil("the change of shards has ended", () -> !isResizing(fetchChange()));
      requireCompleteListing();
      run.writeAllCounters();
    }
    run.printLine(faultCountDuringMoves + " faults followed the start of a move");
    require(
        faultCountDuringMoves >= kinds.size() - MAX_MISSED_MOVE_COUNT, "too few faults met a move");
    requireOnlyCurrentReplicas();
    run.finishAndCheck();
  }

  private void startChange(Change kind) throws Exception {
    run.cluster.fetchCompleteStatus();
    List<Integer> shardIds = listShardIds();
    JsonNode change =
        kind == Change.ADD
            ? admin.post(
                "/v1/admin/shards/add", Map.of("shardCount", shardIds.size() + CHANGED_SHARD_COUNT))
            : admin.post(
                "/v1/admin/shards/remove",
                Map.of(
                    "ids",
                    (kind == Change.REMOVE_OLDEST ? shardIds : shardIds.reversed())
                        .subList(0, CHANGED_SHARD_COUNT)));
    run.printLine("changing the shards from " + shardIds + " to " + change.path("finalShards"));
  }

  private void injectFault(Kind kind, JsonNode status) throws Exception {
    List<String> moveShardIds = waitForMove();
    Thread.sleep(random.nextInt(400));
    String source = findLeader(status, moveShardIds.getFirst());
    String destination = findLeader(status, moveShardIds.getLast());
    run.printLine("next: " + kind);
    switch (kind) {
      case KILL_SOURCE_LEADER -> run.killNode(source);
      case KILL_DESTINATION_LEADER -> run.killNode(destination);
      case KILL_CONTROL_LEADER -> run.killNode(status.at("/controlGroup/leader").asText(source));
      case KILL_WORKER ->
          run.killNode(
              run.nodes.getWorkers().get(random.nextInt(run.nodes.getWorkers().size())).name());
      case KILL_ALL -> run.killAllNodes();
      case WIPE_DESTINATION_LEADER -> {
        run.killNode(destination);
        run.runFault(
            "wipe-disk",
            destination,
            () -> DiskFaults.deleteDirectory(run.nodes.getDataDirectory(destination)));
      }
      case PAUSE_SOURCE_LEADER ->
          run.pauseNode(source, () -> Thread.sleep(random.nextInt(300, 2500)));
      case ISOLATE_DESTINATION_LEADER -> run.isolateNode(destination, run::writeAllCounters);
    }
  }

  /** Returns the source and destination of the open move, or any shard if the change has ended. */
  private List<String> waitForMove() throws Exception {
    long deadlineNanos = System.nanoTime() + Liveness.TIMEOUT.toNanos();
    for (JsonNode change = fetchChange(); isResizing(change); change = fetchChange()) {
      Matcher move = MOVE.matcher(change.path("activity").asText());
      if (move.find()) {
        faultCountDuringMoves++;
        return List.of(move.group(1), move.group(2));
      }
      require(System.nanoTime() - deadlineNanos < 0, "no range moves: " + change);
      Thread.sleep(20);
    }
    return List.of(listShardIds().getFirst().toString());
  }

  /** A shard that {@code earlierStatus} lacks has been added since. */
  private String findLeader(JsonNode earlierStatus, String shardId) throws Exception {
    Function<JsonNode, Optional<String>> find =
        status ->
            status
                .path("shards")
                .valueStream()
                .filter(shard -> shard.path("id").asText().equals(shardId))
                .map(shard -> shard.path("leader").asText())
                .findFirst();
    Optional<String> leader = find.apply(earlierStatus);
    return leader.isPresent()
        ? leader.orElseThrow()
        : find.apply(run.cluster.fetchCompleteStatus()).orElse(run.cluster.findStoreLeader());
  }

  private void requireCompleteListing() throws IOException, InterruptedException {
    List<String> counterIds = run.listCounterIds();
    List<String> listedIds = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page =
          admin.get("/v1/admin/objects?limit=10000&after=" + AdminClient.encode(cursor));
      page.required("objects").forEach(row -> listedIds.add(row.path("id").asText()));
      cursor = page.path("next").asText("");
    } while (!cursor.isEmpty());
    Set<String> distinctIds = new HashSet<>(listedIds);
    require(distinctIds.size() == listedIds.size(), "a listing has an object twice");
    require(distinctIds.containsAll(counterIds), "a listing lacks some of " + counterIds);
  }

  private void requireOnlyCurrentReplicas() throws Exception {
    List<Integer> shardIds = listShardIds();
    Liveness.waitUntil(
        "the replicas of removed shards are deleted",
        () -> {
          for (LocalNode store : run.nodes.getStores()) {
            try (var entries =
                Files.newDirectoryStream(
                    run.nodes.getDataDirectory(store.name()).resolve("groups"), "shard-[0-9]*")) {
              for (Path replica : entries) {
                if (!shardIds.contains(
                    Integer.valueOf(
                        replica.getFileName().toString().replaceAll("shard-|\\..*", "")))) {
                  return false;
                }
              }
            }
          }
          return true;
        });
  }

  private List<Integer> listShardIds() throws Exception {
    return fetchChange().required("finalShards").valueStream().map(JsonNode::intValue).toList();
  }

  /** Waits through an outage of the control group. */
  private JsonNode fetchChange() throws Exception {
    return new RetryPolicy(20, Duration.ofMillis(250))
        .sendWithRetries(() -> admin.get("/v1/admin/shards/change"));
  }

  private static boolean isResizing(JsonNode change) {
    return change.required("resizing").booleanValue();
  }
}
