package dev.leasehold.gateway.auth;

import static java.util.Objects.requireNonNull;

import com.nimbusds.jwt.SignedJWT;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.TokenKey;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Verifies tokens against the cluster's current keys, and caches the results. Thread-safe. */
public final class Authenticator {
  private static final int MAX_CACHED_TOKENS = 50_000;

  private final LongSupplier clockMillis;
  private final BooleanSupplier isCutOff;
  private final Map<String, Principal> verifiedTokens = new ConcurrentHashMap<>();
  private volatile List<TokenKey> keys = List.of();

  /** By key ID, in the order of {@link #keys}. */
  private volatile Map<String, ProviderVerifier> providers = Map.of();

  public Authenticator(LongSupplier clockMillis) {
    this(clockMillis, () -> false);
  }

  /** {@code isCutOff} tells whether this gateway reaches no shard, and so may lack a new key. */
  public Authenticator(LongSupplier clockMillis, BooleanSupplier isCutOff) {
    this.clockMillis = clockMillis;
    this.isCutOff = isCutOff;
  }

  public void setKeys(List<TokenKey> currentKeys) {
    Map<String, ProviderVerifier> current = new LinkedHashMap<>();
    for (TokenKey key : currentKeys) {
      if (key.provider() != null) {
        ProviderVerifier existing = providers.get(key.id());
        current.put(
            key.id(), existing == null ? new ProviderVerifier(key, key.provider()) : existing);
      }
    }
    if (current.size() > 1) {
      // While another entry verifies an issuer's tokens, none of them causes a new entry's fetch.
      current.forEach(
          (keyId, provider) -> {
            if (!providers.containsKey(keyId)) {
              var _ = provider.getPublicKeys().requestFetch();
            }
          });
    }
    keys = List.copyOf(currentKeys);
    providers = current;
  }

  public boolean hasKeys() {
    return !keys.isEmpty();
  }

  /**
   * Verifies an identity provider's new token on another thread, because its keys may have to be
   * fetched. Pass the completed future to {@link #getPrincipal}. Returns null for any other token,
   * which {@link #authenticate} decides at once.
   */
  public @Nullable CompletableFuture<Principal> startVerification(@Nullable String token) {
    if (providers.isEmpty()
        || token == null
        || token.length() > Tokens.MAX_TOKEN_LENGTH
        || findCachedPrincipal(token) != null) {
      return null;
    }
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      List<ProviderVerifier> candidates = new ArrayList<>();
      for (ProviderVerifier provider : providers.values()) {
        if (ProviderVerifier.ALGORITHMS.contains(jwt.getHeader().getAlgorithm())
            && provider.matchesClaims(jwt.getJWTClaimsSet())
            // Which entry verifies a token must not decide which player it names.
            && (candidates.isEmpty() || provider.hasSubjectPrefixOf(candidates.getFirst()))) {
          candidates.add(provider);
        }
      }
      return candidates.isEmpty() ? null : verifyInBackground(candidates, token, jwt);
    } catch (ParseException | RuntimeException _) {
      // authenticate reports the malformed token.
      return null;
    }
  }

  /** Returns the result of a completed {@code verification}, or throws its {@link ApiException}. */
  public static Principal getPrincipal(CompletableFuture<Principal> verification) {
    if (verification.isCompletedExceptionally()) {
      throw (ApiException) verification.exceptionNow();
    }
    return verification.resultNow();
  }

  /** Returns the principal of a valid token, or throws an {@link ApiException}. */
  public Principal authenticate(@Nullable String token) {
    if (token == null) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "expected Authorization: Bearer TOKEN");
    }
    Principal principal = findCachedPrincipal(token);
    if (principal != null) {
      return principal;
    }
    if (!hasKeys()) {
      throw ApiException.createGatewayUnavailable(
          "this gateway has not received the token keys yet");
    }
    try {
      return cachePrincipal(token, Tokens.verify(token, keys, getTime()));
    } catch (ApiException error) {
      throw convertIfCutOff(error);
    }
  }

  /** Leaves the refusal of a token to a worker whose keys are current. */
  private ApiException convertIfCutOff(ApiException error) {
    return error.getCode() == ErrorCode.UNAUTHENTICATED && isCutOff.getAsBoolean()
        ? ApiException.createGatewayUnavailable(
            "this gateway reaches no shard, so its token keys may be outdated; according to them, "
                + error.getMessage())
        : error;
  }

  /** Returns whether the principal's token has neither expired nor lost its key. */
  public boolean isValid(Principal principal) {
    return clockMillis.getAsLong() < principal.expiresAtMillis() && hasSigningKey(principal);
  }

  /** Throws an {@link ApiException} unless {@code principal} {@link #isValid}. */
  public void requireValid(Principal principal) {
    if (!isValid(principal)) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED, "the token has expired, or its key was removed");
    }
  }

  private boolean hasSigningKey(Principal principal) {
    if (principal.publicKeyThumbprint() == null) {
      return Tokens.findKey(keys, principal.keyId()) != null;
    }
    ProviderVerifier provider = providers.get(principal.keyId());
    return provider != null
        && provider.getPublicKeys().containsKey(principal.publicKeyThumbprint());
  }

  /** Fetches each identity provider's keys in the background. Tokens of withdrawn keys then end. */
  public void refreshProviderKeys() {
    providers.values().forEach(provider -> provider.getPublicKeys().requestFetch());
  }

  private CompletableFuture<Principal> verifyInBackground(
      List<ProviderVerifier> candidates, String token, SignedJWT jwt) {
    CompletableFuture<Principal> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(cachePrincipal(token, verifyWithAny(candidates, jwt)));
          } catch (ApiException error) {
            result.completeExceptionally(convertIfCutOff(error));
          } catch (ParseException | RuntimeException error) {
            result.completeExceptionally(
                new ApiException(ErrorCode.UNAUTHENTICATED, "token has malformed claims", error));
          }
        });
    return result;
  }

  /**
   * An issuer has several entries while it moves its keys. An unreachable one may have signed
   * {@code jwt}, so its error has precedence.
   */
  private Principal verifyWithAny(List<ProviderVerifier> candidates, SignedJWT jwt)
      throws ParseException {
    for (ProviderVerifier provider : candidates) {
      if (candidates.size() == 1 || provider.isSignedByCachedKey(jwt)) {
        return provider.verifyToken(jwt, getTime());
      }
    }
    ApiException failure = null;
    for (ProviderVerifier provider : candidates) {
      try {
        return provider.verifyToken(jwt, getTime());
      } catch (ApiException error) {
        if (failure == null || error.getCode() == ErrorCode.UNAVAILABLE) {
          failure = error;
        }
      }
    }
    throw requireNonNull(failure);
  }

  private @Nullable Principal findCachedPrincipal(String token) {
    Principal principal = verifiedTokens.get(token);
    return principal != null && isValid(principal) ? principal : null;
  }

  private Principal cachePrincipal(String token, Principal principal) {
    if (verifiedTokens.size() >= MAX_CACHED_TOKENS) {
      verifiedTokens.clear();
    }
    verifiedTokens.put(token, principal);
    return principal;
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(clockMillis.getAsLong());
  }
}
