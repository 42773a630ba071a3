package dev.leasehold.protocol.asset;

import dev.leasehold.protocol.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * An exchange leg that concerns the object {@code item} itself, which is locked from its vote until
 * the decision reaches it.
 */
public sealed interface ObjectLeg {
  String item();

  @Tag(0)
  record Creation(String item, @Nullable String holder, String argumentsJson)
      implements ObjectLeg {}

  @Tag(1)
  record Destruction(String item, String holder) implements ObjectLeg {}

  /**
   * Requires that state, inventory and balances of {@code item} are those of {@code objectVersion}.
   */
  @Tag(2)
  record VersionCheck(String item, String holder, long objectVersion) implements ObjectLeg {}
}
