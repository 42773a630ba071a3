package dev.leasehold.protocol.release;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object types that the runtime adds to every release. They are ordinary scripts, so the store
 * replicates, backs up and exports their objects like any other. None exists until a world uses it.
 */
public final class RuntimeTypes {
  /** No type of a world may begin with this. */
  public static final String PREFIX = "leasehold-";

  // Methods of the queues.
  public static final String APPEND = "append";
  public static final String CLAIM = "claim";

  /** Lists the player connections of one gateway loop, and detaches them if that stops. */
  public static final TypeManifest GATEWAY =
      createManifest("gateway", List.of("open", "close", "renew", "expire"), List.of());

  /** The queue of one topic of {@code ctx.publish}. */
  public static final TypeManifest FEED =
      createManifest(
          "feed",
          List.of(APPEND, CLAIM, "renew", "release", "acknowledge", "deleteGroup"),
          List.of("read"));

  /** The queue of one service of {@code ctx.callService}. */
  public static final TypeManifest SERVICE =
      createManifest(
          "service",
          List.of(APPEND, CLAIM, "renew", "release", "acknowledge", "respond"),
          List.of("read"));

  /** Older entries of a queue. It is inactive, and so only on disk, unless a consumer reads it. */
  public static final TypeManifest SEGMENT =
      createManifest("segment", List.of("store"), List.of("read"));

  /** One run of {@code ctx.sendToType}. It sends in its ticks, which use spare capacity only. */
  public static final TypeManifest BULK_SEND =
      new TypeManifest(
          PREFIX + "send",
          List.of("start", "cancel", "expire"),
          List.of("getProgress"),
          1,
          /* tickIntervalMillis= */ 10,
          true,
          Map.of(),
          List.of());

  public static final List<TypeManifest> ALL = List.of(GATEWAY, FEED, SERVICE, SEGMENT, BULK_SEND);

  /** The limit on a world's feeds and services, unless it sets {@code maxQueueCount}. */
  public static final int DEFAULT_MAX_QUEUE_COUNT = 1_000;

  /** The topic of exchanges, mints and burns. */
  public static final String LEDGER_TOPIC = "ledger";

  /**
   * The reason with which a quarantined object, or one that failed to migrate, refuses a session.
   */
  public static final String SESSION_BLOCKED = "session_blocked";

  /** The timers with this prefix hold an object's sessions, so scripts cannot name them. */
  public static final String SESSION_TIMER_PREFIX = "leasehold:session:";

  /** Likewise, for the event number at which {@code canSubscribe} first allowed each player. */
  public static final String ADMISSION_TIMER_PREFIX = "leasehold:admission:";

  private static final List<String> INTERNAL_METHODS = List.of(APPEND, "start", "expire");

  private RuntimeTypes() {}

  /** Returns the runtime type with this name, or null. */
  public static @Nullable TypeManifest findType(String name) {
    return ALL.stream().filter(type -> type.name().equals(name)).findFirst().orElse(null);
  }

  /**
   * Returns the queues and bulk sends as service tokens see them. They cannot append. Nor can they
   * create a service, which an import would then refuse. They create a feed, because it stores
   * their group.
   */
  public static List<TypeManifest> listConsumerTypes() {
    return Stream.of(FEED, SERVICE, BULK_SEND)
        .map(
            type ->
                new TypeManifest(
                    type.name(),
                    type.methods().stream()
                        .filter(method -> !INTERNAL_METHODS.contains(method))
                        .toList(),
                    type.queries(),
                    1,
                    0,
                    type.equals(FEED),
                    Map.of(),
                    List.of()))
        .toList();
  }

  private static TypeManifest createManifest(
      String name, List<String> methods, List<String> queries) {
    return new TypeManifest(PREFIX + name, methods, queries, 1, 0, true, Map.of(), List.of());
  }
}
