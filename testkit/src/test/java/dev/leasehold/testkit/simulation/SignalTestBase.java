package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sends signals on a simulated cluster with a gateway and three workers. */
abstract class SignalTestBase extends WatchTestBase {
  static final String GATEWAY = "gateway-0";

  /** What the gateway has reported about dropped signals. */
  final List<ObjectReply.Failure> refusals = new ArrayList<>();

  SignalTestBase(String script) {
    super(script);
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(
                    3, 1, 3, 500_000, new ExecutorLimits(3_000, 12_000, 5_000, 40, 1 << 20))
                .withLayout(3, 3, 1, 3));
    cluster.runFor(Duration.ofMillis(200));
  }

  Forwarder getForwarder() {
    return cluster.gateways.get(GATEWAY).forwarder;
  }

  /** A subject with a slash is a player. No time passes. */
  void sendSignal(String objectId, String name, String arguments, String subject) {
    Signal signal =
        new Signal(
            name, arguments.replace('\'', '"').getBytes(UTF_8), subject, subject.contains("/"));
    getForwarder().getRoutes().sendSignal(objectId, signal, refusals::add);
  }

  @Override
  Watcher watchView(String objectId, String view, String arguments, String subject) {
    return watchThrough(getForwarder(), objectId, view, arguments, subject);
  }

  String findOwner(String objectId) {
    return cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).stream()
        .filter(object -> object.header().objectId().equals(objectId))
        .map(ShardResponse.ObjectSummary::workerName)
        .findFirst()
        .orElseThrow();
  }

  String findOtherWorker(String objectId) {
    return findOwner(objectId).equals("worker-0") ? "worker-1" : "worker-0";
  }

  List<String> listLogMessages() {
    return cluster.getScriptLog().stream().map(ScriptLogEntry::message).toList();
  }

  void runMillis(long durationMillis) {
    cluster.runFor(Duration.ofMillis(durationMillis));
  }
}
