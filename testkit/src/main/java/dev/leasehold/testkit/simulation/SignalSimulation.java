package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of signals and of views of the volatile state, under the faults of {@link
 * Simulation}. Signals run at most once and in order, nothing reveals a write that was lost, no
 * client returns to an earlier volatile state, and each view ends with the true value.
 */
public final class SignalSimulation {
  private static final int OBJECT_COUNT = 4;
  private static final int RELEASE_COUNT = 4;
  private static final int MIN_TOKEN_COUNT = 101;
  private static final int MAX_REPORTED_COUNT = 10;

  private final Set<String> revealedTokens = new TreeSet<>();
  private final Map<String, Integer> confirmedCounts = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private final List<HistoryEvent> faultHistory = new ArrayList<>();
  private final SimulatedCluster cluster;
  private boolean isStopped;
  private int signalCount;

  private SignalSimulation(long seed, SimulatedWorld world) {
    cluster =
        new SimulatedCluster(
            seed,
            world,
            new SimulatedCluster.Options(3, 2, 3, 2_000_000, ExecutorLimits.DEFAULT)
                .withLayout(3, 3, 2, 3));
  }

  /** Compiles the scripts for {@link #runSeed}. */
  public static SimulatedWorld createWorld() {
    Map<String, String> sources =
        TestWorld.readSources(
            SignalSimulation.class, "", List.of("scripts/area.js", "scripts/box.js"));
    return new SimulatedWorld(Collections.nCopies(RELEASE_COUNT, sources));
  }

  /** The result's history has only the faults. {@code hasWalkers} adds {@link SimulatedWalkers}. */
  public static Simulation.Result runSeed(
      long seed, SimulatedWorld world, boolean movesRanges, boolean hasWalkers) {
    try {
      SignalSimulation simulation = new SignalSimulation(seed, world);
      simulation.runWorkload(seed, movesRanges, hasWalkers);
      List<String> violations = simulation.violations;
      return new Simulation.Result(
          seed,
          simulation.cluster.network.getTraceHash(),
          simulation.cluster.getLocalMessageCount(),
          simulation.faultHistory,
          null,
          violations.isEmpty()
              ? null
              : String.join(
                  "\n", violations.subList(0, Math.min(violations.size(), MAX_REPORTED_COUNT))));
    } catch (RuntimeException error) {
      return Simulation.Result.ofError(seed, List.of(), error);
    }
  }

  private void requireThat(boolean condition, Supplier<String> violation) {
    if (!condition) {
      violations.add(violation.get());
    }
  }

  private void runWorkload(long seed, boolean movesRanges, boolean hasWalkers) {
    List<String> objectIds =
        IntStream.range(0, OBJECT_COUNT).mapToObj(index -> "box/" + index).toList();
    objectIds.forEach(objectId -> cluster.waitFor(cluster.submitCall(objectId, "append", "null")));
    List<Client> clients =
        IntStream.range(0, 2 * OBJECT_COUNT)
            .mapToObj(
                index ->
                    new Client(
                        objectIds.get(index / 2), objectIds.get((index / 2 + 1) % OBJECT_COUNT)))
            .toList();
    SimulatedWalkers walkers =
        hasWalkers ? new SimulatedWalkers(cluster, seed, violations::add) : null;
    FaultInjector faults = new FaultInjector(cluster, faultHistory, () -> {});
    clients.forEach(
        client -> cluster.scheduler.scheduleWhile(40 * Scheduler.MILLISECOND, client::runStep));

    SimulatedMoves moves = movesRanges ? new SimulatedMoves(cluster, seed) : null;
    if (moves != null) {
      moves.startRandomChanges();
    }
    faults.start();
    cluster.runFor(Duration.ofSeconds(15));
    faults.stop();
    if (moves != null) {
      moves.stopChanges();
      moves.finishChanges();
    }
    cluster.runFor(Duration.ofSeconds(12));
    isStopped = true;
    if (walkers != null) {
      walkers.stopWalking();
    }
    cluster.runFor(Duration.ofSeconds(3));
    if (walkers != null) {
      walkers.checkFinalViews();
    }

    Set<String> savedTokens = new HashSet<>();
    objectIds.forEach(
        objectId ->
            queryObject(objectId, "listTokens").forEach(token -> savedTokens.add(token.asText())));
    checkSignalLog();
    requireThat(
        revealedTokens.size() >= MIN_TOKEN_COUNT,
        () -> "only " + revealedTokens.size() + " tokens were revealed");
    for (String token : revealedTokens) {
      requireThat(savedTokens.contains(token), () -> "the lost token " + token + " was revealed");
    }
    for (Client client : clients) {
      JsonNode expected = queryObject(client.objectId, "all");
      requireThat(
          client.value.equals(expected),
          () -> "a view ended with " + client.value + ", expected " + expected);
      requireThat(
          client.value.path("numbers").path(client.subject).asInt() == client.lastNumber,
          () -> "the last signal of " + client.subject + " did not run");
    }
  }

  /**
   * Each signal has run at most once on each object, those of one object in order, and no two
   * incarnations have overlapped.
   */
  private void checkSignalLog() {
    Set<String> runs = new HashSet<>();
    Map<String, Incarnations> incarnations = new HashMap<>();
    Map<String, Integer> heardIndexes = new HashMap<>();
    for (ScriptLogEntry entry : cluster.getScriptLog()) {
      if (!entry.level().equals("info")) {
        violations.add("a script failed: " + entry);
        continue;
      }
      String[] parts = entry.message().split(" ", 2);
      requireThat(
          runs.add(entry.objectId() + " " + parts[1]), () -> "a signal ran twice: " + entry);
      incarnations.computeIfAbsent(entry.objectId(), _ -> new Incarnations()).observe(parts[0]);
      if (entry.method().equals("hear")) {
        revealedTokens.add(parts[1]);
        String[] token = parts[1].split(" ", -1);
        int index = Integer.parseInt(token[1]);
        Integer previous =
            heardIndexes.put(entry.objectId() + " " + parts[0] + " " + token[0], index);
        requireThat(
            previous == null || previous < index,
            () -> "a signal ran after that of token " + previous + ": " + entry);
      }
    }
  }

  private JsonNode queryObject(String objectId, String query) {
    return SimulatedClient.parseJson(
        ((ObjectReply.Success) cluster.waitFor(cluster.submitCall(objectId, query, "{}")))
            .result());
  }

  /** Reports an incarnation that returns after a later one. */
  private final class Incarnations {
    private final SequencedSet<String> seen = new LinkedHashSet<>();

    void observe(String incarnation) {
      seen.add(incarnation);
      requireThat(
          incarnation.equals(seen.getLast()),
          () -> "the incarnation " + incarnation + " returned after " + seen.getLast());
    }
  }

  /** Watches, signals and calls one object through one gateway at a time. */
  private final class Client {
    final String objectId;
    final String peerId;
    JsonNode value = NullNode.instance;
    String subject = "";
    int lastNumber;
    private Incarnations incarnations = new Incarnations();
    private @Nullable SimulatedApiNode gateway;
    private long version;

    Client(String objectId, String peerId) {
      this.objectId = objectId;
      this.peerId = peerId;
    }

    boolean runStep() {
      if (isStopped) {
        return false;
      } else if (gateway == null || gateway.process.isKilled()) {
        connect(cluster.pickApiNode());
      } else if (gateway.process.isRunning()) {
        lastNumber = ++signalCount;
        gateway
            .forwarder
            .getRoutes()
            .sendSignal(
                objectId,
                new Signal("count", String.valueOf(lastNumber).getBytes(UTF_8), subject, false),
                _ -> {});
        if (cluster.random.nextInt(4) == 0) {
          appendToken(gateway);
        }
      }
      return true;
    }

    private void appendToken(SimulatedApiNode node) {
      node.forwarder.submitCall(
          Call.createInvocation(
              Role.SERVICE,
              objectId,
              "append",
              Arguments.parse(("\"" + peerId + "\"").getBytes(UTF_8)),
              new CallKey(subject, "call-" + lastNumber),
              Call.DEFAULT_TIMEOUT_MILLIS),
          reply ->
              confirmedCounts.merge(
                  objectId, reply instanceof ObjectReply.Success ? 1 : 0, Integer::sum));
    }

    /** The order of signals holds only within one connection, so each has its own subject. */
    private void connect(SimulatedApiNode node) {
      if (!node.process.isRunning()) {
        return;
      }
      gateway = node;
      subject = "client" + ++signalCount;
      incarnations = new Incarnations();
      int minCount = confirmedCounts.getOrDefault(objectId, 0);
      node.forwarder.startWatch(
          new SimulatedWatch(
                  objectId,
                  new WatchRequest("all", new byte[0], subject, false),
                  update -> acceptUpdate(update, minCount),
                  _ -> gateway = null)
              .watch);
    }

    private void acceptUpdate(SimulatedWatch.Update update, int minCount) {
      requireThat(
          update.version() >= version,
          () -> subject + " got " + update + " after version " + version);
      requireThat(
          update.value().path("count").asInt() > minCount,
          () -> subject + " got " + update + " after " + minCount + " confirmed calls");
      version = update.version();
      value = update.value();
      incarnations.observe(value.path("incarnation").asText());
      Stream.of("copied", "heard", "last")
          .map(value::path)
          .filter(JsonNode::isTextual)
          .forEach(token -> revealedTokens.add(token.asText()));
    }
  }
}
