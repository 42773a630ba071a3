package dev.leasehold.protocol.release;

import org.jspecify.annotations.Nullable;

/** The objects on which a player token may use a method. */
public enum PlayerAccess {
  ANY,
  /** Only the object that is the token's subject. */
  SELF;

  /** The reason of {@code forbidden} if only the release that the object runs denies the access. */
  public static final String REFUSAL_REASON = "release_differs";

  /** {@code access} is null for a member that {@code playerAccess} does not list. */
  public static boolean isPermitted(
      @Nullable PlayerAccess access, @Nullable String subject, String objectId) {
    return access == ANY || (access == SELF && objectId.equals(subject));
  }
}
