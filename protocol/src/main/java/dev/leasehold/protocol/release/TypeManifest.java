package dev.leasehold.protocol.release;

import dev.leasehold.protocol.codec.Added;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one {@code scripts/<name>.js} declares.
 *
 * @param tickIntervalMillis 0 if the type has no {@code tick} function
 * @param playerAccess by method or query name; the key {@link #EVENTS} permits subscribing
 * @param hooks the defined exchange, session and subscription hooks
 * @param reverseMigrations the versions from which the state can return to the previous one
 * @param views the {@code queries} that are synchronous and can be watched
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
    @Added List<String> views) {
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
        List.of());
  }

  public boolean canReverseTo(int targetVersion) {
    return IntStream.rangeClosed(targetVersion + 1, stateVersion)
        .allMatch(reverseMigrations::contains);
  }

  public boolean hasSessionHook() {
    return hooks.contains(ON_CONNECT) || hooks.contains(ON_DISCONNECT);
  }
}
