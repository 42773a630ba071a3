package dev.leasehold.gateway.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies access tokens: HS256 JWTs with the header {@code kid} and the claims {@code
 * sub}, {@code role} and {@code exp}.
 */
public final class Tokens {
  /** Longer tokens are refused before parsing. */
  public static final int MAX_TOKEN_LENGTH = 4096;

  /** The limit on a subject, and on a caller that a service names, in UTF-16 units. */
  public static final int MAX_SUBJECT_LENGTH = 256;

  public static final Duration MAX_LIFETIME = Duration.ofDays(3650);

  /** How far an issuer's clock may be ahead of ours before its {@code nbf} claim is refused. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(60);

  /** The only audience that a token signed with a shared key may name. */
  private static final String AUDIENCE = "leasehold";

  private static final String ROLE_CLAIM = "role";
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private Tokens() {}

  /**
   * Returns the key with which the cluster signs. Keys with a lower role belong to login servers,
   * and may be removed independently.
   */
  public static TokenKey selectSigningKey(List<TokenKey> keys) {
    return keys.stream().filter(key -> key.maxRole() == Role.ADMIN).toList().getLast();
  }

  /** Returns why a token with {@code role} cannot have {@code subject}, or null if it can. */
  public static @Nullable String findSubjectError(Role role, String subject) {
    if (role == Role.PLAYER && !ObjectIds.isValid(subject)) {
      return "a player's subject must be the ID of its object, such as player/ann";
    }
    return subject.isEmpty() || subject.length() > MAX_SUBJECT_LENGTH
        ? "subject must have 1 to " + MAX_SUBJECT_LENGTH + " characters"
        : null;
  }

  /** Returns a token that expires at {@code now + lifetime}. */
  public static String issue(
      TokenKey key, Role role, String subject, Instant now, Duration lifetime) {
    if (!key.maxRole().includes(role)) {
      throw new IllegalArgumentException(describeExcessRole(key, role));
    }
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256)
                .type(JOSEObjectType.JWT)
                .keyID(key.id())
                .build(),
            new JWTClaimsSet.Builder()
                .subject(subject)
                .claim(ROLE_CLAIM, role.getExternalName())
                .issueTime(Date.from(now))
                .expirationTime(Date.from(now.plus(lifetime)))
                .build());
    try {
      token.sign(new MACSigner(key.secret()));
    } catch (JOSEException error) {
      throw new IllegalStateException("cannot sign with key " + key.id(), error);
    }
    return token.serialize();
  }

  /**
   * Returns the claims of {@code token}.
   *
   * @throws ApiException with {@code unauthenticated}, and a message that omits the token, unless
   *     one of {@code keys} signed it and it is valid at {@code now}
   */
  public static Principal verify(String token, List<TokenKey> keys, Instant now) {
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw createError("token is longer than " + MAX_TOKEN_LENGTH + " characters");
    }
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      if (!JWSAlgorithm.HS256.equals(jwt.getHeader().getAlgorithm())) {
        requireWellFormedClaims(jwt);
        throw createError(
            "token header alg must be HS256, unless iss and aud match an identity provider");
      }
      TokenKey key = findKey(keys, jwt.getHeader().getKeyID());
      if (key == null || key.provider() != null || !jwt.verify(new MACVerifier(key.secret()))) {
        throw createError("token is not signed by a current key of this cluster");
      }
      return readClaims(jwt, key, now);
    } catch (ApiException error) {
      throw error;
    } catch (ParseException | JOSEException | RuntimeException error) {
      // The parser's message may quote the token. It also throws unchecked exceptions on bad input.
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED, "token is not a well-formed JWT with a known role", error);
    }
  }

  /** A token with malformed claims matches no identity provider, whatever its iss and aud. */
  private static void requireWellFormedClaims(SignedJWT token) {
    try {
      token.getJWTClaimsSet();
    } catch (ParseException error) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED,
          "token has malformed claims: iss, sub, aud and jti must be strings, and exp, nbf and iat"
              + " numbers",
          error);
    }
  }

  static @Nullable TokenKey findKey(List<TokenKey> keys, @Nullable String keyId) {
    for (TokenKey key : keys) {
      if (key.id().equals(keyId)) {
        return key;
      }
    }
    return null;
  }

  /**
   * Returns the claim {@code sub}, unless parsing may have made it equal to another one: the parser
   * rounds numbers beyond 64 bits, and replaces malformed UTF-8.
   */
  static @Nullable String readSubject(SignedJWT token) {
    return switch (token.getPayload().toJSONObject().get("sub")) {
      case null -> null;
      case Long number -> number.toString();
      case String text when text.indexOf(REPLACEMENT_CHARACTER) < 0 -> text;
      default ->
          throw createError("token claim sub must be a string in UTF-8, or a 64-bit integer");
    };
  }

  private static Principal readClaims(SignedJWT token, TokenKey key, Instant now)
      throws ParseException {
    JWTClaimsSet claims = token.getJWTClaimsSet();
    if (!claims.getAudience().isEmpty() && !claims.getAudience().contains(AUDIENCE)) {
      throw createError("token claim aud must be absent or include \"" + AUDIENCE + "\"");
    }
    String subject = readSubject(token);
    String roleName = claims.getStringClaim(ROLE_CLAIM);
    if (subject == null || roleName == null || claims.getExpirationTime() == null) {
      throw createError("token must have the claims sub, role and exp");
    }
    return createPrincipal(Role.parse(roleName), subject, token, key, now);
  }

  /** Applies the rules for every token whose signature is verified and whose claims have exp. */
  static Principal createPrincipal(
      Role role, String subject, SignedJWT token, TokenKey key, Instant now) {
    String subjectError = findSubjectError(role, subject);
    if (subjectError != null) {
      throw createError("token claim sub is invalid: " + subjectError);
    }
    Map<String, Object> claims = token.getPayload().toJSONObject();
    Instant expiresAt = readTime(claims, "exp");
    if (!now.isBefore(expiresAt)) {
      throw createError("token expired at " + expiresAt);
    }
    if (expiresAt.isAfter(now.plus(MAX_LIFETIME).plus(MAX_CLOCK_SKEW))) {
      throw createError(
          "token claim exp (%d) is more than %d days ahead; its unit is seconds, not milliseconds"
              .formatted(expiresAt.getEpochSecond(), MAX_LIFETIME.toDays()));
    }
    Instant notBefore = readTime(claims, "nbf");
    if (now.plus(MAX_CLOCK_SKEW).isBefore(notBefore)) {
      throw createError("token is not valid before " + notBefore);
    }

    if (!key.maxRole().includes(role)) {
      throw createError(describeExcessRole(key, role));
    }
    return new Principal(role, subject, expiresAt.toEpochMilli(), key.id());
  }

  /**
   * Returns the claim {@code name}, or {@link Instant#MIN} if it is absent. The conversion to
   * milliseconds in {@link JWTClaimsSet} can overflow.
   */
  private static Instant readTime(Map<String, Object> claims, String name) {
    return claims.get(name) instanceof Number seconds
        ? Instant.ofEpochSecond(
            Math.clamp(
                seconds.longValue(), Instant.MIN.getEpochSecond(), Instant.MAX.getEpochSecond()))
        : Instant.MIN;
  }

  private static String describeExcessRole(TokenKey key, Role role) {
    return "role (%s) exceeds the highest role of key %s (%s)"
        .formatted(role.getExternalName(), key.id(), key.maxRole().getExternalName());
  }

  static ApiException createError(String message) {
    return new ApiException(ErrorCode.UNAUTHENTICATED, message);
  }
}
