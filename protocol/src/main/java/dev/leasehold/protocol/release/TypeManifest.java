package dev.leasehold.protocol.release;

import java.util.List;
import java.util.Map;

/**
 * What one {@code scripts/<name>.js} declares.
 *
 * @param tickIntervalMillis 0 if the type has no {@code tick} function
 * @param playerAccess by method or query name; the key {@link #EVENTS} permits subscribing
 * @param hooks the defined ones of {@code canGive}, {@code canReceive}, {@code onGiven} and {@code
 *     onReceived}
 */
public record TypeManifest(
    String name,
    List<String> methods,
    List<String> queries,
    int stateVersion,
    int tickIntervalMillis,
    boolean autoCreate,
    Map<String, PlayerAccess> playerAccess,
    List<String> hooks) {
  public static final String EVENTS = "events";
}
