package dev.leasehold.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.AsymmetricJWK;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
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
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Verifies the tokens of one identity provider. Thread-safe. */
public final class ProviderVerifier {
  static final Set<JWSAlgorithm> ALGORITHMS = Set.of(JWSAlgorithm.RS256, JWSAlgorithm.ES256);

  /** A media type, whose prefix is optional and whose case is ignored (RFC 7515, 4.1.9). */
  private static final Pattern TOKEN_TYPE =
      Pattern.compile("(application/)?(at\\+)?jwt", Pattern.CASE_INSENSITIVE);

  private final TokenKey key;
  private final IdentityProvider provider;
  private final ProviderKeys publicKeys;

  ProviderVerifier(TokenKey key, IdentityProvider provider) {
    this.key = key;
    this.provider = provider;
    publicKeys = new ProviderKeys(parseUrl(provider.jwksUrl()));
  }

  ProviderKeys getPublicKeys() {
    return publicKeys;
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
      ProviderKeys.fetchKeys(parseUrl(provider.jwksUrl()));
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

  boolean hasSubjectPrefixOf(ProviderVerifier other) {
    return provider.subjectPrefix().equals(other.provider.subjectPrefix());
  }

  boolean isSignedByCachedKey(SignedJWT token) {
    return findSigningKey(token, publicKeys.getCachedKeys()) != null;
  }

  /**
   * Returns the player of a token that passed {@link #matchesClaims}, or throws an {@link
   * ApiException}. It blocks while the keys are fetched.
   */
  Principal verifyToken(SignedJWT token, Instant now) throws ParseException {
    JOSEObjectType type = token.getHeader().getType();
    if (type != null && !TOKEN_TYPE.matcher(type.getType()).matches()) {
      throw Tokens.createError("token header typ must be absent, JWT or at+jwt");
    }
    ProviderKeys.Key signingKey = findSigningKey(token, publicKeys.getCachedKeys());
    if (signingKey == null) {
      try {
        signingKey = findSigningKey(token, publicKeys.awaitCurrentKeys());
      } catch (IOException error) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE, "cannot fetch the keys of " + provider.issuer(), error);
      }
    }
    if (signingKey == null) {
      throw Tokens.createError("token is not signed by a current key of " + provider.issuer());
    }
    JWTClaimsSet claims = token.getJWTClaimsSet();
    String subject = Tokens.readSubject(token);
    if (subject == null || subject.isEmpty() || claims.getExpirationTime() == null) {
      throw Tokens.createError("token must have the claims sub and exp");
    }
    // A key cannot contain '/'. Escaping '%' too keeps different subjects different.
    String objectId = provider.subjectPrefix() + subject.replace("%", "%25").replace("/", "%2F");
    return Tokens.createPrincipal(Role.PLAYER, objectId, token, key, now)
        .withPublicKey(signingKey.thumbprint());
  }

  /** Ignores the header's certificate thumbprints, which a key set need not repeat. */
  private static ProviderKeys.@Nullable Key findSigningKey(
      SignedJWT token, List<ProviderKeys.Key> keys) {
    JWSHeader header = token.getHeader();
    JWKMatcher matcher =
        new JWKMatcher.Builder()
            .keyType(KeyType.forAlgorithm(header.getAlgorithm()))
            .keyID(header.getKeyID())
            .keyUses(KeyUse.SIGNATURE, null)
            .algorithms(header.getAlgorithm(), null)
            .build();
    for (ProviderKeys.Key candidate : keys) {
      if (matcher.matches(candidate.jwk()) && isSignedBy(token, candidate.jwk())) {
        return candidate;
      }
    }
    return null;
  }

  private static boolean isSignedBy(SignedJWT token, JWK jwk) {
    try {
      return jwk instanceof AsymmetricJWK asymmetric
          && token.verify(
              new DefaultJWSVerifierFactory()
                  .createJWSVerifier(token.getHeader(), asymmetric.toPublicKey()));
    } catch (JOSEException _) {
      // The key does not suit the algorithm, as with another curve.
      return false;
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
