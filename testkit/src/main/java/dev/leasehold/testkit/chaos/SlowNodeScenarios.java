package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.transport.machine.Throttle;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;

/** Scenarios in which a node keeps running, but far slower than its peers. */
final class SlowNodeScenarios {
  private static final int CREATURE_COUNT = 300;
  private static final int FULL_CREATURE_COUNT = 15_000;

  /** The proxy cannot drop packets, so it delays the affected bytes as a retransmission would. */
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

  private enum Slowness {
    THROTTLE,
    DELAY,
    LOSS,
    /** The round trip exceeds the longest lease. */
    LONG_DELAY
  }

  private SlowNodeScenarios() {}

  static void slowDownWorkers(ScenarioRun run) throws Exception {
    int creatureCount = run.fullSize ? FULL_CREATURE_COUNT : CREATURE_COUNT;
    run.startLoad(run.createCreatureOptions(creatureCount));
    for (Slowness slowness : Slowness.values()) {
      // At most half of the workers count as slow at a time.
      Liveness.waitUntil(
          "every worker has objects",
          () -> run.countCreaturesByWorker().size() == run.nodes.getWorkers().size());
      LocalNode worker = run.nodes.getWorkers().reversed().get(slowness.ordinal() % 2);
      slowDownUntil(
          run,
          worker.name(),
          slowness,
          "has lost its objects",
          () -> !run.countCreaturesByWorker().containsKey(worker.name()));
    }
    run.finishAndCheck();
  }

  static void slowDownLeaders(ScenarioRun run) throws Exception {
    run.startLoad(run.createMixedOptions(/* usesShortTimeouts= */ false));
    for (Slowness slowness : new Slowness[] {Slowness.THROTTLE, Slowness.DELAY, Slowness.LOSS}) {
      String leader = run.cluster.findStoreLeader();
      slowDownUntil(
          run,
          leader,
          slowness,
          "leads no shard",
          () -> !run.cluster.listShardLeaders().contains(leader));
      // A node that has handed over takes no leadership for 30 s.
      Thread.sleep(slowness == Slowness.DELAY ? 30_000 : 4_000);
    }
    run.finishAndCheck();
  }

  /** Keeps {@code name} slow until {@code condition} holds, and every object has answered. */
  private static void slowDownUntil(
      ScenarioRun run,
      String name,
      Slowness slowness,
      String description,
      Callable<Boolean> condition)
      throws Exception {
    Throttle throttle = new Throttle(run.nodes.findProcess(name).orElseThrow());
    switch (slowness) {
      case THROTTLE -> throttle.start();
      case DELAY -> run.proxy.delayNode(name, () -> Duration.ofMillis(300));
      case LONG_DELAY -> run.proxy.delayNode(name, () -> Duration.ofMillis(600));
      case LOSS ->
          run.proxy.delayNode(
              name,
              () ->
                  ThreadLocalRandom.current().nextInt(20) == 0
                      ? RETRANSMISSION_TIMEOUT
                      : Duration.ZERO);
    }
    long startNanos = System.nanoTime();
    try {
      run.runFault(
          slowness.name().toLowerCase(Locale.ROOT).replace('_', '-'),
          name,
          () -> {
            Liveness.waitUntil(name + " " + description, condition);
            run.printLine(
                "%s %s after %d ms"
                    .formatted(name, description, (System.nanoTime() - startNanos) / 1_000_000));
            run.writeAllCounters();
          });
    } finally {
      run.proxy.unblockAll();
      if (slowness == Slowness.THROTTLE) {
        throttle.stop();
      }
    }
  }
}
