package dev.leasehold.cli.fuzz;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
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
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.ShardContext;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * A sequence of messages from an authenticated node to a shard's leader. An exception would end the
 * store's process, and one from applying an entry would end every replica's.
 */
final class ShardTarget implements FuzzTarget {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final TurnRecord TURN_RECORD =
      new TurnRecord(
          "a/2",
          1,
          1,
          0,
          new TurnInput.MessageId(1, 0),
          ObjectFlags.EXISTS,
          5,
          new byte[3],
          List.of(new TurnRecord.OutgoingMessage(List.of("a/3", "a/4"), new byte[1])),
          List.of(),
          List.of(new byte[1]),
          null);

  ShardTarget() {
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
                1, List.of(new ChannelMessage.Envelope(0, "a/1", List.of("a/2"), new byte[1]))),
            new GatewayMessage.Subscribe(1, "a/2", 0),
            new WorkerMessage.Batch(1, 0, TurnRecord.CODEC.encode(TURN_RECORD)),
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
            2,
            replica,
            replica,
            () -> new ClusterRouter(replica, replica, List.of("unreachable:1")),
            new CompositeMeterRegistry());
    try (GroupHost host = new GroupHost(0, replica, view -> new Shard(context, view))) {
      replica.host = host;
      host.restoreState(new EmptyView());
      host.startLeading(1, replica);
      StoreServer server = new StoreServer(replica, "fuzz", 2, List.of());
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

  /** The leader's surroundings: every proposal commits, and each message takes 100 ms. */
  private static final class SoleReplica implements EventLoop, ReplicatedLog, Network, Connection {
    private record Task(long dueNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private long nowNanos;
    private long taskCount;
    GroupHost host;
    boolean isConnectionClosed;

    void deliverMessage(Connection.Listener listener, Message message) {
      execute(() -> listener.onFrame(Frame.CODEC.encode(new Frame(0, 1, message))));
      runTasks();
    }

    void runTasks() {
      long endNanos = nowNanos + 100_000_000;
      while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
        nowNanos = tasks.peek().dueNanos();
        tasks.remove().action().run();
      }
      nowNanos = endNanos;
    }

    @Override
    public void execute(Runnable action) {
      schedule(0, action);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable action) {
      Task task = new Task(nowNanos + Math.max(0, delayNanos), taskCount++, action);
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getTimeMillis() {
      return 1_800_000_000_000L + nowNanos / 1_000_000;
    }

    @Override
    public void propose(byte[] entry) {
      execute(() -> host.apply(entry));
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      execute(callback);
    }

    @Override
    public long getMajorityTimeMillis() {
      return getTimeMillis();
    }

    @Override
    public void transferLeadership() {}

    @Override
    public void forceCheckpoint(Consumer<StorageView> callback) {
      execute(() -> callback.accept(new EmptyView()));
    }

    @Override
    public void connect(String address, EventLoop loop, Connection.Listener listener) {}

    @Override
    public AutoCloseable listen(
        String address, EventLoop loop, Supplier<Connection.Listener> listenerFactory) {
      return () -> {};
    }

    @Override
    public void send(byte[] frame) {
      Frame.CODEC.decode(frame);
    }

    @Override
    public void close() {
      isConnectionClosed = true;
    }
  }

  private static final class EmptyView implements StorageView {
    @Override
    public byte[] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {}

    @Override
    public StorageView retain() {
      return this;
    }

    @Override
    public void close() {}
  }
}
