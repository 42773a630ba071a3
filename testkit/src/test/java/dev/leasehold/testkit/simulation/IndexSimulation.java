package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One seeded run of changes, finds and bulk sends, under the simulator's faults, deployments and
 * range moves. It checks each page against what clients were told, and at the end that the index
 * equals the states and that each bulk send has reached each earlier object exactly once.
 *
 * <p>A box's key follows from its revision and the release, and ends with that revision.
 */
final class IndexSimulation {
  /**
   * By release, the factor in the index. The third release removes it, and the last one migrates.
   */
  private static final List<Integer> FACTORS = List.of(7, 11, 0, 11, 11);

  private static final int MODULUS = 101;
  private static final int INITIAL_BOX_COUNT = 40;
  private static final int MAX_OPEN_COUNT = 60;

  private static final Set<ErrorCode> RETRIED_CODES =
      EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN);

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final FaultInjector faults;
  private final SimulatedMoves moves;
  private final Map<String, Long> acknowledgedRevisions = new TreeMap<>();
  private final Set<String> doomedIds = new HashSet<>();
  private final List<Set<String>> receiversBySend = new ArrayList<>();
  private final List<String> jobIds = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private int boxCount;
  private int openCount;
  private int callCount;
  private int checkedPageCount;

  private IndexSimulation(long seed, SimulatedWorld world) {
    random = new SplittableRandom(seed);
    var options =
        new SimulatedCluster.Options(
            3,
            random.nextInt(1, 4),
            random.nextInt(2, 4),
            200_000L << random.nextInt(5),
            ExecutorLimits.DEFAULT.withIdleTimeout(50L << random.nextInt(7)),
            _ -> SimulatedCluster.LARGE_HEAP_BYTES,
            true);
    cluster = new SimulatedCluster(random.nextLong(), world, options);
    long commitDelayNanos = Scheduler.MILLISECOND << random.nextInt(4);
    cluster.shards.forEach(shard -> shard.addCommitDelay(commitDelayNanos));
    faults = new FaultInjector(cluster, new ArrayList<>(), this::changeBox);
    moves = new SimulatedMoves(cluster, random.nextLong());
  }

  private static SimulatedWorld createWorld() {
    return new SimulatedWorld(
        IntStream.range(0, FACTORS.size()).mapToObj(IndexSimulation::createSources).toList());
  }

  private static Map<String, String> createSources(int releaseIndex) {
    boolean isLast = releaseIndex == FACTORS.size() - 1;
    return Map.of(
        "scripts/box.js",
        """
        import { defineObject } from "leasehold";
        const FACTOR = %d;
        export default defineObject({
          %s
          init: () => ({ revision: 0, mail: [] }),
          indexes: FACTOR ? { byValue: (state) => [(state.revision * FACTOR) %% %d, state.revision] } : {},
          methods: {
            change: (ctx) => ++ctx.state.revision,
            destroy: (ctx) => ctx.destroy({ whenIdle: true }),
            receive(ctx, number) {
              ctx.state.mail.push(number);
            },
          },
          queries: { read: (ctx) => ctx.state },
        });
        """
            .formatted(
                FACTORS.get(releaseIndex),
                isLast
                    ? "stateVersion: 2, migrations: { 2(state) { state.revision += 1000; } },"
                    : "",
                MODULUS),
        "scripts/clerk.js",
        """
        import { defineObject } from "leasehold";
        const FACTOR = %d;
        const find = async (ctx, reverse) =>
          FACTOR ? ctx.find("box", "byValue", { limit: 1000, reverse }).then((page) => ({ ...page, factor: FACTOR }), () => null) : null;
        export default defineObject({
          methods: {
            findLogged: find,
            sendMail: (ctx, [number, ratePerSecond]) => ctx.sendToType("box", "receive", number, { ratePerSecond }),
          },
          queries: { find },
        });
        """
            .formatted(FACTORS.get(releaseIndex)));
  }

  /** Runs the seeds from 1 on, and returns the number of pages that were checked during faults. */
  static int runSeeds(int seedCount) {
    try (SimulatedWorld world = createWorld()) {
      List<IllegalStateException> cleanupFailures = new ArrayList<>();
      int pageCount =
          IntStream.rangeClosed(1, seedCount)
              .map(seed -> runSeed(seed, world, cleanupFailures))
              .sum();
      // Reported last, so that they hide no seed from the checks of the indexes.
      if (!cleanupFailures.isEmpty()) {
        throw cleanupFailures.getFirst();
      }
      return pageCount;
    }
  }

  private static int runSeed(
      long seed, SimulatedWorld world, List<IllegalStateException> cleanupFailures) {
    IndexSimulation simulation = new IndexSimulation(seed, world);
    simulation.runWithFaults();
    int pageCount = simulation.checkedPageCount;
    simulation.checkFinalState();
    if (!simulation.violations.isEmpty()) {
      throw new IllegalStateException("Seed " + seed + ": " + simulation.violations.getFirst());
    }
    try {
      simulation.moves.checkCleanup();
    } catch (IllegalStateException failure) {
      cleanupFailures.add(failure);
    }
    return pageCount;
  }

  private void runWithFaults() {
    IntStream.range(0, INITIAL_BOX_COUNT).forEach(_ -> changeBox("box/" + boxCount++));
    startCall("clerk/0", "findLogged", "false", _ -> {});
    cluster.runUntil("the boxes exist", () -> openCount == 0);
    faults.start();
    moves.startRandomChanges();
    long endNanos = cluster.scheduler.getNanoTime() + random.nextInt(6, 12) * Scheduler.SECOND;
    while (cluster.scheduler.getNanoTime() < endNanos) {
      if (openCount < MAX_OPEN_COUNT) {
        startOperation();
      }
      cluster.scheduler.runFor(random.nextLong(30 * Scheduler.MILLISECOND));
    }
    faults.stop();
    moves.stopChanges();
  }

  private void startOperation() {
    int choice = random.nextInt(200);
    if (choice < 110) {
      changeBox();
    } else if (choice < 120) {
      changeBox("box/" + boxCount++);
    } else if (choice < 123) {
      String id = "box/" + random.nextInt(boxCount);
      doomedIds.add(id);
      startCall(id, "destroy", "null", _ -> {});
    } else if (choice < 126) {
      startBulkSend();
    } else if (choice < 128 && cluster.hasNextRelease()) {
      var _ = cluster.deployNextRelease();
    } else {
      startFind();
    }
  }

  private void changeBox() {
    changeBox("box/" + random.nextInt(boxCount));
  }

  private void changeBox(String id) {
    startCall(
        id,
        "change",
        "null",
        revision -> acknowledgedRevisions.merge(id, revision.asLong(), Math::max));
  }

  private void startBulkSend() {
    receiversBySend.add(Set.copyOf(acknowledgedRevisions.keySet()));
    // A low rate gives small pages, between which ranges move.
    String arguments = "[%d,%d]".formatted(receiversBySend.size() - 1, 20 << random.nextInt(6));
    startCall("clerk/0", "sendMail", arguments, jobId -> jobIds.add(jobId.asText()));
  }

  private void startFind() {
    Map<String, Long> minRevisions = Map.copyOf(acknowledgedRevisions);
    boolean isReverse = random.nextBoolean();
    startCall(
        "clerk/0",
        random.nextBoolean() ? "find" : "findLogged",
        String.valueOf(isReverse),
        page -> {
          if (!page.isNull()) {
            checkPage(page, isReverse, minRevisions);
          }
        });
  }

  /** Returns the revisions on the page. */
  private Map<String, Long> checkPage(
      JsonNode page, boolean isReverse, Map<String, Long> minRevisions) {
    checkedPageCount++;
    Map<String, Long> revisions = new TreeMap<>();
    List<Long> values = new ArrayList<>();
    for (JsonNode found : page.path("objects")) {
      String id = found.path("id").asText();
      long revision = found.at("/key/1").asLong();
      values.add(found.at("/key/0").asLong());
      require(revisions.put(id, revision) == null, "a page has " + id + " twice");
      require(
          values.getLast() == revision * page.path("factor").asLong() % MODULUS,
          "a page has another release's key " + found);
    }
    require(
        values.stream().sorted().toList().equals(isReverse ? values.reversed() : values),
        "a page is out of order");
    minRevisions.forEach(
        (id, minRevision) ->
            require(
                revisions.getOrDefault(id, doomedIds.contains(id) ? minRevision : -1)
                    >= minRevision,
                "a page lacks revision %d of %s, and has %s"
                    .formatted(minRevision, id, revisions.get(id))));
    return revisions;
  }

  private void checkFinalState() {
    moves.finishChanges();
    while (cluster.hasNextRelease()) {
      cluster.waitFor(cluster.deployNextRelease());
    }
    cluster.runUntil("all calls are answered", () -> openCount == 0);
    for (String jobId : jobIds) {
      boolean isDone =
          cluster.scheduler.runUntil(
              () -> readResult(jobId, "getProgress", "null").path("status").asText().equals("done"),
              60 * Scheduler.SECOND);
      require(isDone, "a bulk send does not end: " + readResult(jobId, "getProgress", "null"));
    }
    cluster.waitUntilIdle();
    // The find comes first, because reading a box would correct its key.
    JsonNode page = readResult("clerk/0", "find", "false");
    require(!page.isNull(), "the index is not built");
    Map<String, Long> indexed = checkPage(page, false, acknowledgedRevisions);
    Map<String, Long> stored = new TreeMap<>();
    for (int number = 0; number < boxCount; number++) {
      String id = "box/" + number;
      JsonNode state = readResult(id, "read", "null");
      if (state.isMissingNode()) {
        require(doomedIds.contains(id), id + " is lost");
      } else {
        stored.put(id, state.path("revision").asLong());
        checkMail(id, state.path("mail"));
      }
    }
    require(
        indexed.equals(stored),
        "the index differs from the states: %s and %s".formatted(indexed, stored));
    require(
        cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED).isEmpty(),
        "an object is quarantined");
  }

  private void checkMail(String id, JsonNode mail) {
    for (int number = 0; number < receiversBySend.size(); number++) {
      int sendNumber = number;
      long count = mail.valueStream().filter(element -> element.asInt() == sendNumber).count();
      require(
          count == 1 || (count == 0 && !receiversBySend.get(number).contains(id)),
          "bulk send %d has reached %s %d times".formatted(number, id, count));
    }
  }

  private JsonNode readResult(String objectId, String query, String arguments) {
    return cluster.waitFor(cluster.submitCall(objectId, query, arguments))
            instanceof ObjectReply.Success success
        ? SimulatedClient.parseJson(success.result())
        : MissingNode.getInstance();
  }

  /** Repeats the call under one ID until it has an outcome, and passes on a result. */
  private void startCall(
      String objectId, String method, String arguments, Consumer<JsonNode> callback) {
    openCount++;
    Call call =
        Call.createInvocation(
            Role.SERVICE,
            objectId,
            method,
            Arguments.parse(arguments.getBytes(UTF_8)),
            new CallKey("index", "call-" + ++callCount),
            Call.DEFAULT_TIMEOUT_MILLIS);
    boolean[] isAnswered = {false};
    Runnable attempt =
        () -> {
          SimulatedApiNode node = cluster.pickApiNode();
          node.process.execute(
              () ->
                  node.forwarder.submitCall(
                      call,
                      reply -> {
                        boolean isFinal =
                            !(reply instanceof ObjectReply.Failure failure)
                                || !RETRIED_CODES.contains(failure.code());
                        if (isFinal && !isAnswered[0]) {
                          isAnswered[0] = true;
                          openCount--;
                          acceptReply(objectId, reply, callback);
                        }
                      }));
        };
    attempt.run();
    cluster.scheduler.scheduleWhile(
        Scheduler.SECOND,
        () -> {
          if (!isAnswered[0]) {
            attempt.run();
          }
          return !isAnswered[0];
        });
  }

  private void acceptReply(String objectId, ObjectReply reply, Consumer<JsonNode> callback) {
    if (reply instanceof ObjectReply.Success success) {
      callback.accept(SimulatedClient.parseJson(success.result()));
    } else {
      require(doomedIds.contains(objectId), objectId + " has answered " + reply);
    }
  }

  private void require(boolean condition, String violation) {
    if (!condition) {
      violations.add(violation);
    }
  }
}
