package dev.leasehold.gateway.auth;

import dev.leasehold.protocol.auth.Role;

/**
 * The verified claims of a token.
 *
 * @param subject what scripts see as {@code ctx.caller}; for a player, the ID of its own object
 * @param keyId the ID of the key that signed the token
 */
public record Principal(Role role, String subject, long expiresAtMillis, String keyId) {}
