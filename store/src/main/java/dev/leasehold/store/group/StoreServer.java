package dev.leasehold.store.group;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.Link;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes the frames of a store node's client connections to its groups. The listeners from {@link
 * #createListener} must run on the server's loop. The other methods are callable from any thread.
 */
public final class StoreServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreServer.class);

  private final EventLoop loop;
  private final InputBudget inputBudget;
  private final Map<Integer, GroupHost> groups = new HashMap<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final WorkerPings pings = new WorkerPings();
  private LinkMessage.Welcome welcome;
  private LinkMessage.@Nullable ReplicaLocations locations;

  public StoreServer(
      EventLoop loop, String clusterId, ShardMap shardMap, List<String> storeAddresses) {
    this(loop, clusterId, shardMap, storeAddresses, InputBudget.createUnlimited());
  }

  public StoreServer(
      EventLoop loop,
      String clusterId,
      ShardMap shardMap,
      List<String> storeAddresses,
      InputBudget inputBudget) {
    this.inputBudget = inputBudget;
    this.loop = loop;
    this.welcome =
        new LinkMessage.Welcome(Frame.PROTOCOL_VERSION, clusterId, shardMap, storeAddresses);
  }

  public void addGroup(GroupHost group) {
    loop.execute(
        () -> {
          groups.put(group.getGroupId(), group);
          connections.forEach(
              connection -> group.getLoop().execute(() -> group.addConnection(connection)));
        });
  }

  /** Stops routing frames to a group whose replica is closed. */
  public void removeGroup(int groupId) {
    loop.execute(() -> groups.remove(groupId));
  }

  /** Tells all clients the addresses of the cluster's store nodes. */
  public void setStoreAddresses(List<String> storeAddresses) {
    loop.execute(() -> sendWelcome(welcome.shardMap(), storeAddresses));
  }

  /** Tells all clients the cluster's map, unless they have a later one. */
  public void updateShardMap(ShardMap shardMap) {
    loop.execute(
        () -> {
          if (shardMap.version() > welcome.shardMap().version()) {
            sendWelcome(shardMap, welcome.storeAddresses());
          }
        });
  }

  private void sendWelcome(ShardMap shardMap, List<String> storeAddresses) {
    welcome =
        new LinkMessage.Welcome(
            Frame.PROTOCOL_VERSION, welcome.clusterId(), shardMap, storeAddresses);
    connections.forEach(connection -> Link.create(connection, 0, 0).send(welcome));
  }

  /** Tells all clients where the replicas are, unless that has not changed. */
  public void setReplicaLocations(LinkMessage.ReplicaLocations latest) {
    loop.execute(
        () -> {
          if (!latest.equals(locations)) {
            locations = latest;
            connections.forEach(connection -> Link.create(connection, 0, 0).send(latest));
          }
        });
  }

  /** Returns the latest ping of each worker that reaches this server. */
  public List<LinkMessage.Ping> listRecentPings() {
    return pings.listRecentPings(loop.getNanoTime());
  }

  public Connection.Listener createListener() {
    return new ClientListener();
  }

  private final class ClientListener implements Connection.Listener {
    /** Null before the connection opens and after it has closed or sent a malformed frame. */
    private @Nullable Connection client;

    @Override
    public void onOpened(Connection connection) {
      client = connection;
      connections.add(connection);
      Link.create(connection, 0, 0).send(welcome);
      if (locations != null) {
        Link.create(connection, 0, 0).send(locations);
      }
      groups
          .values()
          .forEach(group -> group.getLoop().execute(() -> group.addConnection(connection)));
    }

    @Override
    public void onFrame(byte[] bytes) {
      Connection connection = client;
      if (connection == null) {
        return;
      }
      try {
        Frame frame = Frame.CODEC.decode(bytes);
        GroupHost group = groups.get(frame.groupId());
        if (frame.message() instanceof LinkMessage.Ping ping) {
          boolean usesLocalShard = ping.shardIds().stream().anyMatch(groups::containsKey);
          Link.create(connection, 0, 0)
              .send(pings.answerPing(ping, usesLocalShard, loop.getNanoTime()));
        } else if (group != null) {
          group.receiveFrame(connection, loop, frame, inputBudget, bytes.length);
        } else if (frame.message() instanceof ReplicaMessage.ReadLogs request) {
          Link.create(connection, frame.groupId(), 0)
              .send(new ReplicaMessage.Refusal(request.requestId()));
        }
      } catch (DecodingException error) {
        LOGGER.warn("Closing a connection after a malformed frame: {}", error.getMessage());
        connection.close();
        onClosed();
      }
    }

    @Override
    public void onClosed() {
      Connection connection = client;
      client = null;
      if (connection != null) {
        connections.remove(connection);
        groups
            .values()
            .forEach(group -> group.getLoop().execute(() -> group.removeConnection(connection)));
      }
    }
  }
}
