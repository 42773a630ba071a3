package dev.leasehold.testkit.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.admin.concurrent.Task;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.Outcome;
import dev.leasehold.testkit.history.Workload;
import dev.leasehold.testkit.history.WorkloadOptions;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cluster, load and output of one run of a {@link Scenario}. */
final class ScenarioRun implements AutoCloseable {
  /** The objects that one worker owned at some time, with their epochs. */
  record Ownership(String worker, Map<String, Long> epochs) {}

  final ProxiedCluster cluster;
  final LocalCluster nodes;
  final PartitionProxy proxy;
  final long seed;
  final boolean fullSize;

  private final String keyPrefix;
  private final Consumer<String> output;
  private final Set<String> killedNodes = new HashSet<>();
  private @Nullable CheckedLoad load;

  ScenarioRun(
      ProxiedCluster cluster,
      String keyPrefix,
      long seed,
      boolean fullSize,
      Consumer<String> output) {
    this.cluster = cluster;
    this.nodes = cluster.getNodes();
    this.proxy = cluster.getProxy();
    this.keyPrefix = keyPrefix;
    this.seed = seed;
    this.fullSize = fullSize;
    this.output = output;
  }

  /** Fails the run with {@code failureMessage} unless {@code condition} holds. */
  static void require(boolean condition, String failureMessage) {
    if (!condition) {
      throw new AssertionError(failureMessage);
    }
  }

  /** Returns a load with every kind of operation on few objects. */
  LoadOptions createMixedOptions(boolean usesShortTimeouts) {
    WorkloadOptions workload =
        fullSize
            ? new WorkloadOptions(keyPrefix, WorkloadOptions.Mix.ALL, 200, 20, 2)
            : WorkloadOptions.createSmall(keyPrefix);
    return new LoadOptions(seed, workload, fullSize ? 1000 : 80, usesShortTimeouts, true);
  }

  /** Returns a load on {@code creatureCount} objects that tick every 2 s. */
  LoadOptions createCreatureOptions(int creatureCount) {
    return new LoadOptions(
        seed,
        new WorkloadOptions(keyPrefix, WorkloadOptions.Mix.CREATURES, creatureCount, 2, 1),
        fullSize ? 3000 : 80,
        true,
        true);
  }

  LoadOptions createAuctionOptions() {
    return new LoadOptions(
        seed,
        new WorkloadOptions(keyPrefix, WorkloadOptions.Mix.AUCTION, 2, fullSize ? 2000 : 20, 5),
        fullSize ? 1000 : 50,
        true,
        true);
  }

  CheckedLoad startLoad(LoadOptions options) throws Exception {
    load = CheckedLoad.start(nodes, options);
    return load;
  }

  CheckedLoad getLoad() {
    return Objects.requireNonNull(load);
  }

  void runFault(String kind, String target, Task action) throws Exception {
    printLine(kind + " " + target);
    getLoad().runFault(kind, target, action);
  }

  void killNode(String name) throws Exception {
    killNodes(List.of(name));
  }

  /** Kills {@code names} at the same time. */
  void killNodes(List<String> names) throws Exception {
    requireNoCrash();
    killedNodes.addAll(names);
    Liveness.runForEach(names, name -> runFault("kill", name, () -> nodes.killNode(name)));
  }

  void killAllNodes() throws Exception {
    requireNoCrash();
    nodes.getNodes().forEach(node -> killedNodes.add(node.name()));
    runFault("kill", "all", nodes::killAllNodes);
  }

  /** Ends all faults and waits until every node is ready. */
  void restoreAllNodes() throws IOException, InterruptedException {
    requireNoCrash();
    cluster.restoreAllNodes();
    killedNodes.clear();
  }

  private void requireNoCrash() throws IOException {
    for (LocalNode node : nodes.getNodes()) {
      require(
          killedNodes.contains(node.name()) || nodes.findProcess(node.name()).isPresent(),
          node.name() + " exited by itself; see " + nodes.getLogFile(node.name()));
    }
  }

  /** Keeps {@code name} stopped with SIGSTOP while {@code action} runs. */
  void pauseNode(String name, Task action) throws Exception {
    nodes.pauseNode(name);
    runFault("pause", name, action);
    nodes.resumeNode(name);
  }

  /** Keeps {@code name} partitioned from all other nodes while {@code action} runs. */
  void isolateNode(String name, Task action) throws Exception {
    cluster.isolateNode(name);
    runFault(
        nodes.getApiNodes().contains(nodes.getNode(name))
            ? HistoryEvent.Fault.ISOLATE_WORKER
            : "isolate-store",
        name,
        action);
    proxy.unblockAll();
  }

  List<String> listCounterIds() {
    return getLoad().useWorkload(Workload::listCounterIds);
  }

  Operation createOperation(String counterId, String method) {
    return getLoad().useWorkload(workload -> workload.createOperation(counterId, method));
  }

  /** Fails unless a write to every counter succeeds within the liveness timeout. */
  void writeAllCounters() throws IOException, InterruptedException {
    Liveness.runForEach(
        listCounterIds(),
        counterId ->
            getLoad()
                .getClient()
                .executeOperation(
                    createOperation(counterId, "append"),
                    Liveness.ATTEMPT_TIMEOUT,
                    Integer.MAX_VALUE));
  }

  /**
   * Fails unless, within the liveness timeout, every counter completes a call to the next one and
   * every object answers an inspection. That must hold under any fault that leaves a majority of
   * the store and one worker connected.
   */
  void requireLiveness() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    RecordingClient client = getLoad().getClient();
    List<String> counterIds = listCounterIds();
    Liveness.runForEach(
        IntStream.range(0, counterIds.size()).boxed().toList(),
        index -> {
          Operation call = createOperation(counterIds.get(index), "fanOut");
          ((ObjectNode) call.arguments())
              .putArray("targets")
              .add(counterIds.get((index + 1) % counterIds.size()));
          HistoryEvent.Completion completion =
              client.executeOperation(call, Liveness.ATTEMPT_TIMEOUT, 1);
          while (completion.isRetryable()) {
            // A growing backoff would dominate the measured time.
            Thread.sleep(50);
            completion = client.executeOperation(call, Liveness.ATTEMPT_TIMEOUT, 1);
          }
          require(completion.outcome() == Outcome.OK, call + " failed with " + completion);
        });
    List<String> objectIds = getLoad().listObjectIds();
    Liveness.runForEach(
        objectIds, objectId -> client.inspectObject(objectId, Liveness.ATTEMPT_TIMEOUT));
    printLine(
        "all %d objects answered within %d ms"
            .formatted(objectIds.size(), (System.nanoTime() - startNanos) / 1_000_000));
  }

  /** Deploys a revision with a migration, and retries until the liveness timeout. */
  void deployNextRevision() throws Exception {
    int revision = cluster.allocateRevision();
    Liveness.waitUntil(
        "revision " + revision + " is deployed",
        () -> {
          try {
            getLoad().deployRevision(revision);
            printLine("deployed revision " + revision);
            return true;
          } catch (IOException e) {
            printLine("retrying the deployment after: " + e);
            Thread.sleep(1000);
            return false;
          }
        });
  }

  /** Inspects {@code objectIds}, and returns the worker that owns the most of them. */
  Ownership findWorkerWithMostObjects(List<String> objectIds)
      throws IOException, InterruptedException {
    Map<String, Map<String, Long>> epochsByWorker = new ConcurrentHashMap<>();
    Liveness.runForEach(
        objectIds,
        objectId -> {
          JsonNode document = getLoad().getClient().inspectObject(objectId);
          epochsByWorker
              .computeIfAbsent(document.required("worker").asText(), _ -> new ConcurrentHashMap<>())
              .put(objectId, document.required("epoch").asLong());
        });
    var largest =
        Collections.max(
            epochsByWorker.entrySet(), Comparator.comparingInt(entry -> entry.getValue().size()));
    return new Ownership(largest.getKey(), largest.getValue());
  }

  /** Counts this run's owned creatures from the store's listing, which activates no object. */
  Map<String, Integer> countCreaturesByWorker() throws IOException, InterruptedException {
    AdminClient admin = nodes.createAdminClient();
    Map<String, Integer> counts = new TreeMap<>();
    String cursor = "";
    do {
      JsonNode page =
          admin.get(
              "/v1/admin/objects?filter=active&limit=10000&prefix=%s&after=%s"
                  .formatted(
                      AdminClient.encode("creature/" + keyPrefix + "-"),
                      AdminClient.encode(cursor)));
      page.required("objects")
          .forEach(row -> counts.merge(row.path("worker").asText(), 1, Integer::sum));
      cursor = page.path("next").asText("");
    } while (!cursor.isEmpty());
    return counts;
  }

  /** Ends the load and fails unless its history passes every check. */
  History finishAndCheck() throws Exception {
    History history = getLoad().finish();
    CheckReport report = CheckReport.check(history);
    report.requirePassed();
    requireNoCrash();
    printLine("no violation in " + report.formatSummary());
    return history;
  }

  void printLine(String line) {
    output.accept(line);
  }

  @Override
  public void close() throws IOException {
    if (load != null) {
      load.close();
    }
  }
}
