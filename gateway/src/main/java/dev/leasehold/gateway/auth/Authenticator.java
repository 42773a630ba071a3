package dev.leasehold.gateway.auth;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Verifies tokens against the cluster's current keys, and caches the results. Thread-safe. */
public final class Authenticator {
  private static final int MAX_CACHED_TOKENS = 50_000;

  private final LongSupplier clockMillis;
  private final Map<String, Principal> verifiedTokens = new ConcurrentHashMap<>();
  private volatile List<TokenKey> keys = List.of();

  public Authenticator(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  public void setKeys(List<TokenKey> currentKeys) {
    keys = List.copyOf(currentKeys);
  }

  public boolean hasKeys() {
    return !keys.isEmpty();
  }

  /** Returns the principal of a valid token, or throws an {@link ApiException}. */
  public Principal authenticate(@Nullable String token) {
    if (token == null) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "the request has no bearer token");
    }
    Principal principal = verifiedTokens.get(token);
    if (principal != null && isValid(principal)) {
      return principal;
    }
    if (!hasKeys()) {
      throw ApiException.createGatewayUnavailable(
          "this worker has not received the token keys yet");
    }
    principal = Tokens.verify(token, keys, Instant.ofEpochMilli(clockMillis.getAsLong()));
    if (verifiedTokens.size() >= MAX_CACHED_TOKENS) {
      verifiedTokens.clear();
    }
    verifiedTokens.put(token, principal);
    return principal;
  }

  /** Throws an {@link ApiException} unless {@code token} is a valid admin token. */
  public void requireAdmin(@Nullable String token) {
    if (authenticate(token).role() != Role.ADMIN) {
      throw new ApiException(ErrorCode.FORBIDDEN, "this request requires the admin role");
    }
  }

  /** Returns whether the principal's token has neither expired nor lost its key. */
  public boolean isValid(Principal principal) {
    return clockMillis.getAsLong() < principal.expiresAtMillis()
        && Tokens.findKey(keys, principal.keyId()) != null;
  }
}
