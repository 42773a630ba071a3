package dev.leasehold.testkit.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.leasehold.fuzz.FuzzTarget;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.QueueLevel;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * A sequence of messages from an authenticated node to a shard's leader. An exception would end the
 * store's process, and one from applying an entry would end every replica's. This class shares the
 * package of the simulator's loop and storage, which are not public.
 */
public final class ShardTarget implements FuzzTarget {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final TurnRecord TURN_RECORD =
      new TurnRecord(
          "a/2",
          1,
          1,
          0,
          new TurnInput.MessageId(1, 0, 0),
          ObjectFlags.EXISTS,
          5,
          new byte[3],
          List.of(new TurnRecord.OutgoingMessage(List.of("a/3", "a/4"), new byte[1])),
          List.of(),
          List.of(new byte[1]),
          null);

  public ShardTarget() {
    // Most inputs would log a refusal with its stack trace.
    for (String name : List.of(GroupHost.class.getName(), Shard.class.getPackageName())) {
      ((Logger) LoggerFactory.getLogger(name)).setLevel(Level.OFF);
    }
  }

  @Override
  public List<byte[]> createSeeds() {
    ByteWriter session = new ByteWriter();
    for (Message message :
        List.of(
            new WorkerMessage.Attach(0, "w", 0, List.of()),
            new WorkerMessage.Credit(10, 1000),
            new ChannelMessage.Transfer(
                1,
                1,
                List.of(ChannelMessage.Chunk.encodeSend(0, "a/1", List.of("a/2"), new byte[1]))),
            new GatewayMessage.Subscribe(1, "a/2", 0),
            new WorkerMessage.Batch(1, 1, false, 0, TurnRecord.CODEC.encode(TURN_RECORD)),
            new LinkMessage.Request(1, ShardRequest.CODEC.encode(new ShardRequest.GetStatus())))) {
      CODEC.write(session, message);
    }
    return List.of(session.toByteArray());
  }

  /** Returns whether the leader got all of the input and kept the connection open. */
  @Override
  public boolean decodeInput(byte[] input) {
    SoleReplica replica = new SoleReplica();
    ShardContext context =
        new ShardContext(
            0,
            ShardMap.createUniform(2, false),
            replica.loop,
            replica.loop,
            () -> new ClusterRouter(replica.loop, (_, _, _) -> {}, List.of("unreachable:1")),
            new CompositeMeterRegistry(),
            () -> 20_000,
            () -> false,
            () -> Long.MAX_VALUE,
            () -> false,
            new OutputBudget(1L << 31),
            InputBudget.createUnlimited(),
            () -> QueueLevel.SHORT);
    try (GroupHost host = new GroupHost(0, replica.loop, view -> new Shard(context, view))) {
      replica.host = host;
      host.restoreState(new MemoryStorage());
      host.startLeading(1, replica);
      StoreServer server =
          new StoreServer(replica.loop, "fuzz", ShardMap.createUniform(2, false), List.of());
      server.addGroup(host);
      Connection.Listener listener = server.createListener();
      listener.onOpened(replica);
      replica.deliverMessage(listener, new LinkMessage.OpenLink(1));
      ByteReader reader = new ByteReader(input);
      while (reader.hasRemaining() && !replica.isConnectionClosed) {
        Message message;
        try {
          message = CODEC.read(reader);
        } catch (DecodingException _) {
          return false;
        }
        replica.deliverMessage(listener, message);
      }
      listener.onClosed();
      replica.runTasks();
      host.captureCheckpoint();
      return !replica.isConnectionClosed;
    }
  }

  /**
   * The leader's log and client connection: every proposal commits, and each message takes 100 ms.
   */
  private static final class SoleReplica implements ReplicatedLog, Connection {
    private final Scheduler scheduler = new Scheduler();
    final EventLoop loop = new SimulatedProcess("store", scheduler, 0);
    GroupHost host;
    boolean isConnectionClosed;

    void deliverMessage(Connection.Listener listener, Message message) {
      loop.execute(() -> listener.onFrame(Frame.CODEC.encode(new Frame(0, 1, message))));
      runTasks();
    }

    void runTasks() {
      scheduler.runFor(100 * Scheduler.MILLISECOND);
    }

    @Override
    public void propose(byte[] entry) {
      loop.execute(() -> host.apply(entry));
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      loop.execute(callback);
    }

    @Override
    public long getMajorityTimeMillis() {
      return loop.getTimeMillis();
    }

    @Override
    public void transferLeadership() {}

    @Override
    public void forceCheckpoint(Consumer<StorageView> callback) {
      loop.execute(() -> callback.accept(new MemoryStorage()));
    }

    @Override
    public void send(byte[] frame) {
      Frame.CODEC.decode(frame);
    }

    @Override
    public long getUnsentBytes() {
      return 0;
    }

    @Override
    public void close() {
      isConnectionClosed = true;
    }
  }
}
