package dev.leasehold.gateway.auth;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;

/**
 * The verified claims of a token.
 *
 * @param subject what scripts see as {@code ctx.caller}; for a player, the ID of its own object
 * @param keyId the ID of the key that signed the token
 */
public record Principal(Role role, String subject, long expiresAtMillis, String keyId) {
  /** Throws an {@link ApiException} unless the role is {@code admin}. */
  public void requireAdmin() {
    if (role != Role.ADMIN) {
      throw new ApiException(ErrorCode.FORBIDDEN, "this request requires the admin role");
    }
  }
}
