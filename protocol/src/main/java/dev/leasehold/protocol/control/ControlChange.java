package dev.leasehold.protocol.control;

import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logged change of the control group's state. */
public sealed interface ControlChange {
  /**
   * Stores a release under the next number, whatever number {@code release} carries. Answered with
   * {@link ControlResponse.ReleaseAdded}.
   *
   * @param restoredRelease the target of a rollback, or 0; null before format version 3
   */
  @Tag(0)
  record AddRelease(
      Release release,
      long timeMillis,
      String description,
      @Added @Nullable Integer restoredRelease)
      implements ControlChange {
    public AddRelease(Release release, long timeMillis, String description) {
      this(release, timeMillis, description, 0);
    }
  }

  /**
   * Refused if a higher release is active, or if a type's state version would fall without a
   * reversal.
   *
   * @param previousRelease the release from which the canary and the reversals were derived. If
   *     this or the active release has either, or this is a rollback, it must still be the active
   *     one
   */
  @Tag(1)
  record ActivateRelease(int number, @Added int previousRelease) implements ControlChange {
    public ActivateRelease(int number) {
      this(number, 0);
    }
  }

  /** The leader sets {@code timeMillis} before it logs this. It is 0 before format version 4. */
  @Tag(2)
  record SetTicksPaused(boolean isPaused, @Added long timeMillis) implements ControlChange {
    public SetTicksPaused(boolean isPaused) {
      this(isPaused, 0);
    }
  }

  /** {@code method} has the form {@code type.method}. */
  @Tag(3)
  record SetMethodDisabled(String method, boolean isDisabled) implements ControlChange {}

  @Tag(4)
  record AddTokenKey(TokenKey key) implements ControlChange {}

  /** Refused for the last key that can sign admin tokens. */
  @Tag(5)
  record RemoveTokenKey(String keyId) implements ControlChange {}

  /** Replaces the registry entries with the names of {@code nodes}, and removes others. */
  @Tag(6)
  record UpdateNodes(List<NodeInfo> nodes, List<String> removedNames) implements ControlChange {}

  /** Proposed by the leader when workers have joined or left. */
  @Tag(110)
  record AssignCells(CellAssignment cells) implements ControlChange {}

  /** Proposed by the leader before and after each change of the shards. */
  @Tag(220)
  record SetShardPlan(ShardPlan plan) implements ControlChange {}

  /** An archive has the cut of {@code timeMillis} on disk. */
  @Tag(315)
  record RecordArchivedCut(long timeMillis) implements ControlChange {}

  /** Proposed by the leader once every registered node supports {@code version}. */
  @Tag(20)
  record ActivateFormat(int version) implements ControlChange {}

  /**
   * Raises the world's restore ID, because consumers may have read past an imported export.
   *
   * @param eventNumberOffset above every number of the exported world; it is adopted if it is
   *     higher
   * @param exportDigest identifies the export; a change with that of an earlier one has no effect
   * @param disabledMethods those of the exported world; the active release need not have them
   */
  @Tag(30)
  record RecordImport(
      long timeMillis,
      @Added long eventNumberOffset,
      @Added @Nullable String exportDigest,
      @Added List<String> disabledMethods)
      implements ControlChange {}

  /**
   * Continues from a shard's {@code settings} if they are newer than the control group's, which has
   * then lost entries. Each lost release becomes a copy of the active one.
   */
  @Tag(61)
  record AdoptSettings(WorldSettings settings, long timeMillis) implements ControlChange {}

  /**
   * Raises the event numbers and the restore ID after an accepted data loss, because clients may
   * have read events and feed entries of the lost writes.
   */
  @Tag(62)
  record RecordDataLoss(long timeMillis) implements ControlChange {}

  /** Raises the settings version, so that every shard gets the outcome of a recovery. */
  @Tag(63)
  record RepublishSettings() implements ControlChange {}
}
