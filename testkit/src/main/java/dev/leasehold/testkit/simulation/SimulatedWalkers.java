package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.object.WatchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that walk across the borders of zones and watch a spatial view. Each value has only
 * positions that their walkers have sent, within the radius of the client's own, and the last one
 * is complete.
 */
final class SimulatedWalkers {
  // These match area.js.
  private static final int ZONE_WIDTH = 100;
  private static final int RADIUS = 60;

  private static final int ZONE_COUNT = 3;
  private static final int WALKER_COUNT = 6;
  private static final int MAX_STEP = 12;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Consumer<String> violations;
  private final Map<String, Walker> walkers = new TreeMap<>();
  private boolean isWalking = true;

  SimulatedWalkers(SimulatedCluster cluster, long seed, Consumer<String> violations) {
    this.cluster = cluster;
    this.violations = violations;
    random = new SplittableRandom(seed);
    String zoneIds =
        IntStream.range(0, ZONE_COUNT)
            .mapToObj(index -> "\"area/" + index + "\"")
            .collect(Collectors.joining(",", "[", "]"));
    for (int index = 0; index < ZONE_COUNT; index++) {
      cluster.waitFor(cluster.submitCall("area/" + index, "link", zoneIds));
    }
    for (int index = 0; index < WALKER_COUNT; index++) {
      Walker walker = new Walker("walker" + index);
      walkers.put(walker.id, walker);
      cluster.scheduler.scheduleWhile(60 * Scheduler.MILLISECOND, walker::runStep);
    }
  }

  /** The walkers keep sending their last positions. */
  void stopWalking() {
    isWalking = false;
  }

  void checkFinalViews() {
    for (Walker watcher : walkers.values()) {
      Map<String, Integer> expected = new TreeMap<>();
      walkers.values().stream()
          .filter(walker -> Math.abs(walker.path.getLast() - watcher.path.getLast()) <= RADIUS)
          .forEach(walker -> expected.put(walker.id, walker.path.size() - 1));
      Map<String, Integer> actual = new TreeMap<>();
      watcher.value.forEachEntry((id, entity) -> actual.put(id, readNumber(entity, "heading")));
      if (!actual.equals(expected)) {
        violations.accept(
            "%s ended with the moves %s, expected %s".formatted(watcher.id, actual, expected));
      }
    }
  }

  private static int readNumber(JsonNode entity, String coordinate) {
    return entity.path("position").path(coordinate).asInt();
  }

  private final class Walker {
    final String id;

    /** The x after each move. */
    final List<Integer> path = new ArrayList<>(List.of(random.nextInt(ZONE_COUNT * ZONE_WIDTH)));

    JsonNode value = NullNode.instance;
    private @Nullable SimulatedApiNode gateway;

    Walker(String id) {
      this.id = id;
    }

    boolean runStep() {
      SimulatedApiNode node = gateway;
      if (node == null || node.process.isKilled()) {
        connect(cluster.pickApiNode());
      } else if (node.process.isRunning()) {
        String previousZone = getZoneId();
        if (isWalking) {
          int x = path.getLast() + random.nextInt(-MAX_STEP, MAX_STEP + 1);
          path.add(Math.clamp(x, 0, ZONE_COUNT * ZONE_WIDTH - 1));
        }
        sendSignal(
            node,
            getZoneId(),
            "move",
            "{\"x\":%d,\"heading\":%d}".formatted(path.getLast(), path.size() - 1));
        if (!previousZone.equals(getZoneId())) {
          sendSignal(node, previousZone, "leave", "{}");
        }
      }
      return true;
    }

    private String getZoneId() {
      return "area/" + path.getLast() / ZONE_WIDTH;
    }

    private void sendSignal(SimulatedApiNode node, String zoneId, String name, String arguments) {
      node.forwarder
          .getRoutes()
          .sendSignal(
              zoneId,
              new Signal(name, arguments.getBytes(UTF_8), id, /* isFromPlayer= */ false),
              _ -> {});
    }

    private void connect(SimulatedApiNode node) {
      if (node.process.isRunning()) {
        gateway = node;
        node.forwarder.startWatch(
            new SimulatedWatch(
                    getZoneId(),
                    new WatchRequest("nearby", new byte[0], id, /* isFromPlayer= */ false),
                    update -> checkValue(update.value()),
                    _ -> gateway = null)
                .watch);
      }
    }

    private void checkValue(JsonNode entities) {
      value = entities;
      entities.forEachEntry(
          (entityId, entity) -> {
            Walker mover = walkers.get(entityId);
            int number = readNumber(entity, "heading");
            int x = readNumber(entity, "x");
            if (mover == null || number >= mover.path.size() || mover.path.get(number) != x) {
              violations.accept(
                  "%s saw %s where it never was: %s".formatted(id, entityId, entities));
            } else if (!entities.has(id)
                || Math.abs(x - readNumber(entities.get(id), "x")) > RADIUS) {
              violations.accept("%s saw %s out of its sight: %s".formatted(id, entityId, entities));
            }
          });
    }
  }
}
