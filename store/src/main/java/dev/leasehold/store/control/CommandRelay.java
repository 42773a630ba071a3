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
 * Sends a command to nodes and collects their results, so that workers need no connections to each
 * other.
 */
final class CommandRelay {
  private record PendingCommand(
      Set<String> silentNodes,
      Map<ClientSession, String> names,
      Map<String, NodeResult> results,
      Consumer<ControlResponse> responder) {}

  private final EventLoop loop;
  private final Map<Long, PendingCommand> pendingCommands = new HashMap<>();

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
    PendingCommand pending =
        new PendingCommand(
            new TreeSet<>(targets.keySet()), new HashMap<>(), new TreeMap<>(), responder);
    pendingCommands.put(commandId, pending);
    targets.forEach(
        (name, session) -> {
          pending.names().put(session, name);
          session.sendCommand(commandId, request.command());
        });
    long timeoutNanos =
        targets.isEmpty() ? 0 : TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis());
    loop.schedule(timeoutNanos, () -> finishCommand(commandId));
  }

  void acceptResult(ClientSession session, ControlRequest.ReportResult report) {
    PendingCommand pending = pendingCommands.get(report.commandId());
    if (pending == null) {
      return;
    }
    String name = pending.names().remove(session);
    if (name != null) {
      pending.silentNodes().remove(name);
      pending.results().put(name, report.result());
    }
    if (pending.names().isEmpty()) {
      finishCommand(report.commandId());
    }
  }

  /** Stops waiting for a node whose link has closed. */
  void removeSession(ClientSession session) {
    new TreeMap<>(pendingCommands)
        .forEach(
            (commandId, pending) -> {
              pending.names().remove(session);
              if (pending.names().isEmpty()) {
                finishCommand(commandId);
              }
            });
  }

  void stop() {
    pendingCommands.clear();
  }

  private void finishCommand(long commandId) {
    PendingCommand pending = pendingCommands.remove(commandId);
    if (pending != null) {
      pending
          .responder()
          .accept(
              new ControlResponse.NodeResults(
                  pending.results(), List.copyOf(pending.silentNodes())));
    }
  }
}
