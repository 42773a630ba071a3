package dev.leasehold.admin.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the exchange that reverts objects to a cut. It reads the live objects one by one, so the
 * plan requires every position that it relies on, and the exchange is refused if one has changed.
 */
final class RestorationPlanner {
  private static final int MAX_NAMED_CONFLICT_COUNT = 20;
  private static final String RUNTIME_TIMER_PREFIX = "leasehold:";

  private final CutReader cut;
  private final LiveObjects world;
  private final Set<String> giverIds;

  /** The named objects, and the destroyed items that they held. */
  private final Map<String, SettledObject> restored = new LinkedHashMap<>();

  private final Map<String, LiveObject> liveObjects = new HashMap<>();

  /** By item, the restored object that held it in the cut. */
  private final Map<String, String> archivedHolders = new LinkedHashMap<>();

  private final Map<String, Move> moves = new LinkedHashMap<>();
  private final Set<Requirement> requirements = new LinkedHashSet<>();
  private long stateBytes;

  /** {@code images} are the archived objects. */
  record Plan(Legs legs, List<ObjectRestorer.ObjectChange> changes, List<ObjectImage> images) {}

  /** An exchange was changing the objects while they were read. */
  static final class OutdatedReadException extends IOException {
    private static final long serialVersionUID = 1;

    OutdatedReadException(String message) {
      super(message);
    }
  }

  private record LiveObject(int flags, ObjectLog log) {
    AssetLedger getLedger() {
      return log.getExchanges().getLedger();
    }

    boolean isDestroyed() {
      return (flags & ObjectFlags.DESTROYED) != 0;
    }

    boolean exists() {
      return (flags & ObjectFlags.EXISTS) != 0;
    }
  }

  /** The objects of {@code giverIds} give items back without being reverted. */
  RestorationPlanner(CutReader cut, LiveObjects world, Set<String> giverIds) {
    this.cut = cut;
    this.world = world;
    this.giverIds = giverIds;
  }

  Plan createPlan(Collection<String> objectIds) throws IOException, InterruptedException {
    for (Collection<String> added = objectIds; !added.isEmpty(); ) {
      added = addObjects(added);
    }
    planReturns();
    List<ObjectLeg> legs = new ArrayList<>();
    List<ObjectRestorer.ObjectChange> changes = new ArrayList<>();
    for (String objectId : restored.keySet()) {
      ObjectLeg.Restoration leg = createLeg(objectId);
      legs.add(leg);
      changes.add(describeChange(leg));
    }
    for (Move move : moves.values()) {
      if (move.from() == null) {
        requireAncestors(move.item());
      }
    }
    return new Plan(
        new Legs(List.copyOf(moves.values()), List.of(), List.copyOf(requirements), legs),
        changes,
        restored.values().stream().map(object -> object.image).toList());
  }

  /** Returns the destroyed items that the added objects held. */
  private List<String> addObjects(Collection<String> objectIds)
      throws IOException, InterruptedException {
    ObjectRestorer.requireObjectCount(restored.size() + objectIds.size());
    for (String objectId : objectIds) {
      if (objectId.startsWith(RuntimeTypes.PREFIX)) {
        throw new IOException(objectId + " belongs to the runtime, and cannot be restored");
      }
      SettledObject object = SettledObject.readObject(cut, objectId);
      stateBytes += object.log.getScript().getStateBytes();
      ObjectRestorer.requirePlanBytes(stateBytes);
      restored.put(objectId, object);
    }
    readLiveObjects(objectIds);
    List<String> absentItems = new ArrayList<>();
    for (String objectId : objectIds) {
      LiveObject live = getLiveObject(objectId);
      if (!live.exists() && !live.isDestroyed()) {
        throw new IOException(objectId + " is in the archive, but was never in this cluster");
      }
      for (String item : getArchived(objectId).getLedger().listItems(null, 0, Integer.MAX_VALUE)) {
        archivedHolders.put(item, objectId);
        if (!live.getLedger().holdsItem(item)) {
          absentItems.add(item);
        }
      }
    }
    ObjectRestorer.requireObjectCount(absentItems.size());
    readLiveObjects(absentItems);
    return absentItems.stream()
        .filter(item -> !getLiveObject(item).exists() && !restored.containsKey(item))
        .toList();
  }

  /** Plans that each archived item stays with its holder or returns to it. */
  private void planReturns() throws IOException {
    Map<String, List<String>> conflicts = new TreeMap<>();
    for (Map.Entry<String, String> archived : archivedHolders.entrySet()) {
      String item = archived.getKey();
      String holder = archived.getValue();
      if (getLiveObject(holder).getLedger().holdsItem(item)) {
        requirements.add(new Requirement(item, holder));
      } else if (getLiveObject(item).exists()) {
        String giver = getLiveObject(item).getLedger().getHolder();
        if (giver == null || giver.equals(holder)) {
          throw new OutdatedReadException(item + " is being moved");
        } else if (restored.containsKey(giver) || giverIds.contains(giver)) {
          moves.put(item, new Move(item, giver, holder, null));
        } else {
          conflicts.computeIfAbsent(giver, _ -> new ArrayList<>()).add(item + " of " + holder);
        }
      }
    }
    if (!conflicts.isEmpty()) {
      throw new IOException(
          "the restore would duplicate items, so nothing was changed. Restore their holders too, or name those in --take-from:"
              + conflicts.entrySet().stream()
                  .map(
                      entry ->
                          "%n  %s holds %s".formatted(entry.getKey(), joinFirst(entry.getValue())))
                  .collect(Collectors.joining()));
    }
  }

  private static String joinFirst(List<String> texts) {
    int omittedCount = texts.size() - MAX_NAMED_CONFLICT_COUNT;
    return omittedCount <= 0
        ? String.join(", ", texts)
        : String.join(", ", texts.subList(0, MAX_NAMED_CONFLICT_COUNT))
            + " and "
            + omittedCount
            + " more";
  }

  private ObjectLeg.Restoration createLeg(String objectId) throws IOException {
    SettledObject archived = getArchived(objectId);
    String ambiguity = archived.log.getScript().findStateAmbiguity();
    if (ambiguity != null) {
      throw new IOException("in the cut, " + objectId + " " + ambiguity);
    }
    return new ObjectLeg.Restoration(
        objectId,
        new String(archived.log.getScript().getStateJson(), UTF_8),
        archived.log.getScript().getStateVersion(),
        archived.getLedger().getBalances(),
        getLiveObject(objectId).isDestroyed() ? planRevival(objectId, archived) : null);
  }

  private ObjectLeg.Revival planRevival(String objectId, SettledObject archived) {
    AssetLedger custody = archived.getLedger();
    String holder = archivedHolders.getOrDefault(objectId, custody.getHolder());
    if (holder != null) {
      moves.put(objectId, new Move(objectId, null, holder, null));
    }
    return new ObjectLeg.Revival(
        holder,
        Math.max(custody.getMoveCount(), getLiveObject(objectId).getLedger().getMoveCount()) + 1,
        archived.log.getSchedule().listTimers().stream()
            .filter(timer -> !timer.name().startsWith(RUNTIME_TIMER_PREFIX))
            .map(
                timer ->
                    new ObjectLeg.Timer(
                        timer.name(),
                        timer.dueTimeMillis(),
                        timer.method(),
                        new String(timer.arguments(), UTF_8)))
            .toList(),
        archived.log.getSchedule().isStopped());
  }

  /**
   * Keeps the holders above a revived item where they are. An exchange does that only for existing
   * items, because a new one is empty, but a revived one may contain its future holder.
   */
  private void requireAncestors(String revivedId) throws IOException, InterruptedException {
    Set<String> visited = new HashSet<>();
    for (String item = revivedId; item != null; item = requireHolder(item)) {
      if (!visited.add(item)) {
        throw new IOException(item + " would contain itself; restore its present holder too");
      }
    }
  }

  /** Returns the holder that {@code item} has after the exchange. */
  private @Nullable String requireHolder(String item) throws IOException, InterruptedException {
    Move move = moves.get(item);
    if (move != null) {
      return move.to();
    }
    readLiveObjects(List.of(item));
    LiveObject live = getLiveObject(item);
    if (!live.exists() && !restored.containsKey(item)) {
      throw new IOException(item + " held a restored item, and is destroyed; restore it too");
    }
    String holder = live.exists() ? live.getLedger().getHolder() : null;
    if (holder != null) {
      requirements.add(new Requirement(item, holder));
    }
    return holder;
  }

  private ObjectRestorer.ObjectChange describeChange(ObjectLeg.Restoration leg) {
    LiveObject live = getLiveObject(leg.item());
    Map<String, Long> differences = new TreeMap<>(leg.balances());
    Stream.of(live.getLedger().getBalances(), live.getLedger().getReservedBalances())
        .flatMap(balances -> balances.entrySet().stream())
        .forEach(balance -> differences.merge(balance.getKey(), -balance.getValue(), Long::sum));
    differences.values().removeIf(difference -> difference == 0);
    return new ObjectRestorer.ObjectChange(
        leg.item(),
        leg.revival() != null,
        !Arrays.equals(live.log().getScript().getStateJson(), leg.stateJson().getBytes(UTF_8)),
        differences,
        live.getLedger().listItems(null, 0, Integer.MAX_VALUE).stream()
            .filter(item -> !archivedHolders.containsKey(item))
            .toList(),
        getArchived(leg.item()).hasUnfinishedScript());
  }

  private void readLiveObjects(Collection<String> objectIds)
      throws IOException, InterruptedException {
    List<String> unread = objectIds.stream().filter(id -> !liveObjects.containsKey(id)).toList();
    for (ObjectImage image : world.readImages(unread)) {
      String objectId = image.header().objectId();
      liveObjects.put(
          objectId, new LiveObject(image.header().flags(), ObjectLog.load(objectId, image.log())));
    }
  }

  private LiveObject getLiveObject(String objectId) {
    return requireNonNull(liveObjects.get(objectId));
  }

  private SettledObject getArchived(String objectId) {
    return requireNonNull(restored.get(objectId));
  }
}
