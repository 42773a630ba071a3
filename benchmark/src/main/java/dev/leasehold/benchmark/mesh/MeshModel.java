package dev.leasehold.benchmark.mesh;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.ReferenceClock;
import dev.leasehold.benchmark.load.Subscription;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.Peers;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** The effects that the commands of one partition's players must have had. Thread-safe. */
final class MeshModel implements Workload.Run {
  static final String GOLD_CHANGES = "gold";

  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(100);

  final MeshLayout layout;
  private final Peers peers;
  private final CounterModel[] counters;
  private final AccessHistory history;
  private final HistoryChecker checker;
  private final AtomicLongArray goldChanges;
  private final Set<String> movedItems = ConcurrentHashMap.newKeySet();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<MeshPlayer> players;
  private volatile boolean isPeak;

  MeshModel(
      MeshLayout layout,
      WorldSnapshot before,
      Peers peers,
      List<String> tokens,
      SplittableRandom random) {
    this.layout = layout;
    this.peers = peers;
    long[] initialCounts = new long[layout.tickingCount];
    before.forEachObject(
        (id, object) -> initialCounts[layout.parseId(id)] = object.getCounter("writeCount"));
    counters = new CounterModel[layout.tickingCount];
    Arrays.setAll(counters, index -> new CounterModel(initialCounts[index], !needsHistory(index)));
    history = new AccessHistory(peers, System::nanoTime);
    checker =
        new HistoryChecker(layout, peers.getPartition().count(), index -> initialCounts[index]);
    goldChanges = new AtomicLongArray(layout.tickingCount);
    Map<String, String> holdersByItem = mapHolders(before);
    players =
        peers
            .getPartition()
            .createPlayers(
                layout.playerCount,
                tokens,
                random,
                (player, token, playerRandom) ->
                    new MeshPlayer(
                        this,
                        player,
                        token,
                        new Trader(this, player, holdersByItem),
                        playerRandom));
  }

  @Override
  public List<MeshPlayer> getPlayers() {
    return players;
  }

  @Override
  public void setPeak(boolean isPeak) {
    this.isPeak = isPeak;
  }

  @Override
  public Duration getFlushInterval() {
    return FLUSH_INTERVAL;
  }

  @Override
  public void flushMessages(boolean isLast) {
    history.flushBatches(isLast);
  }

  @Override
  public void receiveMessage(int senderIndex, byte[] message, Violations violations) {
    checker.addBatch(senderIndex, AccessHistory.Batch.decode(message), violations);
  }

  @Override
  public Effects getEffects() {
    if (!checker.isComplete()) {
      throw new IllegalStateException(
          "The history of another generator has not arrived completely");
    }
    Effects effects = Effects.createEmpty();
    CounterModel.exportEffects(counters, effects);
    effects.sums().put(GOLD_CHANGES, Effects.copyArray(goldChanges));
    effects.movedItems().addAll(movedItems);
    return effects;
  }

  @Override
  public boolean areEventsDelivered(WorldSnapshot after) {
    return subscriptions.stream()
        .allMatch(
            subscription ->
                subscription.getPosition()
                    >= after.getObject(subscription.getObject()).getCounter("writeCount"));
  }

  @Override
  public void verifyPlayers(WorldSnapshot after, Violations violations) {
    Map<String, String> holdersByItem = mapHolders(after);
    players.forEach(player -> player.getTrader().verifyHolders(holdersByItem, violations));
    for (Subscription subscription : subscriptions) {
      String channel = subscription.getObject();
      violations.checkEqual(
          "Last event of a subscriber to " + channel,
          after.getObject(channel).getCounter("writeCount"),
          subscription.getPosition());
    }
  }

  boolean isPeak() {
    return isPeak;
  }

  CounterModel getCounter(int index) {
    return counters[index];
  }

  ReferenceClock getClock() {
    return peers.getClock();
  }

  /** {@code amount} is 0 for a read. */
  CounterAccess beginAccess(int index, long amount) {
    return new CounterAccess(counters[index], needsHistory(index) ? history : null, index, amount);
  }

  void recordMove(String item) {
    movedItems.add(item);
  }

  void recordTransfer(int giver, int receiver, long amount) {
    goldChanges.addAndGet(giver, -amount);
    goldChanges.addAndGet(receiver, amount);
  }

  /** Must be called before the load starts. */
  Subscription createSubscription(int channel) {
    var subscription =
        new Subscription(
            layout.formatId(channel),
            counters[channel].getObservedCount(),
            getClock(),
            event -> {
              JsonNode data = event.path("data");
              long eventId = event.path("eventId").longValue();
              return data.path("writeCount").longValue() == eventId
                  && RandomText.hasMatchingNote(data)
                  && observeEvent(channel, eventId);
            });
    subscriptions.add(subscription);
    return subscription;
  }

  private boolean observeEvent(int channel, long eventId) {
    // Only the first of a crowd's copies of an event tells the checker anything.
    if (needsHistory(channel) && eventId > counters[channel].getObservedCount()) {
      history.recordEnd(
          AccessHistory.Kind.OBSERVATION, channel, AccessHistory.NO_ACCESS_ID, eventId);
    }
    return counters[channel].observeCount(eventId, 1);
  }

  private boolean needsHistory(int index) {
    return peers.getPartition().count() > 1 && layout.isShared(index);
  }

  private static Map<String, String> mapHolders(WorldSnapshot snapshot) {
    Map<String, String> holdersByItem = new HashMap<>();
    snapshot.forEachObject(
        (id, object) -> object.inventory().forEach(item -> holdersByItem.put(item, id)));
    return holdersByItem;
  }
}
