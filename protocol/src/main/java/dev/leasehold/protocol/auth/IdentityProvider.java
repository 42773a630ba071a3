package dev.leasehold.protocol.auth;

/**
 * An OpenID Connect or similar provider whose tokens are accepted as those of players.
 *
 * @param jwksUrl where it publishes its public keys, as a JSON Web Key Set
 * @param issuer the required claim {@code iss}
 * @param audience a required member of the claim {@code aud}
 * @param subjectPrefix precedes the claim {@code sub} in the player's object ID
 */
public record IdentityProvider(
    String jwksUrl, String issuer, String audience, String subjectPrefix) {}
