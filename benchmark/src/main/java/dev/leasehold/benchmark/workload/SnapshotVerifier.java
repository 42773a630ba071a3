package dev.leasehold.benchmark.workload;

import dev.leasehold.benchmark.load.Violations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The comparisons of a world before and after a run that apply to every workload. */
public record SnapshotVerifier(WorldSnapshot before, WorldSnapshot after, Violations violations) {
  /** Checks that every object ran each of its ticks once, and between the given counts of them. */
  public void verifyTicks(long minTickCount, long maxTickCount) {
    after.forEachObject(
        (id, object) -> {
          violations.checkEqual(id + " age", object.tickNumber(), object.getCounter("age"));
          violations.checkInRange(
              id + " tick count",
              minTickCount,
              maxTickCount,
              object.tickNumber() - before.getObject(id).tickNumber());
        });
  }

  /** Checks that every object of {@code type} has run each migration once. */
  public void verifyMigrations(String type, long migrationCount) {
    after.forEachObject(
        (id, object) -> {
          if (id.startsWith(type + "/")) {
            violations.checkEqual(
                id + " migrationCount", migrationCount, object.getCounter("migrationCount"));
          }
        });
  }

  /** Checks that gold and items are conserved, and that each moved item names its one holder. */
  public void verifyAssets(int itemCount, Set<String> itemsMovedByCommands, ObjectReader reader) {
    violations.checkEqual(
        "Total gold",
        before.sumValues("", ObjectSnapshot::gold),
        after.sumValues("", ObjectSnapshot::gold));
    Map<String, String> holdersByItem = new HashMap<>();
    after.forEachObject(
        (id, object) -> {
          if (object.hasReservations()) {
            violations.add(id + " has reservations in an idle world");
          }
          for (String item : object.inventory()) {
            String otherHolder = holdersByItem.put(item, id);
            if (otherHolder != null) {
              violations.add(item + " is held by both " + otherHolder + " and " + id);
            }
          }
        });
    violations.checkEqual("Item count", itemCount, holdersByItem.size());
    Set<String> movedItems = new HashSet<>(itemsMovedByCommands);
    before.forEachObject(
        (id, object) ->
            object.inventory().stream()
                .filter(item -> !id.equals(holdersByItem.get(item)))
                .forEach(movedItems::add));
    reader.readObjects(
        List.copyOf(movedItems),
        (item, inspection) ->
            violations.checkEqual(
                item + " holder",
                holdersByItem.getOrDefault(item, "an object that lists it"),
                inspection.path("holder").asText()));
  }
}
