package dev.leasehold.benchmark.zone;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.load.Violations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares clients' views with the true positions of a world in which nothing moves. */
final class ViewVerifier {
  private static final int RADIUS = ZoneLayout.RADIUS * ZonePlayer.SCALE;

  private final Map<String, List<Integer>> positions;
  private final NavigableMap<Integer, List<String>> idsByX;
  private final Violations violations;

  /** {@code positions} has the coordinates of every entity, by ID. */
  ViewVerifier(Map<String, List<Integer>> positions, Violations violations) {
    this.positions = positions;
    this.violations = violations;
    idsByX =
        positions.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    id -> requireNonNull(positions.get(id)).getFirst(),
                    TreeMap::new,
                    Collectors.toList()));
  }

  void verifyView(String playerId, Map<String, List<Integer>> actual) {
    List<Integer> center = requireNonNull(positions.get(playerId));
    Map<String, List<Integer>> expected = new HashMap<>();
    for (List<String> ids :
        idsByX
            .subMap(center.getFirst() - RADIUS, true, center.getFirst() + RADIUS, true)
            .values()) {
      for (String id : ids) {
        List<Integer> position = requireNonNull(positions.get(id));
        long x = (long) position.get(0) - center.get(0);
        long z = (long) position.get(2) - center.get(2);
        if (x * x + z * z <= (long) RADIUS * RADIUS) {
          expected.put(id, position);
        }
      }
    }
    if (!actual.equals(expected)) {
      List<String> differences =
          Stream.concat(actual.keySet().stream(), expected.keySet().stream())
              .distinct()
              .filter(id -> !Objects.equals(actual.get(id), expected.get(id)))
              .limit(3)
              .map(id -> id + " at " + actual.get(id) + ", expected " + expected.get(id))
              .toList();
      violations.add(playerId + " sees " + differences);
    }
  }
}
