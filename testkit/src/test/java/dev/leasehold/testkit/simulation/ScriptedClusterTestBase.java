package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/**
 * Runs one script as the type {@code box} on a simulated cluster. JSON in these tests uses single
 * quotes.
 */
abstract class ScriptedClusterTestBase {
  final SimulatedWorld world;

  /** A test of a restore replaces it. */
  SimulatedCluster cluster;

  ScriptedClusterTestBase(String script) {
    this(Map.of("scripts/box.js", script));
  }

  ScriptedClusterTestBase(Map<String, String> sources) {
    world = new SimulatedWorld(List.of(sources));
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(
                3, 1, 1, 500_000, new ExecutorLimits(3_000, 12_000, 5_000, 40, 1 << 20)));
  }

  @AfterEach
  void closeWorld() {
    world.close();
  }

  CompletableFuture<ObjectReply> submitCall(String objectId, String method, String arguments) {
    return cluster.submitCall(objectId, method, arguments.replace('\'', '"'));
  }

  final void deployScript(String script) {
    deploySources(Map.of("scripts/box.js", script));
  }

  final void deploySources(Map<String, String> sources) {
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));
    cluster.waitFor(cluster.deployNextRelease());
  }

  SimulatedThread getExecutorThread() {
    return cluster.workers.get("worker-0").executorThread;
  }

  /**
   * Runs {@code fault} once, when the executor next reads the clock inside the Java method {@code
   * methodName}. The result completes at that time.
   */
  CompletableFuture<?> injectFault(String methodName, Runnable fault) {
    return injectFault(getExecutorThread(), methodName, fault);
  }

  static CompletableFuture<?> injectFault(
      SimulatedThread thread, String methodName, Runnable fault) {
    CompletableFuture<Boolean> injection = new CompletableFuture<>();
    thread.setClockListener(
        () -> {
          if (!injection.isDone()
              && StackWalker.getInstance()
                  .walk(
                      frames ->
                          frames.anyMatch(frame -> frame.getMethodName().equals(methodName)))) {
            injection.complete(true);
            fault.run();
          }
        });
    return injection;
  }

  /** Returns the result, or the message of a failure. */
  String awaitOutcome(CompletableFuture<ObjectReply> reply) {
    return switch (cluster.waitFor(reply)) {
      case ObjectReply.Success success -> new String(success.result(), UTF_8).replace('"', '\'');
      case ObjectReply.Failure failure -> failure.message();
    };
  }

  String callMethod(String objectId, String method, String arguments) {
    return awaitOutcome(submitCall(objectId, method, arguments));
  }
}
