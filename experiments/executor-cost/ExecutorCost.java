import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.ThreadMXBean;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.workload.GeneratedWorld;
import dev.leasehold.benchmark.workload.ScriptResources;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.world.WorldWorkload;
import dev.leasehold.object.bulk.*;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.*;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.object.*;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.*;
import dev.leasehold.script.*;
import dev.leasehold.transport.*;
import dev.leasehold.worker.executor.*;
import dev.leasehold.worker.lease.LeaseRenewer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.management.ObjectName;

/** Runs two real executors in one thread against a minimal in-memory shard, in virtual time. See README.md. */
public final class ExecutorCost implements EventLoop {
  private static final long FRAME_NANOS = 500_000L * Integer.getInteger("commandsPerFrame", 4);
  private static final boolean SLEEPS = !Boolean.getBoolean("neverSleeps");
  private static final long ROUND_TRIP_NANOS = 4_000_000;
  private static final int COMMANDS_PER_FRAME = (int) (FRAME_NANOS / 500_000);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Task(long timeNanos, long sequence, Runnable action) {}

  /** {@code parentId} is the delivery of the calling query, or 0 for a player's query. */
  private record OpenRead(String objectId, long parentId, int player) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNanos).thenComparingLong(Task::sequence));
  private final ArrayDeque<Runnable> shardTasks = new ArrayDeque<>();
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, ObjectHeader> inactiveHeaders = new HashMap<>();
  private final Map<String, List<byte[]>> logs = new HashMap<>();
  private final Map<Long, OpenRead> reads = new HashMap<>();
  private final Map<String, ObjectHeader> grantedHeaders = new HashMap<>();
  private final Map<String, ShardConnection> executors = new HashMap<>();
  private List<? extends SimulatedClient> players;
  private Command[] commands;
  private long nowNanos, taskCount, lastDeliveryId, cpuNanos, allocatedBytes;
  private long wrongReplyCount;
  private long deadlineNanos = System.nanoTime();

  public static void main(String[] arguments) throws Exception {
    ExecutorCost harness = new ExecutorCost();
    harness.startWorld();
    harness.measurePeriod(Integer.parseInt(arguments[0]));
    if (arguments.length > 2) {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "jvmtiAgentLoad",
              new Object[] {new String[] {arguments[2], '"' + arguments[3] + '"'}},
              new String[] {String[].class.getName()});
    }
    for (int period = 0; period < Integer.parseInt(arguments[1]); period++) {
      waitForOtherVariants(period);
      harness.measurePeriod(4);
    }
    System.exit(0);
  }

  private static void waitForOtherVariants(int period) throws Exception {
    String barrier = System.getProperty("barrier");
    if (barrier != null) {
      Path directory = Path.of(barrier);
      Files.createTempFile(directory, "period", "");
      while (directory.toFile().list().length < (period + 1) * Integer.getInteger("variantCount")) {
        Thread.sleep(2);
      }
    }
  }

  private void startWorld() throws Exception {
    Workload workload = new WorldWorkload(0.05, 0, 0, false);
    SortedMap<String, String> sources = workload.readScripts();
    sources.replaceAll(
        (path, text) ->
            path.contains("/lib/") ? text : text.replace("from \"leasehold\"", "from \"./lib/instrumented.js\""));
    sources.putAll(ScriptResources.readScripts(Workload.class, "lib/instrumented"));
    Release release = new Release(1, sources, ScriptEngine.validate(sources));
    List<JsonNode> lines = GeneratedWorld.generateLines(workload);
    GeneratedWorld world = new GeneratedWorld(workload, lines);
    players = world.getRun(0).getPlayers();
    commands = new Command[players.size()];
    for (JsonNode json : lines) {
      ObjectLine line = ObjectLineParser.parseLine(JSON.writeValueAsBytes(json));
      var items =
          world.getInventory(line.id()).valueStream().map(id -> new ImportBatch.HeldItem(id.asText(), 0)).toList();
      var object = line.buildObject(release.manifest(), items, false, ObjectHistory.NONE);
      inactiveHeaders.put(
          line.id(), new ObjectHeader(line.id(), 1, 1, 0, object.tickNumber(), object.flags(), 0, 0, 0, null));
      logs.put(line.id(), new ArrayList<>(List.of(object.data())));
    }
    Network network = (_, _, listener) -> new ShardConnection(listener);
    Supplier<ClusterRouter> routers = () -> new ClusterRouter(this, network, List.of("store"));
    LeaseRenewer renewer = new LeaseRenewer("worker", NodeRole.WORKER, null, routers.get(), routers.get());
    renewer.start();
    WorkerMetrics metrics = new WorkerMetrics(registry);
    WorkerMemory memory = new WorkerMemory(8L << 30, () -> 0, (_, _) -> false);
    for (String name : List.of("players", "rooms")) {
      ObjectExecutor executor =
          new ObjectExecutor(
              new ExecutorContext(
                  name,
                  routers.get(),
                  renewer,
                  new SplittableRandom(name.hashCode()),
                  ScriptEngine.create(ScriptLimits.DEFAULT, _ -> {}),
                  _ -> CompletableFuture.completedFuture(release),
                  this,
                  metrics,
                  System.out::println,
                  memory,
                  ExecutorLimits.DEFAULT,
                  new DirectEndpoint(name, () -> null)),
              new TurnHistory(1 << 15, 0));
      executor.serveShards(Set.of(0));
      executor.start();
    }
    for (int frame = 0; frame < 100; frame++) {
      runFrame();
    }
    workload.listTickingObjects().forEach(this::grantIfInactive);
  }

  private void measurePeriod(int seconds) {
    double turnCount = -readCounter("leasehold.turns");
    double recordBytes = -readCounter("leasehold.batch.bytes");
    cpuNanos = allocatedBytes = 0;
    for (long frame = 0; frame < seconds * 1_000_000_000L / FRAME_NANOS; frame++) {
      for (int count = 0; count < COMMANDS_PER_FRAME; count++) {
        sendCommand(random.nextInt(commands.length));
      }
      executors.values().forEach(ShardConnection::sendDeliveries);
      runFrame();
      // Other processes use the core meanwhile, so its caches are as cold as in a worker.
      deadlineNanos = Math.max(deadlineNanos + FRAME_NANOS, System.nanoTime() + FRAME_NANOS / 10);
      LockSupport.parkNanos(SLEEPS ? deadlineNanos - System.nanoTime() : 0);
    }
    turnCount += readCounter("leasehold.turns");
    recordBytes += readCounter("leasehold.batch.bytes");
    System.out.printf(
        "%.0f turns: %.2f us, %.0f B allocated, %.1f B logged; %d wrong replies%n",
        turnCount, cpuNanos / turnCount / 1e3, allocatedBytes / turnCount, recordBytes / turnCount, wrongReplyCount);
  }

  private double readCounter(String name) {
    return registry.get(name).functionCounter().count();
  }

  private void runFrame() {
    nowNanos += FRAME_NANOS;
    cpuNanos -= THREADS.getCurrentThreadCpuTime();
    allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    runExecutorTasks();
    cpuNanos += THREADS.getCurrentThreadCpuTime();
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    while (!shardTasks.isEmpty()) {
      shardTasks.removeFirst().run();
    }
  }

  private void runExecutorTasks() {
    while (!tasks.isEmpty() && tasks.peek().timeNanos() <= nowNanos) {
      tasks.remove().action().run();
    }
  }

  private void sendCommand(int player) {
    if (commands[player] != null) {
      return;
    }
    Command command = commands[player] = players.get(player).createNextCommand();
    String subject = Workload.formatPlayerId(player);
    byte[] payload =
        ObjectRequest.CODEC.encode(
            new ObjectRequest.Invoke(command.method(), command.arguments().getBytes(UTF_8), subject, true));
    CallKey key = new CallKey(subject, CallIds.createUuidV7(getTimeMillis(), random));
    long id = ++lastDeliveryId;
    if (command.isQuery()) {
      reads.put(id, new OpenRead(command.object(), 0, player));
      addDelivery(new Delivery.Read(command.object(), 1, id, key, false, payload));
    } else {
      addDelivery(new Delivery.Call(command.object(), 1, id, new TurnInput.Call(key, random.nextLong()), payload));
    }
  }

  private void completeCommand(int player, byte[] reply) {
    Command command = commands[player];
    commands[player] = null;
    try {
      boolean isCorrect =
          switch (ObjectReply.CODEC.decode(reply)) {
            case ObjectReply.Success success -> command.resultCheck().test(JSON.readTree(success.result()));
            case ObjectReply.Failure failure ->
                failure.reason() != null && command.allowedRefusals().contains(failure.reason());
          };
      wrongReplyCount += isCorrect ? 0 : 1;
    } catch (java.io.IOException error) {
      throw new java.io.UncheckedIOException(error);
    }
  }

  private void addDelivery(Delivery delivery) {
    grantIfInactive(delivery.objectId());
    findExecutor(delivery.objectId()).deliveries.add(delivery);
  }

  /** As in a cluster, most of the orcs' calls are local, and those of commands are not. */
  private ShardConnection findExecutor(String objectId) {
    boolean isMovedOrc = objectId.startsWith("orc/") && Math.floorMod(objectId.hashCode(), 4) == 0;
    return executors.get(objectId.startsWith("player/") || isMovedOrc ? "players" : "rooms");
  }

  private void grantIfInactive(String objectId) {
    ObjectHeader header = inactiveHeaders.remove(objectId);
    if (header != null) {
      grantedHeaders.put(objectId, header);
      var granted = new WorkerMessage.GrantedObject(header, readImage(objectId).countLogBytes(), header.version());
      findExecutor(objectId).sendToWorker(new WorkerMessage.Grant(List.of(granted)));
    }
  }

  private ObjectImage readImage(String objectId) {
    return new ObjectImage(grantedHeaders.get(objectId), logs.get(objectId));
  }

  private void applyBatch(WorkerMessage.Batch batch) {
    int messageIndex = 0;
    for (ByteReader input = new ByteReader(batch.records()); input.hasRemaining(); ) {
      TurnRecord record = TurnRecord.CODEC.read(input);
      String id = record.objectId();
      if ((record.flags() & ObjectFlags.TICKING) == 0) {
        logs.get(id).add(record.data());
      } else {
        // A ticking object is never released, so its log is not kept.
        logs.remove(id);
      }
      if ((record.flags() & ObjectFlags.RELEASE) != 0) {
        int flags = record.flags() & ObjectFlags.STATUS_MASK;
        inactiveHeaders.put(id, new ObjectHeader(id, 1, record.version(), 1, 0, flags, 0, 0, 0, null));
      }
      for (var message : record.messages()) {
        ByteWriter content = new ByteWriter();
        content.writeString(id);
        content.writeRaw(message.payload(), 0, message.payload().length);
        for (String target : message.targets()) {
          var messageId = new TurnInput.MessageId(64 + batch.registrationId(), batch.batchNumber(), messageIndex++);
          addDelivery(new Delivery.ObjectMessage(target, 1, messageId, content.toByteArray()));
        }
      }
      for (var reply : record.replies()) {
        CallKey key = reply.key() != null ? reply.key() : ((TurnInput.Call) record.input()).key();
        completeCommand(Integer.parseInt(key.caller().substring("player/".length())), reply.reply());
      }
    }
  }

  private void applyOutput(UnloggedOutput output) {
    if (output instanceof UnloggedOutput.QueryCall call) {
      reads.put(++lastDeliveryId, new OpenRead(call.target(), call.deliveryId(), 0));
      addDelivery(new Delivery.QueryMessage(call.target(), 1, lastDeliveryId, call.content()));
      return;
    }
    OpenRead read = reads.remove(output.deliveryId());
    byte[] reply = ((UnloggedOutput.Answer) output).reply();
    if (read.parentId() == 0) {
      completeCommand(read.player(), reply);
    } else {
      addDelivery(new Delivery.QueryMessage(reads.get(read.parentId()).objectId(), 1, read.parentId(), reply));
    }
  }

  private final class ShardConnection implements Connection {
    private final Listener listener;
    private final List<Delivery> deliveries = new ArrayList<>();
    private long linkId, batchNumber;

    ShardConnection(Listener listener) {
      this.listener = listener;
      execute(() -> listener.onOpened(this));
      sendToWorker(new LinkMessage.Welcome(Frame.PROTOCOL_VERSION, "cluster", ShardMap.createUniform(1, false), List.of("store")));
      sendToWorker(new LinkMessage.LeaderAnnouncement(1));
    }

    void sendDeliveries() {
      if (batchNumber != 0 || !deliveries.isEmpty()) {
        sendToWorker(new WorkerMessage.Deliveries(batchNumber, deliveries));
      }
      deliveries.clear();
      batchNumber = 0;
    }

    void sendToWorker(Message message) {
      byte[] frame = Frame.CODEC.encode(new Frame(0, linkId, message));
      schedule(ROUND_TRIP_NANOS, () -> listener.onFrame(frame));
    }

    @Override
    public void send(byte[] frame) {
      shardTasks.add(() -> handleFrame(Frame.CODEC.decode(frame)));
    }

    private void handleFrame(Frame frame) {
      linkId = frame.linkId() == 0 ? linkId : frame.linkId();
      switch (frame.message()) {
        case WorkerMessage.Attach attach -> {
          executors.put(attach.workerName(), this);
          sendToWorker(new WorkerMessage.Attached(executors.size(), 0, new WorldSettings(1, 1, false, List.of())));
        }
        case WorkerMessage.Renew renew ->
            sendToWorker(new WorkerMessage.Renewed(List.of(1L, 2L), renew.sendTimeNanos(), 1_000_000_000, 0, 0));
        case WorkerMessage.Batch batch -> {
          batchNumber = batch.batchNumber();
          applyBatch(batch);
        }
        case ReplicaMessage.ReadLogs request -> {
          var parts = request.logs().stream().map(log -> new ReplicaMessage.LogPart(readImage(log.objectId()), 0));
          sendToWorker(new ReplicaMessage.Logs(request.requestId(), parts.toList(), true));
        }
        case WorkerMessage.ReadResponses responses -> responses.answers().forEach(ExecutorCost.this::applyOutput);
        default -> {}
      }
    }

    @Override
    public long getUnsentBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, taskCount++, action);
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
}
