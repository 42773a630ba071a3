package dev.leasehold.cli.node;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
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
import java.util.function.Supplier;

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
  public static void register(
      Routes routes,
      Path publicDirectory,
      Supplier<List<TokenKey>> keys,
      Supplier<List<String>> workerUrls) {

    routes.addPublic(
        "/guest-token",
        _ -> {
          String player = "player/guest-" + UUID.randomUUID();
          String token =
              Tokens.issue(
                  keys.get().getLast(), Role.PLAYER, player, Instant.now(), TOKEN_LIFETIME);
          return RouteResponse.json(
              Map.of("player", player, "token", token, "urls", workerUrls.get()));
        });
    StringBuilder template = new StringBuilder();
    for (int depth = 0; depth < MAX_PATH_DEPTH; depth++) {
      routes.addPublic(
          template.append("/{").append(depth).append('}').toString(),
          request -> readFile(publicDirectory, request));
    }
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
        return new RouteResponse.Complete(
            200,
            type.startsWith("text/") ? type + "; charset=utf-8" : type,
            Files.readAllBytes(file));
      }
    }
    throw new ApiException(ErrorCode.NOT_FOUND, "no route or file matches " + path);
  }
}
