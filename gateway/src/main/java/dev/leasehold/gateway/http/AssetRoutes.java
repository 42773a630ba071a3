package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/**
 * Serves the files in the gateway's jar: the OpenAPI document, the console and the browser client.
 */
public final class AssetRoutes {
  private static final String RESOURCE_ROOT = "/dev/leasehold/gateway/assets/";
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "json", "application/json");

  private AssetRoutes() {}

  public static void register(Routes routes) {
    routes.addPublic("/openapi.json", _ -> readAsset("", "openapi.json"));
    routes.addPublic("/console", _ -> readAsset("console/", "index.html"));
    routes.addPublic("/console/", _ -> readAsset("console/", "index.html"));
    routes.addPublic(
        "/console/{name}", request -> readAsset("console/", request.getPathParameter("name")));
    routes.addPublic(
        "/client/{name}", request -> readAsset("client/", request.getPathParameter("name")));
  }

  private static RouteResponse readAsset(String directory, String name) throws IOException {
    String contentType = CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1));
    if (contentType != null && name.matches("[a-z-]+\\.[a-z]+")) {
      try (InputStream input =
          AssetRoutes.class.getResourceAsStream(RESOURCE_ROOT + directory + name)) {
        if (input != null) {
          return new RouteResponse(200, contentType, input.readAllBytes());
        }
      }
    }
    throw new ApiException(ErrorCode.NOT_FOUND, "no file /" + directory + name);
  }
}
