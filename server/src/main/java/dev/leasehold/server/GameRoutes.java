package dev.leasehold.server;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.http.Hosts;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.control.ClusterConfiguration;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.TypeManifest;
import java.io.IOException;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Serves a world's browser client, and stands in for a login server during development. */
public final class GameRoutes {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final int MAX_PATH_DEPTH = 8;

  private GameRoutes() {}

  /**
   * Serves {@code publicDirectory} at {@code /}, and adds {@code GET /guest-token}. That route
   * needs no credentials, so it always issues the token of a new player, never of an existing one.
   * The file routes match every path, so register them last.
   */
  public static void register(Routes routes, Path publicDirectory, ClusterAccess cluster) {
    routes.addPublic(
        "/guest-token",
        request -> {
          // A site whose DNS name is rebound to this machine would be of the same origin.
          if (!Hosts.isLoopback(request.host())) {
            throw new ApiException(
                ErrorCode.FORBIDDEN,
                "Host (" + request.host() + ") must be localhost or a loopback address");
          }
          ClusterConfiguration configuration = cluster.fetchConfiguration();
          int release = configuration.settings().activeRelease();
          List<TypeManifest> types =
              release == 0 ? List.of() : cluster.fetchRelease(release).manifest().types();
          String player =
              selectGuestType(types, request.getQueryParameter("type"))
                  + "/guest-"
                  + UUID.randomUUID();
          String token =
              Tokens.issue(
                  Tokens.selectSigningKey(configuration.tokenKeys()),
                  Role.PLAYER,
                  player,
                  Instant.ofEpochMilli(cluster.getTimeMillis()),
                  TOKEN_LIFETIME);
          return RouteResponse.json(
              Map.of("player", player, "token", token, "urls", cluster.fetchClientUrls()));
        });
    StringBuilder template = new StringBuilder();
    for (int depth = 0; depth < MAX_PATH_DEPTH; depth++) {
      routes.addPublic(
          template.append("/{").append(depth).append('}').toString(),
          request -> readFile(publicDirectory, request));
    }
  }

  /**
   * Returns {@code requestedType}, else {@code player} if that type exists, else the one type with
   * "self" access.
   */
  static String selectGuestType(List<TypeManifest> types, @Nullable String requestedType) {
    String preferredType = Objects.requireNonNullElse(requestedType, "player");
    if (types.stream().anyMatch(type -> type.name().equals(preferredType))) {
      return preferredType;
    }
    if (requestedType != null) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, "the active release has no type " + requestedType);
    }
    List<String> candidates =
        types.stream()
            .filter(type -> type.playerAccess().containsValue(PlayerAccess.SELF))
            .map(TypeManifest::name)
            .toList();
    if (candidates.size() > 1) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the types "
              + candidates
              + " have \"self\" access; choose one with /guest-token?type=TYPE");
    }
    return candidates.isEmpty() ? preferredType : candidates.getFirst();
  }

  /** Refuses hidden files, and any path or symbolic link that leads out of {@code directory}. */
  private static RouteResponse readFile(Path directory, RouteRequest request) throws IOException {
    String path = "/" + String.join("/", new TreeMap<>(request.pathParameters()).values());
    String name = path.endsWith("/") ? path + "index.html" : path;
    if (!name.contains("/.") && name.indexOf(0) < 0) {
      Path file = Path.of(directory + name);
      if (Files.isRegularFile(file) && file.toRealPath().startsWith(directory.toRealPath())) {
        String type =
            Objects.requireNonNullElse(
                URLConnection.guessContentTypeFromName(name), "application/octet-stream");
        return new RouteResponse(
            200,
            type.startsWith("text/") ? type + "; charset=utf-8" : type,
            Files.readAllBytes(file));
      }
    }
    throw new ApiException(ErrorCode.NOT_FOUND, "no route or file matches " + path);
  }
}
