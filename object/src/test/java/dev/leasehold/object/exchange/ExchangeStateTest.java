package dev.leasehold.object.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.leasehold.object.inventory.AssetLedger;
import org.junit.jupiter.api.Test;

class ExchangeStateTest {
  @Test
  void snapshotEndsPriorityOfExchangeThatOnlyTheEarlierLogHas() {
    ExchangeState state = new ExchangeState("shop/1", new AssetLedger(), 0);
    ExchangeId endedId = new ExchangeId(1, "shop/1", 1);
    ExchangeId youngerId = new ExchangeId(2, "shop/1", 2);
    Exchange.Request request =
        new Exchange.Request(endedId, new OperationId(1, 0), Exchange.Kind.PLAN, new byte[0]);
    state.applyChange(
        new ExchangeChange.BeginAttempt(request, 5, /* planChangeCount= */ 4, Plans.NO_LEGS));
    assertEquals(endedId, state.findPriorityExchange(youngerId));

    state.applyChange(new ExchangeChange.Reset(1));

    assertNull(state.findPriorityExchange(youngerId));
  }
}
