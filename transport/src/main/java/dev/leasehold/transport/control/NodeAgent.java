package dev.leasehold.transport.control;

import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a process exposes to the control leader. Methods run on the control loop and must not block.
 */
public interface NodeAgent {
  NodeInfo getInfo();

  /** Lists the releases that this process's objects may need after a failover. */
  default List<Integer> listLoadedReleases() {
    return List.of();
  }

  /** Gives a worker each new version of the assignment. */
  default void onCellsAssigned(CellAssignment cells) {}

  /** Returns the load since the previous call. */
  NodeStatistics sampleStatistics();

  /** Returns whether another process has this node's name, so that this one sends no heartbeat. */
  default boolean isSuperseded() {
    return false;
  }

  /** Reports that another running process keeps this one's name. No heartbeat follows. */
  default void onNameLost(String message) {}

  CompletableFuture<NodeResult> executeCommand(NodeCommand command);
}
