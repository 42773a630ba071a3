package dev.leasehold.object.exchange;

import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.object.ObjectEvent;
import dev.leasehold.script.ScriptInstance;
import java.util.List;

/**
 * What an exchange's call has done, stored with the vote. The lock keeps the object as the call saw
 * it, so the settlement needs no script and cannot fail.
 *
 * @param changes see {@link ScriptInstance#applyCallChanges}
 * @param effects in the script's order
 */
public record PreparedCall(byte[] changes, List<Effect> effects) {
  /** One call of a function of {@code ctx}. Byte arrays are UTF-8 JSON. */
  public sealed interface Effect {}

  @Tag(0)
  public record Send(List<String> targets, String method, byte[] arguments) implements Effect {}

  @Tag(1)
  public record Emit(ObjectEvent event) implements Effect {}

  @Tag(2)
  public record Publish(String topic, byte[] data) implements Effect {}

  @Tag(3)
  public record ChangeBalance(String currency, long difference) implements Effect {}

  @Tag(4)
  public record SetTimer(ObjectTimer timer) implements Effect {}

  @Tag(5)
  public record CancelTimer(String name) implements Effect {}

  @Tag(6)
  public record SetTicking(boolean isTicking) implements Effect {}

  @Tag(7)
  public record SendSignal(List<String> targets, String name, byte[] arguments) implements Effect {}

  /** Applies the mints and burns, and returns whether there is any. */
  boolean applyBalanceChanges(AssetLedger ledger) {
    boolean hasChange = false;
    for (Effect effect : effects) {
      if (effect instanceof ChangeBalance(String currency, long difference)) {
        ledger.adjustBalance(currency, difference);
        hasChange = true;
      }
    }
    return hasChange;
  }

  /**
   * Changes the state and the schedule of an object's copy, whose balances {@link CutSettlement}
   * has settled. Messages and events are omitted.
   */
  public void applyToCopy(ObjectLog log) {
    log.getScript().applyCallChanges(changes);
    Schedule schedule = log.getSchedule();
    for (Effect effect : effects) {
      switch (effect) {
        case SetTimer(ObjectTimer timer) -> schedule.setTimer(timer);
        case CancelTimer(String name) -> schedule.removeTimer(name);
        case SetTicking(boolean isTicking) -> schedule.setStopped(!isTicking);
        case Send _, SendSignal _, Emit _, Publish _, ChangeBalance _ -> {}
      }
    }
  }
}
