package dev.leasehold.benchmark.zone;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.DirectSocketPool;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.SocketPool;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.protocol.codec.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The players of one thread, each with a WebSocket of its own. */
final class PlayerGroup implements SocketPool.Listener, ZonePlayer.MoveListener {
  private static final int STEPS_PER_SECOND = 500;
  private static final int MOVES_PER_SECOND = 10;
  private static final int PHASE_COUNT = STEPS_PER_SECOND / MOVES_PER_SECOND;
  private static final int MAX_HANDSHAKE_COUNT = 64;

  /** One of this many players times the moves of the others. Every player times its own. */
  private static final int TIMING_INTERVAL = 16;

  /** One of this many players can be slow. */
  private static final int SLOW_INTERVAL = 10;

  /** What the groups have measured in one phase. */
  static final class Measurement {
    final LatencySummary.Recorder moveDelays = new LatencySummary.Recorder();
    final LongAccumulator maxOwnDelayNanos = new LongAccumulator(Math::max, 0);
    final LongAdder sentCount = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
  }

  volatile Measurement measurement = new Measurement();
  volatile boolean isWalking = true;

  private final EventLoop loop;
  private final TargetCluster cluster;
  private final DirectSocketPool sockets;
  private final Map<String, ZonePlayer> allPlayers;
  private final List<ZonePlayer> players;
  private final Violations violations;
  private final ArrayDeque<Integer> disconnectedIndexes = new ArrayDeque<>();
  private final BitSet connectedIndexes = new BitSet();
  private final BitSet watchingIndexes = new BitSet();
  private int handshakeCount;
  private int attemptCount;
  private int stepNumber;

  PlayerGroup(
      EventLoop loop,
      TargetCluster cluster,
      Map<String, ZonePlayer> allPlayers,
      List<ZonePlayer> players,
      Violations violations)
      throws IOException {
    this.loop = loop;
    this.cluster = cluster;
    this.allPlayers = allPlayers;
    this.players = players;
    this.violations = violations;
    sockets = new DirectSocketPool(loop, cluster.getAuthorityFile(), this);
    IntStream.range(0, players.size()).forEach(disconnectedIndexes::add);
  }

  void start() {
    var _ =
        loop.scheduleAtFixedRate(
            this::runStep, 0, 1_000_000 / STEPS_PER_SECOND, TimeUnit.MICROSECONDS);
  }

  boolean isWatching() {
    return readOnLoop(() -> watchingIndexes.cardinality() == players.size());
  }

  /** Returns what {@code reader} gives for each player, by ID and in order. */
  <T> Map<String, T> readPlayers(Function<ZonePlayer, T> reader) {
    return readOnLoop(
        () ->
            players.stream()
                .collect(
                    Collectors.toMap(
                        player -> player.id, reader, (first, _) -> first, LinkedHashMap::new)));
  }

  void setSlowPlayersReading(boolean isReading) {
    loop.execute(
        () -> {
          for (int index = 1; index < players.size(); index += SLOW_INTERVAL) {
            sockets.setReading(index, isReading);
          }
        });
  }

  private <T> T readOnLoop(Supplier<T> reader) {
    return CompletableFuture.supplyAsync(reader, loop).join();
  }

  private void runStep() {
    while (handshakeCount < MAX_HANDSHAKE_COUNT && !disconnectedIndexes.isEmpty()) {
      List<URI> urls = cluster.getGatewayUrls();
      int index = disconnectedIndexes.remove();
      handshakeCount++;
      sockets.connect(index, urls.get(attemptCount++ % urls.size()), players.get(index).token);
    }
    for (int index = stepNumber++ % PHASE_COUNT;
        index < players.size() && isWalking;
        index += PHASE_COUNT) {
      players.get(index).advance(System.nanoTime());
      sendMove(index);
    }
  }

  private void sendMove(int index) {
    if (!connectedIndexes.get(index)) {
      return;
    }
    ZonePlayer player = players.get(index);
    int previousZoneIndex = player.zoneIndex;
    player.zoneIndex = player.findZone();
    sendSignal(index, player.zoneIndex, "move", player.formatPosition());
    if (previousZoneIndex >= 0 && previousZoneIndex != player.zoneIndex) {
      sendSignal(index, previousZoneIndex, "leave", "{}");
    }
    measurement.sentCount.increment();
  }

  private void sendSignal(int index, int zoneIndex, String name, String arguments) {
    sendText(
        index,
        "{\"op\":\"signal\",\"object\":\""
            + ZoneLayout.formatZoneId(zoneIndex)
            + "\",\"signal\":\""
            + name
            + "\",\"args\":"
            + arguments
            + "}");
  }

  private void sendText(int index, String text) {
    sockets.send(index, ByteBufUtil.writeAscii(ByteBufAllocator.DEFAULT, text));
  }

  @Override
  public void onConnected(int index) {
    handshakeCount--;
    connectedIndexes.set(index);
    sendMove(index);
    players.get(index).clearEntities();
    sendText(
        index,
        "{\"id\":1,\"op\":\"watch\",\"object\":\""
            + ZoneLayout.formatZoneId(players.get(index).zoneIndex)
            + "\",\"view\":\"nearby\"}");
  }

  @Override
  public void onMessage(int index, ByteBuf message) {
    // A WebSocket frame of this size has a header of 4 bytes.
    measurement.receivedBytes.add(4L + message.readableBytes());
    if (message.getByte(message.readerIndex()) != '{') {
      players
          .get(index)
          .applyUpdate(
              new ByteReader(ByteBufUtil.getBytes(message)),
              allPlayers,
              index % TIMING_INTERVAL == 0,
              this);
    } else if (message.toString(UTF_8).contains("\"spatial\":true")) {
      watchingIndexes.set(index);
    } else {
      violations.add(players.get(index).id + " received " + message.toString(UTF_8));
    }
  }

  @Override
  public void onClosed(int index) {
    handshakeCount -= connectedIndexes.get(index) ? 0 : 1;
    connectedIndexes.clear(index);
    watchingIndexes.clear(index);
    disconnectedIndexes.add(index);
  }

  @Override
  public void onEcho() {}

  @Override
  public void onMoveReceived(boolean isOwn, long delayNanos) {
    if (isOwn) {
      measurement.maxOwnDelayNanos.accumulate(delayNanos);
    } else {
      measurement.moveDelays.recordNanos(delayNanos);
    }
  }
}
