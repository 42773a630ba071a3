package dev.leasehold.protocol.asset;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;
import java.util.Map;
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

  /**
   * Replaces the state and balances of {@code item} with archived ones. Only an operator's request
   * has such legs, and then no other object leg.
   *
   * @param revival null unless the object is destroyed
   */
  @Tag(315)
  record Restoration(
      String item,
      String stateJson,
      int stateVersion,
      Map<String, Long> balances,
      @Nullable Revival revival)
      implements ObjectLeg {}

  /** A move without a giver takes the object to {@code holder}, with {@code moveCount}. */
  record Revival(
      @Nullable String holder, long moveCount, List<Timer> timers, boolean hasStoppedTicks) {}

  record Timer(String name, long dueTimeMillis, String method, String argumentsJson) {}

  /** Runs a synchronous method or query of {@code item}, whose result reaches {@code commit}. */
  @Tag(285)
  record Call(String item, String method, String argumentsJson) implements ObjectLeg {
    /** Names the leg in an error message. */
    public String describe() {
      return "The plan's call of " + method + " on " + item;
    }
  }
}
