package dev.leasehold.protocol.release;

import java.util.List;
import java.util.Map;

/**
 * What a type with volatile state declares.
 *
 * @param frameIntervalMillis the period of frames and of updates of the volatile state; 0 if
 *     updates are sent as they occur
 * @param spatialViews the radius of each spatial view
 */
public record VolatileManifest(
    List<String> signals,
    int frameIntervalMillis,
    boolean hasFrame,
    Map<String, Double> spatialViews) {
  public static final String INIT = "initVolatile";
  public static final String FRAME = "frame";
}
