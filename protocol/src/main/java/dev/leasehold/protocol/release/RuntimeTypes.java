package dev.leasehold.protocol.release;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The object types that the runtime adds to every release. They are ordinary scripts, so the store
 * replicates, backs up and exports their objects like any other. None exists until a world uses it.
 */
public final class RuntimeTypes {
  /** No type of a world may begin with this. */
  public static final String PREFIX = "leasehold-";

  /** Lists the player connections of one gateway loop, and detaches them if that stops. */
  public static final TypeManifest GATEWAY =
      createManifest("gateway", List.of("open", "close", "renew", "expire"), List.of());

  public static final List<TypeManifest> ALL = List.of(GATEWAY);

  /** The timers with this prefix hold an object's sessions, so scripts cannot name them. */
  public static final String SESSION_TIMER_PREFIX = "leasehold:session:";

  private RuntimeTypes() {}

  /** Returns the runtime type with this name, or null. */
  public static @Nullable TypeManifest findType(String name) {
    return ALL.stream().filter(type -> type.name().equals(name)).findFirst().orElse(null);
  }

  private static TypeManifest createManifest(
      String name, List<String> methods, List<String> queries) {
    return new TypeManifest(PREFIX + name, methods, queries, 1, 0, true, Map.of(), List.of());
  }
}
