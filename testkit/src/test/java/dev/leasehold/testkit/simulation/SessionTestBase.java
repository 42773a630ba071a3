package dev.leasehold.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.gateway.forwarding.Subscriber;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Connects and subscribes players on a simulated cluster. */
abstract class SessionTestBase extends ScriptedClusterTestBase {
  private final Map<SimulatedWorker, SessionRegistry> registries = new HashMap<>();

  SessionTestBase(String script) {
    super(script);
  }

  List<DeadLetterContent> listDeadLetters() {
    var page =
        (ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 100));
    return page.deadLetters().stream()
        .map(letter -> DeadLetterContent.CODEC.decode(letter.payload()))
        .toList();
  }

  String retryDeadLetter(String objectId, DeadLetterContent letter) {
    return awaitOutcome(
        cluster.submitRequest(
            objectId, GatewayMessage.CallMode.CREATE, new ObjectRequest.RetryDeadLetter(letter)));
  }

  SessionRegistry getRegistry(String workerName) {
    return registries.computeIfAbsent(
        cluster.workers.get(workerName),
        worker ->
            new SessionRegistry(
                worker.process,
                worker.process::getTimeMillis,
                worker.forwarder,
                cluster.random.split()));
  }

  SessionRegistry.Attachment attach(String workerName, String subject, String sessionKey) {
    CompletableFuture<Boolean> attached = new CompletableFuture<>();
    SessionRegistry.Attachment attachment =
        getRegistry(workerName)
            .attachConnection(subject, sessionKey, failure -> attached.complete(failure == null));
    assertThat(cluster.waitFor(attached)).isTrue();
    return attachment;
  }

  List<String> subscribe(Role role, String subject, long afterNumber) {
    return subscribe("worker-0", role, subject, afterNumber);
  }

  /** Returns the growing list of what the subscriber to box/guild receives. */
  List<String> subscribe(String workerName, Role role, String subject, long afterNumber) {
    List<String> received = new ArrayList<>();
    Subscriber subscriber =
        new Subscriber() {
          @Override
          public void onStarted(long startNumber) {
            received.add("start");
          }

          @Override
          public boolean shouldSkipEvents() {
            return false;
          }

          @Override
          public void onEvent(long number, ObjectEvent event) {
            received.add(number + " " + SimulatedClient.parseJson(event.data()).asText());
          }

          @Override
          public void onGap(long fromNumber, long toNumber) {
            received.add("gap");
          }

          @Override
          public void onFailure(ObjectReply.Failure failure) {
            received.add(failure.code().name());
          }
        };
    requireNonNull(cluster.workers.get(workerName))
        .forwarder
        .subscribe(new Subscription(role, subject, "box/guild", afterNumber, subscriber));
    cluster.runUntil("the subscription has started or failed", () -> !received.isEmpty());
    return received;
  }
}
