package dev.leasehold.protocol.auth;

import java.util.Locale;

/** What a token permits, in ascending order: each role includes the ones before it. */
public enum Role {
  /** Only the methods and subscriptions that a type's {@code playerAccess} lists. */
  PLAYER,
  /** Any call or subscription, also on behalf of another caller. */
  SERVICE,
  /** Everything, including inspection and operations. */
  ADMIN;

  /** Returns whether this role permits everything that {@code other} permits. */
  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** Returns the name used in tokens and on the command line. */
  public String getExternalName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the role whose external name is {@code name}.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static Role parse(String name) {
    for (Role role : values()) {
      if (role.getExternalName().equals(name)) {
        return role;
      }
    }
    throw new IllegalArgumentException("role (" + name + ") must be admin, service or player");
  }
}
