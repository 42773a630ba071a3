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

  /** Runs a synchronous method or query of {@code item}, whose result reaches {@code commit}. */
  @Tag(285)
  record Call(String item, String method, String argumentsJson) implements ObjectLeg {
    /** Names the leg in an error message. */
    public String describe() {
      return "The plan's call of " + method + " on " + item;
    }
  }
}
