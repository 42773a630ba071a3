package dev.leasehold.gateway;

import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.List;
import java.util.Map;

/** The manifest that the gateway's tests share. */
public final class TestWorlds {
  private TestWorlds() {}

  public static WorldView createWorld(long version, String... disabledMethods) {
    return createWorld(
        version,
        Map.of("echo", PlayerAccess.ANY, "get", PlayerAccess.SELF, "events", PlayerAccess.ANY),
        disabledMethods);
  }

  public static WorldView createWorld(
      long version, Map<String, PlayerAccess> playerAccess, String... disabledMethods) {
    List<String> methods = List.of("echo", "refuse", "fail", "hang");
    return new WorldView(
        new WorldSettings(version, 1, false, List.of(disabledMethods)),
        new ReleaseManifest(
            List.of(
                new TypeManifest("item", methods, List.of("get"), 1, 0, false, Map.of(), List.of()),
                new TypeManifest(
                    "orc", methods, List.of("get"), 1, 0, true, playerAccess, List.of()))));
  }

  public static WorldView createWorldWithSessions(long version) {
    TypeManifest type =
        new TypeManifest(
            "orc",
            List.of("echo"),
            List.of(),
            1,
            0,
            true,
            Map.of("echo", PlayerAccess.ANY),
            List.of(TypeManifest.ON_CONNECT));
    return new WorldView(
        new WorldSettings(version, 2, false, List.of()), new ReleaseManifest(List.of(type)));
  }

  public static WorldView createRestoredWorld(long version, long eventNumberOffset) {
    TypeManifest type =
        new TypeManifest(
            "orc", List.of(), List.of(), 1, 0, true, Map.of("events", PlayerAccess.ANY), List.of());
    return new WorldView(
        new WorldSettings(version, 1, false, List.of(), eventNumberOffset, 0, 0, null),
        new ReleaseManifest(List.of(type)));
  }
}
