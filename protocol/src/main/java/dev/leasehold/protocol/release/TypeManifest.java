package dev.leasehold.protocol.release;

import java.util.List;
import java.util.Map;

/**
 * What one {@code scripts/<name>.js} declares.
 *
 * @param tickIntervalMillis 0 if the type has no {@code tick} function
 * @param playerAccess by method or query name; the key {@link #EVENTS} permits subscribing
 * @param hooks the defined exchange, session and subscription hooks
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
  public static final String ON_CONNECT = "onConnect";
  public static final String ON_DISCONNECT = "onDisconnect";
  public static final String CAN_SUBSCRIBE = "canSubscribe";

  public boolean hasSessionHook() {
    return hooks.contains(ON_CONNECT) || hooks.contains(ON_DISCONNECT);
  }
}
