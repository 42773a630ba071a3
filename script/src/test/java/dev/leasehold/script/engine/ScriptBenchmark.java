package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.StepResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU cost of steps on the example world, without a store or network. Arguments: the
 * world's directory, and the seconds per workload. See script/README.md.
 */
public final class ScriptBenchmark {
  private static final int ORC_COUNT = 12_000;
  private static final int ROOM_COUNT = 1_200;
  private static final int LISTING_COUNT = 100_000;
  private static final int BATCH_SIZE = 25;
  private static final int EVICTED_BYTES = 2 << 20;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Map<String, Actor> actors = new HashMap<>();
  private final ArrayDeque<Runnable> messages = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter log = new ByteWriter();
  private final List<Actor> rooms = new ArrayList<>();
  private final byte[] evictionBuffer = new byte[64 * EVICTED_BYTES];
  private int evictionOffset;
  private boolean evictsCache;
  private LoadedRelease release;
  private long stepCount;
  private long logBytes;
  private int nextItemNumber = LISTING_COUNT;

  private ScriptBenchmark(LoadedRelease release) {
    this.release = release;
  }

  public static void main(String[] arguments) throws IOException {
    Path world = Path.of(arguments[0]);
    Map<String, String> sources = new TreeMap<>();
    try (Stream<Path> files = Files.walk(world.resolve("scripts"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        sources.put(world.relativize(file).toString(), Files.readString(file));
      }
    }
    try (ScriptEngine engine = ScriptEngine.create(ScriptLimits.DEFAULT, _ -> {})) {
      var benchmark =
          new ScriptBenchmark(
              engine.loadRelease(new Release(1, sources, new ReleaseManifest(List.of()))));
      System.out.printf("release loaded: %.2f s of process CPU%n", getProcessSeconds());
      benchmark.runWorkloads(engine, Double.parseDouble(arguments[1]));
    }
  }

  private static double getProcessSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void runWorkloads(ScriptEngine engine, double seconds) {
    long emptyHeapBytes = measureLiveBytes();
    List<Actor> orcs = createRoomsAndOrcs();
    System.out.printf(
        "heap per orc, with its share of a room: %d bytes%n",
        (measureLiveBytes() - emptyHeapBytes) / ORC_COUNT);
    createAuctionHouse();
    Runnable mix = () -> startMixedHandler(orcs);
    for (int checkpoint : new int[] {100_000, 1_000_000}) {
      while (stepCount < checkpoint) {
        runBatch(mix);
      }
      System.out.printf("first %d steps: %.2f s of process CPU%n", checkpoint, getProcessSeconds());
    }
    measureWorkload("mix", 3 * seconds, mix);
    evictsCache = true;
    measureWorkload("mix with a cold cache", 2 * seconds, mix);
    evictsCache = false;
    measurePhase("100000 steps without a swap", () -> runSteps(mix, 100_000));
    Map<String, String> sources = release.getRelease().sources();
    for (int stateVersion = 2; stateVersion <= 3; stateVersion++) {
      Release next = addMigrations(sources, stateVersion);
      measurePhase(
          "load release " + next.number(),
          () -> release = CompletableFuture.supplyAsync(() -> engine.loadRelease(next)).join());
      measurePhase(
          "migrate the orcs", () -> orcs.forEach(orc -> orc.start(Invocation.MIGRATION, _ -> {})));
      for (int count = 0; count < 3; count++) {
        measurePhase("100000 steps", () -> runSteps(mix, 100_000));
      }
    }
    if (Boolean.getBoolean("leasehold.test.mixOnly")) {
      return;
    }
    measureWorkload(
        "orc.tick with room.step",
        seconds,
        () -> orcs.get(random.nextInt(ORC_COUNT)).start(Invocation.TICK, _ -> {}));
    measureWorkload(
        "room.describe",
        seconds,
        () -> startCall("room/" + random.nextInt(ROOM_COUNT), "describe", "{}"));
    measureWorkload("auction.search", seconds, this::startSearch);
    measureWorkload("auction.list and buyOut", seconds, this::startTrades);
  }

  /** Returns the release that {@code bench} deploys for its hot swap. */
  private static Release addMigrations(Map<String, String> sources, int stateVersion) {
    String migrations =
        IntStream.rangeClosed(2, stateVersion)
            .mapToObj(
                version ->
                    version + "(state) { state.migrationCount = (state.migrationCount ?? 0) + 1; }")
            .collect(Collectors.joining(","));
    Map<String, String> changed = new TreeMap<>(sources);
    changed.put(
        "scripts/orc.js",
        sources
            .get("scripts/orc.js")
            .replace(
                "defineObject({",
                "defineObject({ stateVersion: %d, migrations: {%s},"
                    .formatted(stateVersion, migrations)));
    return new Release(stateVersion, changed, new ReleaseManifest(List.of()));
  }

  private static void measurePhase(String name, Runnable phase) {
    double startSeconds = getProcessSeconds();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    phase.run();
    System.out.printf(
        "%s: %.2f s of thread CPU, %.2f s of process CPU%n",
        name,
        (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e9,
        getProcessSeconds() - startSeconds);
  }

  private void runSteps(Runnable startHandler, int count) {
    for (stepCount = 0; stepCount < count; ) {
      runBatch(startHandler);
    }
  }

  /** Starts handlers in about the proportions of the {@code bench} workload. */
  private void startMixedHandler(List<Actor> orcs) {
    int draw = random.nextInt(190);
    Actor orc = orcs.get(random.nextInt(ORC_COUNT));
    Actor room = rooms.get(random.nextInt(ROOM_COUNT));
    if (draw < 140) {
      orc.start(Invocation.TICK, _ -> {});
    } else if (draw < 177) {
      room.start(Invocation.TICK, _ -> {});
    } else if (draw < 186) {
      room.start(createInvocation("player/1", "describe", new byte[0]), _ -> {});
    } else if (draw < 189) {
      startSearch();
    } else {
      startTrades();
    }
  }

  private void startSearch() {
    startCall("auction/main", "search", "{'kind':'sword','minPrice':" + random.nextInt(1000) + "}");
  }

  private void startTrades() {
    startCall(
        "auction/main",
        "buyOut",
        "{'item':'item/sword-" + (nextItemNumber - LISTING_COUNT) + "','maxPrice':1000}");
    startCall(
        "auction/main",
        "list",
        "{'item':'item/sword-" + nextItemNumber++ + "','buyout':" + random.nextInt(1000) + "}");
  }

  private List<Actor> createRoomsAndOrcs() {
    for (int room = 0; room < ROOM_COUNT; room++) {
      rooms.add(
          createActor(
              "room/" + room,
              "{'name':'Hall','description':'A hall','exits':{'east':{'room':'room/"
                  + (room + 1) % ROOM_COUNT
                  + "'}}}"));
    }
    List<Actor> orcs = new ArrayList<>();
    for (int orc = 0; orc < ORC_COUNT; orc++) {
      orcs.add(
          createActor(
              "orc/" + orc,
              "{'name':'Orc','chief':'orc/0','room':'room/" + orc % ROOM_COUNT + "'}"));
      startCall("orc/" + orc, "spawn", "{}");
    }
    runBatch(() -> {});
    return orcs;
  }

  private void createAuctionHouse() {
    createActor("player/1", "{}").balance = 1000;
    String listings =
        IntStream.range(0, LISTING_COUNT)
            .mapToObj(
                index ->
                    "['item/sword-"
                        + index
                        + "',{'seller':'player/2','buyout':"
                        + index % 1000
                        + ",'bid':0,'bidder':null,'endTime':4102444800000}]")
            .collect(Collectors.joining(","));
    String prices =
        IntStream.range(0, LISTING_COUNT)
            .mapToObj(
                index ->
                    "['sword:%09d:item/sword-%d','item/sword-%d']"
                        .formatted(index % 1000, index, index))
            .collect(Collectors.joining(","));
    Actor house = createActor("auction/main", "{}");
    house.instance.setStateJson(
        encodeJson(
            "{'tradeCount':0,'listings':{'$sortedMap':["
                + listings
                + "]},'priceIndex':{'$sortedMap':["
                + prices
                + "]}}"),
        1);
    house.saveStep(null);
  }

  /** Warms up for half of {@code seconds}, then measures. */
  private void measureWorkload(String name, double seconds, Runnable startHandler) {
    for (int half = 0; half < 2; half++) {
      stepCount = 0;
      logBytes = 0;
      long startNanos = THREADS.getCurrentThreadCpuTime();
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long stepNanos = 0;
      while (THREADS.getCurrentThreadCpuTime() - startNanos < seconds * 0.5e9) {
        if (evictsCache) {
          evictCache();
        }
        long batchStartNanos = THREADS.getCurrentThreadCpuTime();
        runBatch(startHandler);
        stepNanos += THREADS.getCurrentThreadCpuTime() - batchStartNanos;
      }
      if (half == 1) {
        System.out.printf(
            "%s: %.2f us, %d bytes allocated and %d logged per step%n",
            name,
            stepNanos / 1e3 / stepCount,
            (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / stepCount,
            logBytes / stepCount);
      }
    }
  }

  /** Stands for the other processes that use a worker's core between two of its batches. */
  private void evictCache() {
    for (int offset = 0; offset < EVICTED_BYTES; offset += 64) {
      evictionBuffer[evictionOffset + offset]++;
    }
    evictionOffset = (evictionOffset + EVICTED_BYTES) % evictionBuffer.length;
  }

  private void runBatch(Runnable startHandler) {
    for (int index = 0; index < BATCH_SIZE; index++) {
      startHandler.run();
    }
    for (Runnable message = messages.poll(); message != null; message = messages.poll()) {
      message.run();
    }
  }

  private Actor createActor(String objectId, String arguments) {
    Actor actor = new Actor(objectId);
    actors.put(objectId, actor);
    actor.start(
        new Invocation(HandlerKind.INIT, "init", encodeJson(arguments), null, null), _ -> {});
    return actor;
  }

  private void startCall(String target, String method, String arguments) {
    actors.get(target).start(createInvocation("player/1", method, encodeJson(arguments)), _ -> {});
  }

  private static Invocation createInvocation(String caller, String method, byte[] arguments) {
    HandlerKind kind =
        switch (method) {
          case "describe", "findDestination", "getEnemy", "search", "getBudget" ->
              HandlerKind.QUERY;
          default -> HandlerKind.METHOD;
        };
    return new Invocation(kind, method, arguments, caller, null);
  }

  private static byte[] encodeJson(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private final class Actor extends TestHost {
    final String objectId;
    final ScriptInstance instance;
    final Long2ObjectMap<Consumer<byte[]>> replyReceivers = new Long2ObjectOpenHashMap<>(1);

    Actor(String objectId) {
      this.objectId = objectId;
      this.instance = ScriptInstance.createEmpty(objectId);
    }

    void start(Invocation invocation, Consumer<byte[]> replyReceiver) {
      StepResult result = instance.start(release, invocation, this);
      replyReceivers.put(result.handlerId(), replyReceiver);
      finishStep(result);
    }

    void finishStep(StepResult result) {
      saveStep(result.failure());
      if (result.hasReply()) {
        replyReceivers.remove(result.handlerId()).accept(result.result());
      }
    }

    void saveStep(Failure failure) {
      if (failure != null) {
        throw new IllegalStateException(objectId + " failed: " + failure.message());
      }
      stepCount++;
      if (instance.hasDelta()) {
        instance.writeDelta(log);
        logBytes += log.size();
        log.truncate(0);
      }
    }

    @Override
    public long nextRandomSeed() {
      return random.nextLong();
    }

    @Override
    public void call(
        long handlerId,
        int operationIndex,
        String target,
        String method,
        byte[] arguments,
        boolean queryOnly) {
      messages.add(
          () ->
              actors
                  .get(target)
                  .start(
                      createInvocation(objectId, method, arguments),
                      result ->
                          messages.add(
                              () ->
                                  finishStep(
                                      instance.resolve(handlerId, operationIndex, result, this)))));
    }

    @Override
    public void send(List<String> targets, String method, byte[] arguments) {
      messages.add(
          () ->
              actors
                  .get(targets.getFirst())
                  .start(createInvocation(objectId, method, arguments), _ -> {}));
    }

    @Override
    public void exchange(long handlerId, int operationIndex, boolean isAtomicBlock) {
      messages.add(
          () -> {
            saveStep(instance.runPlan(handlerId, operationIndex, this).failure());
            saveStep(instance.runPlan(handlerId, operationIndex, this).failure());
            saveStep(instance.runCommit(handlerId, operationIndex, new byte[0], this).failure());
            finishStep(
                instance.resolve(
                    handlerId,
                    operationIndex,
                    encodeJson("{'exchangeId':'1','moves':[],'transfers':[]}"),
                    this));
          });
    }
  }
}
