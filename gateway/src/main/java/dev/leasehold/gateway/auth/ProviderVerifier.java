package dev.leasehold.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.Hosts;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.auth.IdentityProvider;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/** Verifies the tokens of one identity provider, and caches its public keys. Thread-safe. */
public final class ProviderVerifier {
  static final Set<JWSAlgorithm> ALGORITHMS = Set.of(JWSAlgorithm.RS256, JWSAlgorithm.ES256);

  private static final int FETCH_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_KEY_SET_BYTES = 1 << 20;
  private static final ResourceRetriever RETRIEVER =
      new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES);
  private static final Duration CACHE_LIFETIME = Duration.ofMinutes(5);
  private static final Duration OUTAGE_CACHE_LIFETIME = Duration.ofHours(1);

  /** An unknown key ID causes a fetch, of which the library allows two in this time. */
  private static final Duration FETCH_INTERVAL = Duration.ofSeconds(2);

  private final TokenKey key;
  private final IdentityProvider provider;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private volatile boolean hasLastFetchFailed;

  ProviderVerifier(TokenKey key, IdentityProvider provider) {
    this.key = key;
    this.provider = provider;
    JWKSource<SecurityContext> source =
        JWKSourceBuilder.create(parseUrl(provider.jwksUrl()), this::fetchAndRecordOutcome)
            .cache(CACHE_LIFETIME.toMillis(), 2L * FETCH_TIMEOUT_MILLIS)
            .refreshAheadCache(false)
            .rateLimited(FETCH_INTERVAL.toMillis())
            .outageTolerant(OUTAGE_CACHE_LIFETIME.toMillis())
            .build();
    processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, source));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    // Tokens.createPrincipal checks the times, by the same rules as for the cluster's own tokens.
    processor.setJWTClaimsSetVerifier(null);
  }

  /** Fetches the keys, and throws an {@code invalid_request} unless {@code provider} is usable. */
  public static void validateProvider(IdentityProvider provider) {
    if (!ObjectIds.isValid(provider.subjectPrefix() + "1")) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "subjectPrefix (%s) must be the start of an object ID, such as player/ or player/google-"
              .formatted(provider.subjectPrefix()));
    }
    try {
      fetchKeySet(parseUrl(provider.jwksUrl()));
    } catch (IOException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "cannot read jwksUrl (%s): %s".formatted(provider.jwksUrl(), error),
          error);
    }
  }

  /** Returns whether unverified {@code claims} name this provider's issuer and audience. */
  boolean matchesClaims(JWTClaimsSet claims) {
    return provider.issuer().equals(claims.getIssuer())
        && claims.getAudience().contains(provider.audience());
  }

  /**
   * Returns the player of a token that passed {@link #matchesClaims}, or throws an {@link
   * ApiException}. It blocks while the keys are fetched.
   */
  Principal verifyToken(SignedJWT token, Instant now) {
    JWTClaimsSet claims;
    try {
      claims = processor.process(token, null);
    } catch (BadJOSEException | JOSEException | RuntimeException error) {
      boolean areKeysMissing =
          error instanceof RateLimitReachedException
              ? hasLastFetchFailed
              : error instanceof KeySourceException;
      throw areKeysMissing
          ? new ApiException(
              ErrorCode.UNAVAILABLE, "cannot fetch the keys of " + provider.issuer(), error)
          : new ApiException(
              ErrorCode.UNAUTHENTICATED,
              "token is not signed by a current key of " + provider.issuer(),
              error);
    }
    String subject = claims.getSubject();
    if (subject == null || subject.isEmpty() || claims.getExpirationTime() == null) {
      throw Tokens.createError("token must have the claims sub and exp");
    }
    // A key cannot contain '/'. Escaping '%' too keeps different subjects different.
    String objectId = provider.subjectPrefix() + subject.replace("%", "%25").replace("/", "%2F");
    return Tokens.createPrincipal(Role.PLAYER, objectId, claims, key, now);
  }

  private Resource fetchAndRecordOutcome(URL url) throws IOException {
    try {
      Resource keySet = fetchKeySet(url);
      hasLastFetchFailed = false;
      return keySet;
    } catch (IOException error) {
      hasLastFetchFailed = true;
      throw error;
    }
  }

  private static Resource fetchKeySet(URL url) throws IOException {
    Resource resource = RETRIEVER.retrieveResource(url);
    try {
      JWKSet.parse(resource.getContent());
      return resource;
    } catch (ParseException error) {
      throw new IOException("the response is not a JSON Web Key Set", error);
    }
  }

  /** Without TLS, anyone on the network path could replace the keys. */
  private static URL parseUrl(String text) {
    String message = "jwksUrl (" + text + ") must be an https URL, or an http URL on loopback";
    try {
      URL url = URI.create(text).toURL();
      if (url.getProtocol().equals("https")
          || (url.getProtocol().equals("http") && Hosts.isLoopback(url.getHost()))) {
        return url;
      }
    } catch (IllegalArgumentException | MalformedURLException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, message, error);
    }
    throw new ApiException(ErrorCode.INVALID_REQUEST, message);
  }
}
