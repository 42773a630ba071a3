package dev.leasehold.benchmark.zone;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A square world of {@code zonesPerSide} squared zones. Lengths are in metres. */
record ZoneLayout(int zonesPerSide, double zoneSize) {
  static final int RADIUS = 100;

  private static final double ENTITIES_IN_SIGHT = 60;
  private static final double MAX_ZONE_SIZE = 500;
  private static final double CROWD_SIZE = 60;

  /** Returns a world in which each of {@code entityCount} entities has about 60 others in sight. */
  static ZoneLayout createSpread(int entityCount) {
    double size = Math.sqrt(entityCount * Math.PI * RADIUS * RADIUS / ENTITIES_IN_SIGHT);
    int zonesPerSide = (int) Math.ceil(size / MAX_ZONE_SIZE);
    return new ZoneLayout(zonesPerSide, size / zonesPerSide);
  }

  static ZoneLayout createCrowd() {
    return new ZoneLayout(1, CROWD_SIZE);
  }

  int getZoneCount() {
    return zonesPerSide * zonesPerSide;
  }

  double getSize() {
    return zonesPerSide * zoneSize;
  }

  static String formatZoneId(int index) {
    return "area/" + index;
  }

  int findZone(double x, double z) {
    return ((int) (z / zoneSize)) * zonesPerSide + (int) (x / zoneSize);
  }

  /** Returns the state of the zone {@code index}. */
  Map<String, Object> describeZone(int index, int npcCount) {
    int column = index % zonesPerSide;
    int row = index / zonesPerSide;
    List<String> neighborIds =
        IntStream.range(0, getZoneCount())
            .filter(
                other ->
                    other != index
                        && Math.abs(other % zonesPerSide - column) <= 1
                        && Math.abs(other / zonesPerSide - row) <= 1)
            .mapToObj(ZoneLayout::formatZoneId)
            .toList();
    return Map.of(
        "left",
        column * zoneSize,
        "top",
        row * zoneSize,
        "size",
        zoneSize,
        "neighborIds",
        neighborIds,
        "npcCount",
        npcCount,
        "isFrozen",
        false);
  }
}
