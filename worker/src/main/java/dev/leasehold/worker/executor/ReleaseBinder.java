package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.Release;
import org.jspecify.annotations.Nullable;

/** Switches activations to the active release, and migrates their state if that requires it. */
final class ReleaseBinder {
  private final TurnClock clock;
  private final Turn turn;
  private final ReleaseCache releases;
  private final TurnRunner turns;

  ReleaseBinder(TurnClock clock, Turn turn, ReleaseCache releases, TurnRunner turns) {
    this.clock = clock;
    this.turn = turn;
    this.releases = releases;
    this.turns = turns;
  }

  /**
   * Moves {@code activation} to the active release between two turns. Returns false if a release
   * must be loaded first; the activation is woken afterwards.
   */
  boolean bindRelease(Activation activation) {
    int activeNumber = releases.getActiveNumber();
    if (!releases.requireRelease(activeNumber, activation)) {
      return false;
    }
    Release active = releases.findActiveRelease();
    int selectedNumber = active == null ? 0 : active.selectRelease(activation.objectId);
    if (!releases.requireRelease(selectedNumber, activation)) {
      return false;
    }
    // A canary that raises a stateVersion drops a reversal that its base release still needs.
    Release selected = releases.findRelease(selectedNumber);
    int reversingNumber = selected == null ? 0 : findReversingRelease(selected, activation);
    if (!releases.requireRelease(reversingNumber, activation)) {
      return false;
    }
    if (!activation.canMigrate()
        && !releases.requireRelease(
            releases.selectReleaseBeforeMigration(activation), activation)) {
      return false;
    }
    for (int number : activation.listUsedReleases()) {
      if (!releases.requireRelease(number, activation)) {
        return false;
      }
    }
    // Neither a migration nor the unloading of a release waits for these.
    UnloggedQueries.abandonQueries(activation);
    boolean wasTicking = activation.isTicking();
    boolean isFirstBinding = activation.getType() == null;
    TypeBinding type = releases.findType(selectedNumber, activation.objectId);
    activation.bindType(activeNumber, type);
    activation.getScript().setStoreConstraints(activation.registration);
    if (activation.mailbox.hasHeldInput()) {
      activation.resumeHeldInputs(clock.getNanoTime());
    }
    if (activation.quarantine != null) {
      activation.blockScripts(
          Failure.createScriptError(
              activation.objectId
                  + " is quarantined until "
                  + (activation.quarantine.isManual() ? "" : "a new release is deployed or ")
                  + "an operator lifts the quarantine: "
                  + activation.quarantine.reason()));
    } else if (type != null
        && (mayHaveLostDefinition(active, type, activation)
            || mayHaveLostDefinition(selected, type, activation))) {
      activation.blockScripts(
          Failure.createScriptError(
              "%s may have state of a lost release that defined stateVersion %d differently; it keeps its state until the latest scripts are deployed"
                  .formatted(activation.objectId, type.manifest.stateVersion())));
      // Publishes the status flag.
      turn.writeRecord(activation, 0);
    } else if (type != null) {
      int previousNumber = activation.getReleaseNumber();
      long version = activation.hasUsableState() ? activation.getLog().getVersion() : -1;
      convertState(activation, type, reversingNumber, isFirstBinding);
      ViewPublisher.separateReleases(activation, previousNumber, version, turn);
    }
    // A world that is imported while ticks are paused stays unchanged; the import has planned its
    // ticks.
    if (activation.isTicking()
        && !(wasTicking
            && activation.isFreshImport()
            && activation.registration.getSettings().ticksPaused())
        && !activation.isLogUnusable()) {
      saveTickInterval(activation);
    }

    return true;
  }

  /**
   * Logs that the bound release has added or removed ticks, or changed their interval. The shard
   * finds a new owner only for a ticking header, and that owner would catch up on an outdated plan.
   */
  private void saveTickInterval(Activation activation) {
    TypeBinding type = activation.getType();
    int intervalMillis = type == null ? 0 : type.manifest.tickIntervalMillis();
    if (intervalMillis == activation.getSchedule().getIntervalMillis()) {
      return;
    }
    if (intervalMillis == 0) {
      activation.getSchedule().cancelPlannedTick();
    } else {
      activation.planNextTick(clock.getWallTimeMillis());
    }
    turn.writeRecord(activation, 0);
  }

  private static boolean mayHaveLostDefinition(
      @Nullable Release release, TypeBinding type, Activation activation) {
    return release != null
        && activation.hasUsableState()
        && release.mayHaveLostDefinition(
            type.manifest.stateVersion(), activation.getReleaseNumber());
  }

  /** Returns the release whose reverse migrations {@code activation} needs, or 0. */
  private static int findReversingRelease(Release selected, Activation activation) {
    Release.Reversal reversal = selected.reversals().get(ObjectIds.getType(activation.objectId));
    return reversal != null
            && reversal.appliesTo(
                activation.getScript().getStateVersion(), activation.getReleaseNumber())
        ? reversal.release()
        : 0;
  }

  private void convertState(
      Activation activation, TypeBinding type, int reversingNumber, boolean isFirstBinding) {
    if (!activation.hasUsableState()
        || activation.getScript().getStateVersion() == type.manifest.stateVersion()) {
      activation.adoptRelease();
    } else if (!activation.canMigrate()) {
      // A hold would add to the delay of a failover, and is futile while a handler sleeps.
      boolean skipsHold = isFirstBinding || activation.getLog().findEarliestSleep() != null;
      long holdNanos = skipsHold ? 0 : MigrationWait.INITIAL_HOLD_NANOS;
      int waitingNumber = releases.selectReleaseBeforeMigration(activation);
      if (waitingNumber > activation.getReleaseNumber()) {
        activation.invalidateBinding();
        activation.bindType(
            releases.getActiveNumber(), releases.findType(waitingNumber, activation.objectId));
        activation.adoptRelease(waitingNumber);
      }
      TypeBinding ownType = releases.findType(activation.getReleaseNumber(), activation.objectId);
      int stateVersion = activation.getScript().getStateVersion();
      // The copy that replaces a lost release can have another stateVersion than its objects.
      if (ownType != null
          && ownType.manifest.stateVersion() != stateVersion
          && activation.hasSuspendedHandlers()) {
        activation.blockScripts(
            Failure.createScriptError(
                "%s has stateVersion %d, but its release %d has %d; it keeps its state until its stateVersion is deployed"
                    .formatted(
                        activation.objectId,
                        stateVersion,
                        ownType.releaseNumber,
                        ownType.manifest.stateVersion())));
        return;
      }
      activation.awaitMigration(
          ownType, new MigrationWait(activation.getScript(), clock.getNanoTime(), holdNanos));
    } else {
      turns.migrateState(activation, type, releases.findType(reversingNumber, activation.objectId));
    }
  }
}
