package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.WatchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Watches views on a simulated cluster. JSON in these tests uses single quotes. */
abstract class WatchTestBase extends ScriptedClusterTestBase {
  /** What one watch has received. */
  static final class Watcher {
    final List<SimulatedWatch.Update> updates = new ArrayList<>();
    final SimulatedWatch client;
    ObjectReply.@Nullable Failure failure;

    Watcher(String objectId, WatchRequest request) {
      client = new SimulatedWatch(objectId, request, updates::add, received -> failure = received);
    }

    String getValue() {
      return formatJson(updates.getLast().value());
    }

    /** Lists each patch, each snapshot's value, and then any error's code and reason. */
    List<String> listMessages() {
      List<String> messages = new ArrayList<>();
      for (SimulatedWatch.Update update : updates) {
        messages.add(
            update.patch() == null
                ? "= " + formatJson(update.value())
                : formatJson(update.patch()));
      }
      if (failure != null) {
        messages.add(
            failure.code().getWireName()
                + (failure.reason() == null ? "" : " " + failure.reason()));
      }
      return messages;
    }
  }

  WatchTestBase(String script) {
    super(script);
  }

  static String formatJson(JsonNode value) {
    return value.toString().replace('"', '\'');
  }

  /** Watches a view of box/1 with a service token. */
  Watcher watchView(String view) {
    return watchView("box/1", view, "{}", "service");
  }

  /** A subject with a slash is a player. */
  Watcher watchView(String objectId, String view, String arguments, String subject) {
    return watchThrough("worker-0", objectId, view, arguments, subject);
  }

  /** Returns after the first value or the failure. */
  Watcher watchThrough(
      String workerName, String objectId, String view, String arguments, String subject) {
    return watchThrough(
        cluster.workers.get(workerName).forwarder, objectId, view, arguments, subject);
  }

  Watcher watchThrough(
      Forwarder forwarder, String objectId, String view, String arguments, String subject) {
    Watcher watcher =
        new Watcher(
            objectId,
            new WatchRequest(
                view,
                arguments.replace('\'', '"').getBytes(UTF_8),
                subject,
                subject.contains("/")));
    forwarder.startWatch(watcher.client.watch);
    cluster.runUntil(
        "the watch has started or failed",
        () -> !watcher.updates.isEmpty() || watcher.failure != null);
    return watcher;
  }

  /** Calls a method of box/1, and gives the watches time for its changes. */
  String changeBox(String method, String arguments) {
    String outcome = callMethod("box/1", method, arguments);
    waitForUpdates();
    return outcome;
  }

  void waitForUpdates() {
    cluster.runFor(Duration.ofMillis(400));
  }
}
