package dev.leasehold.benchmark.world;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.Peers;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToIntFunction;

/** The effects that the acknowledged commands of one partition must have had. Thread-safe. */
final class WorldModel implements Workload.Run {
  /** The arrays of {@link Effects}. */
  enum Sum {
    GOLD_BY_PLAYER(WorldLayout::getPlayerCount),
    MESSAGES_BY_ROOM(WorldLayout::getRoomCount),
    MESSAGE_NUMBERS_BY_ROOM(WorldLayout::getRoomCount),
    TRADES_BY_SHOP(WorldLayout::getDistrictCount),
    TRADES_BY_HOUSE(WorldLayout::getHouseCount),
    LISTINGS_BY_ITEM(WorldLayout::getAuctionItemCount);

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final ToIntFunction<WorldLayout> getLength;

    Sum(ToIntFunction<WorldLayout> getLength) {
      this.getLength = getLength;
    }
  }

  /** An orc's respawn delay, and 1 s for its timer to run. */
  private static final long RESPAWN_NANOS = TimeUnit.SECONDS.toNanos(11);

  /**
   * Players choose listings that are older by up to this time, which is less than a trade takes.
   */
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(5);

  final WorldLayout layout;
  final AuctionModel auction;
  final Set<String> movedItems = ConcurrentHashMap.newKeySet();
  private final Peers peers;
  private final Map<Sum, AtomicLongArray> sums = new EnumMap<>(Sum.class);
  private final List<SimulatedPlayer> players;

  /** Pairs of an item and a change of {@link AuctionModel}. Guarded by this. */
  private final ByteWriter unsentChanges = new ByteWriter();

  private volatile long lastRespawnNanos = System.nanoTime();
  private volatile boolean isAuctionPeak;

  WorldModel(
      WorldLayout layout,
      WorldSnapshot before,
      Peers peers,
      List<String> tokens,
      SplittableRandom random) {
    this.layout = layout;
    this.peers = peers;
    auction = new AuctionModel(layout, before);
    for (Sum sum : Sum.values()) {
      sums.put(sum, new AtomicLongArray(sum.getLength.applyAsInt(layout)));
    }
    players =
        peers
            .getPartition()
            .createPlayers(
                layout.getPlayerCount(),
                tokens,
                random,
                (player, token, playerRandom) ->
                    new SimulatedPlayer(this, player, before, token, playerRandom));
  }

  @Override
  public List<SimulatedPlayer> getPlayers() {
    return players;
  }

  @Override
  public void setPeak(boolean isPeak) {
    isAuctionPeak = isPeak;
  }

  @Override
  public Duration getFlushInterval() {
    return FLUSH_INTERVAL;
  }

  @Override
  public synchronized void flushMessages(boolean isLast) {
    if (unsentChanges.size() > 0) {
      peers.broadcastMessage(unsentChanges.toByteArray());
      unsentChanges.truncate(0);
    }
  }

  @Override
  public void receiveMessage(int senderIndex, byte[] message, Violations violations) {
    for (var input = new ByteReader(message); input.hasRemaining(); ) {
      auction.applyChange(input.readInt(), input.readInt());
    }
  }

  @Override
  public void verifyPlayers(WorldSnapshot after, Violations violations) {
    players.forEach(player -> player.verifyState(after, violations));
  }

  @Override
  public Effects getEffects() {
    Effects effects = Effects.createEmpty();
    sums.forEach((sum, values) -> effects.sums().put(sum.name(), Effects.copyArray(values)));
    effects.movedItems().addAll(movedItems);
    return effects;
  }

  void addToSum(Sum sum, int index, long amount) {
    requireNonNull(sums.get(sum)).addAndGet(index, amount);
  }

  /** See {@link AuctionModel#applyChange}. */
  synchronized void recordAuctionTrade(int item, int change) {
    addToSum(Sum.TRADES_BY_HOUSE, layout.getHouse(item), 1);
    if (change == AuctionModel.LISTING || change == AuctionModel.PURCHASE) {
      addToSum(Sum.LISTINGS_BY_ITEM, item, change == AuctionModel.LISTING ? 1 : -1);
    }
    unsentChanges.writeInt(item);
    unsentChanges.writeInt(change);
  }

  /** Returns the sum of all commands' weights, as a percentage of the usual command rate. */
  double getTotalCommandWeight() {
    return isAuctionPeak ? 100 + Workload.PEAK_PERCENTAGE : 100;
  }

  synchronized void recordDeath() {
    lastRespawnNanos = System.nanoTime() + RESPAWN_NANOS;
  }

  @Override
  public void waitForTimers() {
    Polling.sleepUntil(lastRespawnNanos);
  }

  void addGold(String player, long amount) {
    if (amount != 0) {
      addToSum(Sum.GOLD_BY_PLAYER, Workload.parseIndex(player), amount);
    }
  }
}
