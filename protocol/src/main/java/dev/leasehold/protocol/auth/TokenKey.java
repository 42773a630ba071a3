package dev.leasehold.protocol.auth;

import dev.leasehold.protocol.codec.Added;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An HMAC-SHA256 key that signs access tokens, or the keys of an identity provider.
 *
 * @param id the {@code kid} header of the tokens that this key signs
 * @param secret at least 32 bytes
 * @param maxRole the highest role accepted in those tokens, so that a login server's key cannot
 *     issue admin tokens
 * @param provider if set, tokens are verified with its keys, and {@code secret} is unused
 */
public record TokenKey(
    String id, byte[] secret, Role maxRole, @Added @Nullable IdentityProvider provider) {
  private static final int MIN_SECRET_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  public TokenKey {
    if (secret.length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "secret length (%d) must be at least %d".formatted(secret.length, MIN_SECRET_BYTES));
    }
  }

  public TokenKey(String id, byte[] secret, Role maxRole) {
    this(id, secret, maxRole, null);
  }

  /** Returns a key with a random ID that stands for the keys of {@code provider}. */
  public static TokenKey createForProvider(IdentityProvider provider) {
    TokenKey key = generate(Role.PLAYER);
    return new TokenKey(key.id, key.secret, key.maxRole, provider);
  }

  /** Returns a key with a random ID and secret. */
  public static TokenKey generate(Role maxRole) {
    byte[] secret = new byte[MIN_SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return new TokenKey(HexFormat.of().toHexDigits(RANDOM.nextInt()), secret, maxRole);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "TokenKey[id=" + id + ", maxRole=" + maxRole + "]";
  }
}
