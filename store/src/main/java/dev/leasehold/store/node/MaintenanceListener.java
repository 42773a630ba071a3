package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Answers the {@link MaintenanceRequest}s of one connection, on the coordinator's loop. */
public final class MaintenanceListener implements Connection.Listener {
  private final NodeCoordinator coordinator;
  private @Nullable Connection connection;

  public MaintenanceListener(NodeCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  @Override
  public void onOpened(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void onFrame(byte[] frame) {
    boolean isAccepted = true;
    String errorMessage = null;
    try {
      switch (MaintenanceRequest.CODEC.decode(frame)) {
        case MaintenanceRequest.GetStatus _ -> {}
        case MaintenanceRequest.RemoveMember removal -> coordinator.removeMember(removal.name());
        case MaintenanceRequest.RebuildReplica rebuild ->
            isAccepted = coordinator.rebuildReplica(rebuild.groupId());
      }
    } catch (IllegalArgumentException | DecodingException error) {
      isAccepted = false;
      errorMessage = error.getMessage();
    }
    requireNonNull(connection)
        .send(
            MaintenanceRequest.Result.CODEC.encode(
                new MaintenanceRequest.Result(
                    isAccepted,
                    errorMessage,
                    coordinator.getLocalStatus(),
                    coordinator.listPeers())));
  }

  @Override
  public void onClosed() {}
}
