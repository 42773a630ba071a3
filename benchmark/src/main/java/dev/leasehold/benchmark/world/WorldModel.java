package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import dev.leasehold.transport.machine.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The effects that acknowledged commands must have had on objects that players share. Thread-safe.
 */
final class WorldModel implements Workload.Run {
  /** An orc's respawn delay, and 1 s for its timer to run. */
  private static final long RESPAWN_NANOS = TimeUnit.SECONDS.toNanos(11);

  final WorldLayout layout;
  final WorldSnapshot initialSnapshot;
  final AuctionModel auction;
  final AtomicLongArray goldChangesByPlayer;
  final AtomicLongArray messageCountsByRoom;
  final AtomicLongArray messageNumberSumsByRoom;
  final AtomicLongArray tradeCountsByShop;
  final Set<String> movedItems = ConcurrentHashMap.newKeySet();

  private final List<SimulatedPlayer> players = new ArrayList<>();
  private volatile long lastRespawnNanos = System.nanoTime();
  private volatile boolean isAuctionPeak;

  WorldModel(
      WorldLayout layout,
      WorldSnapshot initialSnapshot,
      List<String> tokens,
      SplittableRandom random) {
    this.layout = layout;
    this.initialSnapshot = initialSnapshot;
    auction =
        new AuctionModel(layout, initialSnapshot.getObject(WorldLayout.AUCTION_HOUSE).members());
    goldChangesByPlayer = new AtomicLongArray(layout.getPlayerCount());
    messageCountsByRoom = new AtomicLongArray(layout.getRoomCount());
    messageNumberSumsByRoom = new AtomicLongArray(layout.getRoomCount());
    tradeCountsByShop = new AtomicLongArray(layout.getDistrictCount());
    for (int index = 0; index < tokens.size(); index++) {
      players.add(new SimulatedPlayer(this, index, tokens.get(index), random.split()));
    }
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
  public Set<String> getMovedItems() {
    return movedItems;
  }

  @Override
  public void verifyState(WorldSnapshot after, Violations violations) {
    players.forEach(player -> player.verifyState(after, violations));
    new WorldVerifier(this, after, violations).verifySharedObjects();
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
      goldChangesByPlayer.addAndGet(WorldLayout.parseIndex(player), amount);
    }
  }
}
