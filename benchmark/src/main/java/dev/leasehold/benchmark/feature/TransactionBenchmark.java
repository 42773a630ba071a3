package dev.leasehold.benchmark.feature;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.client.LeaseholdClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Payments of plain state between accounts, one transaction per WebSocket call. A failed call ends
 * the run, and any final balance other than that of the acknowledged payments, is a violation.
 */
public final class TransactionBenchmark {
  /** A group of measurements. */
  public enum Scenario {
    /** A random account pays another. */
    UNIFORM,
    /** One account pays random others, so it is never locked. */
    INITIATOR,
    /** Each caller has an account, and all pay the same one. */
    PARTICIPANT,
    /** Like {@link #PARTICIPANT}, and each payment also calls a random account. */
    PARTICIPANTS
  }

  /**
   * The parameters of a run. {@code duration} applies to each measurement, and {@code warmUp} to
   * each scenario.
   */
  public record Options(
      List<Scenario> scenarios,
      int accountCount,
      List<Integer> concurrencyLevels,
      int contenderCount,
      Duration duration,
      Duration warmUp,
      long seed) {}

  private static final int SETUP_CONCURRENCY = 256;
  private static final int CONNECTIONS_PER_WORKER = 4;
  private static final int HOT_INDEX = 0;

  private final ClusterApi api;
  private final Options options;
  private final OperationLoad load;
  private final AtomicLongArray expectedPoints;
  private final List<LeaseholdClient> clients = new ArrayList<>();
  private final Violations violations = new Violations();

  /** The accounts of the contending callers that have no call in flight. */
  private final Queue<Integer> idleContenders = new ConcurrentLinkedQueue<>();

  public TransactionBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.options = options;
    api = cluster.getApi();
    load =
        new OperationLoad(
            new ClusterSampler(cluster),
            options.duration(),
            options.warmUp(),
            options.seed(),
            progress);
    expectedPoints = new AtomicLongArray(options.accountCount());
    IntStream.rangeClosed(1, options.contenderCount()).forEach(idleContenders::add);
  }

  public OperationReport run() throws IOException {
    api.deploy(ScriptResources.readScripts(TransactionBenchmark.class, "account"));
    try {
      for (URI url : api.getUrls()) {
        for (int index = 0; index < CONNECTIONS_PER_WORKER; index++) {
          clients.add(api.connectClient(List.of(url)));
        }
      }
      return runScenarios();
    } finally {
      clients.forEach(LeaseholdClient::close);
    }
  }

  private OperationReport runScenarios() {
    Parallel.forEachIndex(
        options.accountCount(), SETUP_CONCURRENCY, index -> callAccount(index, "open", Map.of()));
    List<Integer> contention = List.of(options.contenderCount());
    for (Scenario scenario : options.scenarios()) {
      switch (scenario) {
        case UNIFORM ->
            measurePayments(
                "uniform keys",
                options.concurrencyLevels(),
                random -> payRandomAccount(random.nextInt(options.accountCount()), random));
        case INITIATOR ->
            measurePayments(
                "hot initiator",
                options.concurrencyLevels(),
                random -> payRandomAccount(HOT_INDEX, random));
        case PARTICIPANT ->
            measurePayments("hot participant", contention, _ -> payAsContender(List.of(HOT_INDEX)));
        case PARTICIPANTS ->
            measurePayments(
                "hot and random participants",
                contention,
                random ->
                    payAsContender(
                        List.of(
                            HOT_INDEX,
                            random.nextInt(options.contenderCount() + 1, options.accountCount()))));
      }
    }
    Parallel.forEachIndex(
        options.accountCount(),
        SETUP_CONCURRENCY,
        index ->
            violations.checkEqual(
                formatId(index),
                expectedPoints.get(index),
                callAccount(index, "getPoints", Map.of()).longValue()));
    return new OperationReport(load.getRows(), violations.getCount(), violations.getExamples());
  }

  private void measurePayments(
      String name, List<Integer> concurrencyLevels, Consumer<RandomGenerator> payment) {
    load.warmUp(Collections.max(concurrencyLevels), payment);
    concurrencyLevels.forEach(concurrency -> load.runClosedLoop(name, concurrency, payment));
  }

  private void payRandomAccount(int payerIndex, RandomGenerator random) {
    int count = options.accountCount();
    payAccounts(payerIndex, List.of((payerIndex + random.nextInt(1, count)) % count));
  }

  private void payAsContender(List<Integer> payeeIndexes) {
    int payerIndex = idleContenders.remove();
    payAccounts(payerIndex, payeeIndexes);
    idleContenders.add(payerIndex);
  }

  private void payAccounts(int payerIndex, List<Integer> payeeIndexes) {
    List<String> payees = payeeIndexes.stream().map(TransactionBenchmark::formatId).toList();
    violations.checkEqual(
        "Number of results",
        payees.size(),
        callAccount(payerIndex, "pay", Map.of("payees", payees)).intValue());
    expectedPoints.addAndGet(payerIndex, -payees.size());
    payeeIndexes.forEach(expectedPoints::incrementAndGet);
  }

  private JsonNode callAccount(int index, String method, Object arguments) {
    LeaseholdClient client = clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
    return client.call(formatId(index), method, arguments).result();
  }

  private static String formatId(int index) {
    return "account/" + index;
  }
}
