package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.ProviderVerifier;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.IdentityProvider;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.control.ControlChange;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Issues tokens, and adds, lists and removes the keys that sign them. */
final class TokenRoutes {
  private static final Duration DEFAULT_LIFETIME = Duration.ofDays(1);

  private record TokenBody(
      @Nullable String role, @Nullable String subject, @Nullable Long lifetimeSeconds) {}

  private record IssuedToken(
      String token, String role, String subject, String expiresAt, String keyId) {}

  private record KeyBody(
      @Nullable String maxRole,
      @Nullable String jwksUrl,
      @Nullable String issuer,
      @Nullable String audience,
      @Nullable String subjectPrefix) {}

  private record KeyRow(
      String id, String maxRole, @JsonUnwrapped @Nullable IdentityProvider provider) {}

  /** A JSON Web Key (RFC 7517), which JWT libraries load directly. */
  private record ExportedKey(String kty, String alg, String kid, String k) {}

  private final ClusterAccess cluster;

  TokenRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void register(Routes routes) {
    routes.addAdmin(
        "POST", "/v1/admin/tokens", request -> issueToken(request.readJson(TokenBody.class)));
    routes.addAdmin("GET", "/v1/admin/token-keys", _ -> listKeys());
    routes.addAdmin(
        "POST", "/v1/admin/token-keys", request -> addKey(request.readJson(KeyBody.class)));
    routes.addAdmin(
        "POST",
        "/v1/admin/token-keys/{id}/remove",
        request -> removeKey(request.getPathParameter("id")));
  }

  private RouteResponse issueToken(TokenBody body) {
    Role role = parseRole(body.role(), "role");
    String subject = Objects.requireNonNullElse(body.subject(), role.getExternalName());
    long lifetimeSeconds =
        Objects.requireNonNullElse(body.lifetimeSeconds(), DEFAULT_LIFETIME.toSeconds());
    String subjectError = Tokens.findSubjectError(role, subject);
    checkArgument(subjectError == null, String.valueOf(subjectError));
    checkArgument(
        lifetimeSeconds > 0 && lifetimeSeconds <= Tokens.MAX_LIFETIME.toSeconds(),
        "lifetime (%d s) must be from 1 s to %d days"
            .formatted(lifetimeSeconds, Tokens.MAX_LIFETIME.toDays()));
    TokenKey key = Tokens.selectSigningKey(fetchKeys());
    Instant now = Instant.ofEpochSecond(cluster.getTimeMillis() / 1000);
    String token = Tokens.issue(key, role, subject, now, Duration.ofSeconds(lifetimeSeconds));
    return RouteResponse.json(
        new IssuedToken(
            token,
            role.getExternalName(),
            subject,
            now.plusSeconds(lifetimeSeconds).toString(),
            key.id()));
  }

  private RouteResponse listKeys() {
    return RouteResponse.json(
        Map.of(
            "keys",
            fetchKeys().stream()
                .map(key -> new KeyRow(key.id(), key.maxRole().getExternalName(), key.provider()))
                .toList()));
  }

  /** This is the only response that contains the key's secret. */
  private RouteResponse addKey(KeyBody body) {
    if (body.jwksUrl() != null) {
      return addProvider(
          new IdentityProvider(
              body.jwksUrl(),
              RequestChecks.requireField(body.issuer(), "issuer"),
              RequestChecks.requireField(body.audience(), "audience"),
              RequestChecks.requireField(body.subjectPrefix(), "subjectPrefix")));
    }
    TokenKey key = TokenKey.generate(parseRole(body.maxRole(), "maxRole"));
    cluster.applyChange(new ControlChange.AddTokenKey(key));
    return RouteResponse.json(
        new ExportedKey(
            "oct",
            "HS256",
            key.id(),
            Base64.getUrlEncoder().withoutPadding().encodeToString(key.secret())));
  }

  private RouteResponse addProvider(IdentityProvider provider) {
    ProviderVerifier.validateProvider(provider);
    TokenKey key = TokenKey.createForProvider(provider);
    cluster.applyChange(new ControlChange.AddTokenKey(key));
    return RouteResponse.json(Map.of("kid", key.id()));
  }

  private RouteResponse removeKey(String keyId) {
    cluster.applyChange(new ControlChange.RemoveTokenKey(keyId));
    return RouteResponse.json(Map.of("id", keyId));
  }

  private List<TokenKey> fetchKeys() {
    return ClusterAccess.awaitResult(cluster.getControl().fetchConfiguration()).tokenKeys();
  }

  private static Role parseRole(@Nullable String name, String field) {
    try {
      return Role.parse(RequestChecks.requireField(name, field));
    } catch (IllegalArgumentException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()), error);
    }
  }

  private static void checkArgument(boolean isValid, String message) {
    if (!isValid) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, message);
    }
  }
}
