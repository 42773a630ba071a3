package dev.leasehold.worker.executor;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.protocol.shard.ObjectFlags;

/**
 * Runs the messages that a turn has sent to objects of its own registration at once, as further
 * turns of its {@link TurnGroup}. A message that cannot run now is logged like any other. See
 * journal/decisions/execution/local-delivery.md.
 */
final class LocalDelivery {
  // A group that has reached one of these limits delivers nothing more.
  private static final int MAX_TURN_COUNT = 32;
  private static final int MAX_BYTES = 256 << 10;
  private static final long MAX_NANOS = 5_000_000;

  private final TurnClock clock;
  private final TurnGroup group;
  private final TurnRunner turns;
  private final ReleaseCache releases;
  private final RetainedLogLimit logLimit;

  LocalDelivery(
      TurnClock clock,
      TurnGroup group,
      TurnRunner turns,
      ReleaseCache releases,
      RetainedLogLimit logLimit) {
    this.clock = clock;
    this.group = group;
    this.turns = turns;
    this.releases = releases;
    this.logLimit = logLimit;
  }

  /** Call this after a group's first turn. */
  void deliverMessages() {
    long startNanos = clock.getNanoTime();
    int turnCount = 1;
    while (group.hasLocalMessage()) {
      TurnGroup.LocalMessage local = group.takeLocalMessage();
      Activation sender = local.sender().getActivation();
      boolean canRun =
          turnCount < MAX_TURN_COUNT
              && clock.getNanoTime() - startNanos < MAX_NANOS
              && sender.quarantine == null
              && canRunAtOnce(local.target())
              && !mustFollowExchanges(local)
              && !group.hasLoggedMessageAfter(local.target())
              && MessageOrder.keepsOrder(
                  sender,
                  local.target(),
                  local.message(),
                  getMinBatchNumber(sender, local.target()));
      if (canRun && turnCount == 1) {
        group.mergeTurn();
      }
      if (canRun && group.getByteCount() < MAX_BYTES) {
        turnCount++;
        MessageOrder.recordLocalDelivery(sender, local.target());
        turns.runLocalMessage(local);
        group.mergeTurn();
      } else {
        group.logLocalMessage(local);
      }
    }
  }

  /**
   * After a failover, a message is logged first, so that a crash is blamed on its receiver. The
   * result then is a batch that is never committed. See {@link Activation#getRecoveryFlags}.
   */
  private static long getMinBatchNumber(Activation sender, Activation target) {
    return (sender.getRecoveryFlags() | target.getRecoveryFlags())
        * (Long.MAX_VALUE / ObjectFlags.RECOVERING);
  }

  /** Returns whether the target's exchanges could hold {@code local} back, or have earlier work. */
  private boolean mustFollowExchanges(TurnGroup.LocalMessage local) {
    Activation target = local.target();
    ExchangeAgent exchanges = target.getLog().getExchanges();
    if (!(local.message() instanceof ObjectMessage.ExchangeMessage)) {
      return exchanges.hasOpenWork();
    }
    // A tick that is due after a lock precedes the next vote.
    return exchanges.mayHavePendingTurn()
        || (target.mailbox.isAfterLock() && turns.getScheduleDelayMillis(target) <= 0);
  }

  /**
   * Returns whether a visit of {@code target} would go straight to its mailbox, and hold nothing.
   */
  private boolean canRunAtOnce(Activation target) {
    return target.isLoaded()
        && target.quarantine == null
        && target.registration.canRunTurns()
        && target.isBoundTo(releases.getActiveNumber())
        && !target.isAwaitingMigration()
        && target.getBlockingFailure() == null
        && !target.isDeactivationRequested()
        && !target.getScript().needsReplay()
        && target.getScript().findDeferredHandler() == 0
        && !logLimit.needsCheck(target)
        && SessionHooks.findSessionToBegin(target) == null;
  }
}
