package dev.leasehold.store.control;

import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends a command to nodes and gathers their results, so that workers need no connections to each
 * other.
 */
final class CommandRelay {
  private record Gathering(
      Set<String> silentNodes,
      Map<ClientSession, String> names,
      Map<String, NodeResult> results,
      Consumer<ControlResponse> responder) {}

  private final EventLoop loop;
  private final Map<Long, Gathering> gatherings = new HashMap<>();

  CommandRelay(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * {@code commandId} is random, because a node may report an earlier leader's command to this one.
   */
  void relayCommand(
      long commandId,
      ControlRequest.RunOnNodes request,
      Map<String, ClientSession> targets,
      Consumer<ControlResponse> responder) {
    Gathering gathering =
        new Gathering(new TreeSet<>(targets.keySet()), new HashMap<>(), new TreeMap<>(), responder);
    gatherings.put(commandId, gathering);
    targets.forEach(
        (name, session) -> {
          gathering.names().put(session, name);
          session.sendCommand(commandId, request.command());
        });
    long timeoutNanos =
        targets.isEmpty() ? 0 : TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis());
    loop.schedule(timeoutNanos, () -> finishCommand(commandId));
  }

  void acceptResult(ClientSession session, ControlRequest.ReportResult report) {
    Gathering gathering = gatherings.get(report.commandId());
    if (gathering == null) {
      return;
    }
    String name = gathering.names().remove(session);
    if (name != null) {
      gathering.silentNodes().remove(name);
      gathering.results().put(name, report.result());
    }
    if (gathering.names().isEmpty()) {
      finishCommand(report.commandId());
    }
  }

  /** Stops waiting for a node whose link has closed. */
  void removeSession(ClientSession session) {
    new TreeMap<>(gatherings)
        .forEach(
            (commandId, gathering) -> {
              gathering.names().remove(session);
              if (gathering.names().isEmpty()) {
                finishCommand(commandId);
              }
            });
  }

  void stop() {
    gatherings.clear();
  }

  private void finishCommand(long commandId) {
    Gathering gathering = gatherings.remove(commandId);
    if (gathering != null) {
      gathering
          .responder()
          .accept(
              new ControlResponse.NodeResults(
                  gathering.results(), List.copyOf(gathering.silentNodes())));
    }
  }
}
