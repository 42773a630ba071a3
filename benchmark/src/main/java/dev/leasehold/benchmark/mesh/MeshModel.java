package dev.leasehold.benchmark.mesh;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Subscription;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.ObjectSnapshot;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** The effects that the commands of all players must have had. Thread-safe. */
final class MeshModel implements Workload.Run {
  final MeshLayout layout;

  private final WorldSnapshot before;
  private final CounterModel[] counters;
  private final AtomicLongArray goldChanges;
  private final Set<String> movedItems = ConcurrentHashMap.newKeySet();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<MeshPlayer> players = new ArrayList<>();
  private volatile boolean isPeak;

  MeshModel(MeshLayout layout, WorldSnapshot before, List<String> tokens, SplittableRandom random) {
    this.layout = layout;
    this.before = before;
    counters = new CounterModel[layout.tickingCount];
    Arrays.setAll(counters, index -> new CounterModel(before.getObject(layout.formatId(index))));
    goldChanges = new AtomicLongArray(layout.tickingCount);
    Map<String, String> holdersByItem = mapHolders(before);
    for (int index = 0; index < tokens.size(); index++) {
      players.add(
          new MeshPlayer(
              this,
              index,
              tokens.get(index),
              new Trader(this, index, holdersByItem),
              random.split()));
    }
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
  public Set<String> getMovedItems() {
    return movedItems;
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
  public void verifyState(WorldSnapshot after, Violations violations) {
    for (int index = 0; index < counters.length; index++) {
      String id = layout.formatId(index);
      ObjectSnapshot actual = after.getObject(id);
      counters[index].verifyState(id, actual, violations);
      violations.checkEqual(
          id + " gold", before.getObject(id).gold() + goldChanges.get(index), actual.gold());
      violations.checkEqual(
          id + " confirmedSum", actual.getCounter("sentSum"), actual.getCounter("confirmedSum"));
    }
    violations.checkEqual(
        "Sum received from ticks",
        after.sumValues("entity/", object -> object.getCounter("sentSum")),
        after.sumValues("entity/", object -> object.getCounter("receivedSum")));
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
            event -> {
              JsonNode data = event.path("data");
              long eventId = event.path("eventId").longValue();
              return data.path("writeCount").longValue() == eventId
                  && RandomText.hasMatchingNote(data)
                  && counters[channel].observeCount(eventId, 1);
            });
    subscriptions.add(subscription);
    return subscription;
  }

  private static Map<String, String> mapHolders(WorldSnapshot snapshot) {
    Map<String, String> holdersByItem = new HashMap<>();
    snapshot.forEachObject(
        (id, object) -> object.inventory().forEach(item -> holdersByItem.put(item, id)));
    return holdersByItem;
  }
}
