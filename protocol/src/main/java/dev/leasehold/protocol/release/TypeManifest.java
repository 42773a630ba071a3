package dev.leasehold.protocol.release;

import dev.leasehold.protocol.codec.Added;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one {@code scripts/<name>.js} declares.
 *
 * @param tickIntervalMillis 0 if the type has no {@code tick} function
 * @param playerAccess by method or query name; the key {@link #EVENTS} permits subscribing
 * @param hooks the defined exchange, session and subscription hooks
 * @param reverseMigrations the versions from which the state can return to the previous one
 * @param views the {@code queries} that are synchronous and can be watched
 * @param volatileState null if the type has none
 */
public record TypeManifest(
    String name,
    List<String> methods,
    List<String> queries,
    int stateVersion,
    int tickIntervalMillis,
    boolean autoCreate,
    Map<String, PlayerAccess> playerAccess,
    List<String> hooks,
    @Added List<Integer> reverseMigrations,
    @Added List<String> views,
    @Added @Nullable VolatileManifest volatileState,
    @Added List<IndexManifest> indexes) {
  public static final String EVENTS = "events";
  public static final String ON_CONNECT = "onConnect";
  public static final String ON_DISCONNECT = "onDisconnect";
  public static final String CAN_SUBSCRIBE = "canSubscribe";

  /** Creates the manifest of a type without reverse migrations and views. */
  public TypeManifest(
      String name,
      List<String> methods,
      List<String> queries,
      int stateVersion,
      int tickIntervalMillis,
      boolean autoCreate,
      Map<String, PlayerAccess> playerAccess,
      List<String> hooks) {
    this(
        name,
        methods,
        queries,
        stateVersion,
        tickIntervalMillis,
        autoCreate,
        playerAccess,
        hooks,
        List.of(),
        List.of(),
        null,
        List.of());
  }

  public boolean canReverseTo(int targetVersion) {
    return IntStream.rangeClosed(targetVersion + 1, stateVersion)
        .allMatch(reverseMigrations::contains);
  }

  public @Nullable IndexManifest findIndex(String indexName) {
    return indexes.stream()
        .filter(index -> index.name().equals(indexName))
        .findFirst()
        .orElse(null);
  }

  public boolean hasSessionHook() {
    return hooks.contains(ON_CONNECT) || hooks.contains(ON_DISCONNECT);
  }

  public List<String> listSignals() {
    return volatileState == null ? List.of() : volatileState.signals();
  }

  /** Returns the radius of each spatial view. */
  public Map<String, Double> getSpatialViews() {
    return volatileState == null ? Map.of() : volatileState.spatialViews();
  }
}
