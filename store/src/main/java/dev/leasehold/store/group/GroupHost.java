package dev.leasehold.store.group;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one group's state machine to consensus and to client links. The replication layer calls
 * the public methods, on {@link #getLoop}.
 */
public final class GroupHost implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupHost.class);

  private final int groupId;
  private final EventLoop loop;
  private final Function<StorageView, StateMachine> stateMachineFactory;
  private final Map<Connection, @Nullable AcceptedLink> connections = new LinkedHashMap<>();
  private @Nullable StateMachine stateMachine;
  private @Nullable Leader leader;
  private long term;

  private record AcceptedLink(long linkId, Leader.LinkHandler handler) {}

  public GroupHost(
      int groupId, EventLoop loop, Function<StorageView, StateMachine> stateMachineFactory) {
    this.groupId = groupId;
    this.loop = loop;
    this.stateMachineFactory = stateMachineFactory;
  }

  public int getGroupId() {
    return groupId;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /**
   * Replaces the state machine with one created from {@code view}: at start-up, and after a
   * snapshot install.
   */
  public void restoreState(StorageView view) {
    close();
    stateMachine = stateMachineFactory.apply(view);
  }

  public void apply(byte[] entry) {
    requireNonNull(stateMachine).apply(entry);
  }

  public Checkpoint captureCheckpoint() {
    return requireNonNull(stateMachine).captureCheckpoint();
  }

  /**
   * Starts serving. {@code term} is positive; it may repeat the previous one after a failed
   * leadership transfer, once that period's proposals are applied.
   */
  public void startLeading(long term, ReplicatedLog log) {
    stopLeading();
    this.term = term;
    leader = requireNonNull(stateMachine).startLeader(log);
    connections.keySet().forEach(this::announceLeader);
  }

  public void stopLeading() {
    if (leader == null) {
      return;
    }
    leader.stop();
    leader = null;
    for (Connection connection : List.copyOf(connections.keySet())) {
      connections.put(connection, null);
      Link.create(connection, groupId, 0).send(new LinkMessage.LeaderResignation(term));
    }
  }

  @Override
  public void close() {
    stopLeading();
    if (stateMachine != null) {
      stateMachine.close();
      stateMachine = null;
    }
  }

  void addConnection(Connection connection) {
    connections.put(connection, null);
    if (leader != null) {
      announceLeader(connection);
    }
  }

  void removeConnection(Connection connection) {
    closeLink(connections.remove(connection));
  }

  void receiveFrame(Connection connection, Frame frame) {
    AcceptedLink link = connections.get(connection);
    if (frame.message() instanceof LinkMessage.OpenLink open) {
      if (leader != null && open.term() == term) {
        closeLink(link);
        connections.put(
            connection,
            new AcceptedLink(
                frame.linkId(),
                leader.acceptLink(Link.create(connection, groupId, frame.linkId()))));
      }
    } else if (link != null && link.linkId() == frame.linkId()) {
      try {
        link.handler().onMessage(frame.message());
      } catch (DecodingException error) {
        LOGGER.warn("Group {} closes a connection after a malformed message", groupId, error);
        closeLink(connections.put(connection, null));
        connection.close();
      }
    }
  }

  private static void closeLink(@Nullable AcceptedLink link) {
    if (link != null) {
      link.handler().onClosed();
    }
  }

  private void announceLeader(Connection connection) {
    Link.create(connection, groupId, 0).send(new LinkMessage.LeaderAnnouncement(term));
  }
}
