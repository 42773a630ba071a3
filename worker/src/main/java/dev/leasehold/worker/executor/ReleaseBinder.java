package dev.leasehold.worker.executor;

import dev.leasehold.script.ScriptFailure;
import java.util.ArrayList;
import java.util.List;

/** Moves an activation to the active release between two turns, and migrates its state. */
final class ReleaseBinder {
  private final ReleaseCache releases;
  private final TurnClock clock;
  private final Turn turn;
  private final HandlerRunner handlers;

  ReleaseBinder(ExecutorServices services, HandlerRunner handlers) {
    this.releases = services.releases();
    this.clock = services.clock();
    this.turn = services.turn();
    this.handlers = handlers;
  }

  boolean isBound(Activation activation) {
    return activation.boundRelease == releases.getActiveNumber()
        && !(activation.isAwaitingMigration && activation.getScript().getHandlerCount() == 0);
  }

  /** Returns false if a release must be loaded first; the activation is woken afterwards. */
  boolean bindRelease(Activation activation) {
    int activeNumber = releases.getActiveNumber();
    if (!releases.requireRelease(activeNumber, activation)) {
      return false;
    }
    for (int number : listUsedReleases(activation)) {
      if (!releases.requireRelease(number, activation)) {
        return false;
      }
    }
    TypeBinding type = releases.findType(activeNumber, activation.objectId);
    activation.boundRelease = activeNumber;
    activation.type = type;
    activation.isAwaitingMigration = false;
    activation.hasTickDelayedMigration = false;
    activation.blockingFailure = null;

    if (activation.mailbox.hasHeldInput()) {
      activation.runnableSinceNanos = clock.getNanoTime();
      activation.mailbox.restoreHeld();
    }
    if (activation.quarantine != null) {
      activation.blockingFailure =
          ScriptFailure.createScriptError(
              activation.objectId
                  + " is quarantined until a new release is deployed or an operator lifts the quarantine: "
                  + activation.quarantine.reason());
    } else if (type == null
        || !activation.exists
        || activation.getScript().getStateVersion() == type.manifest.stateVersion()) {
      adoptRelease(activation);
    } else if (activation.getScript().getHandlerCount() > 0) {
      activation.type = releases.findType(activation.release, activation.objectId);
      activation.isAwaitingMigration = true;
    } else {
      migrateState(activation, type);
    }
    return true;
  }

  /** Lists the releases that the suspended handlers of a loaded activation keep in use. */
  static List<Integer> listUsedReleases(Activation activation) {
    if (activation.getScript().getHandlerCount() == 0) {
      return List.of();
    }
    // While a migration waits, the calls that these handlers depend on run the object's release.
    List<Integer> numbers = new ArrayList<>(List.of(activation.release));
    activation.getScript().listHandlers().forEach(handler -> numbers.add(handler.release()));
    return numbers;
  }

  private void migrateState(Activation activation, TypeBinding type) {
    int stateVersion = activation.getScript().getStateVersion();
    turn.begin(activation);
    ScriptFailure failure =
        stateVersion > type.manifest.stateVersion()
            ? ScriptFailure.createScriptError("The stored stateVersion is the higher one")
            : handlers
                .startRootHandler(type.migration, HandlerRunner.NO_ARGUMENTS, ReplyAddress.NONE)
                .failure();
    if (failure == null) {
      adoptRelease(activation);
    }
    turn.finish();
    if (failure != null) {
      activation.blockingFailure =
          ScriptFailure.createScriptError(
              "%s cannot be migrated from stateVersion %d to %d, and keeps its state until a corrected release is deployed: %s"
                  .formatted(
                      activation.objectId,
                      stateVersion,
                      type.manifest.stateVersion(),
                      failure.message()));
      // Publishes the status flag. A record outside a turn leaves the object's version unchanged.
      turn.writeRecord(activation, 0);
    }
  }

  private static void adoptRelease(Activation activation) {
    TypeBinding type = activation.type;
    if (type != null) {
      activation.release = type.release;
      // An object whose type has lost its tick function stays active, so a rollback resumes it.
      if (activation.exists && type.hasTick() && !activation.getSchedule().isStopped()) {
        activation.setTicking(true);
      }
    }
  }
}
