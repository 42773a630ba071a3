package dev.leasehold.gateway.auth;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import org.jspecify.annotations.Nullable;

/**
 * The verified claims of a token.
 *
 * @param subject what scripts see as {@code ctx.caller}; for a player, the ID of its own object
 * @param keyId the ID of the key that signed the token, or of its identity provider
 * @param publicKeyThumbprint identifies the provider's key that signed the token; otherwise null
 */
public record Principal(
    Role role,
    String subject,
    long expiresAtMillis,
    String keyId,
    @Nullable String publicKeyThumbprint) {
  /** Describes a token that was signed with a shared key. */
  public Principal(Role role, String subject, long expiresAtMillis, String keyId) {
    this(role, subject, expiresAtMillis, keyId, null);
  }

  Principal withPublicKey(String thumbprint) {
    return new Principal(role, subject, expiresAtMillis, keyId, thumbprint);
  }

  /** Throws an {@link ApiException} unless the role is {@code admin}. */
  public void requireAdmin() {
    if (role != Role.ADMIN) {
      throw new ApiException(ErrorCode.FORBIDDEN, "this request requires the admin role");
    }
  }
}
