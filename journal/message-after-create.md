# Messages to a new item were lost after a reload

**Found by** a model testing exchanges. A smith started `ctx.create`, was reloaded by a refusal, and then sent to the item. 4 of 40
sends vanished without a dead letter, and 12 of 40 calls never returned.

**Cause.** `ExchangeState` derives an index of the creations whose `Create` is unsent, and defers messages behind them. Only the
phase `CREATING` removed a creation from it. A snapshot restates just the current phase, so a creation that was loaded in `SETTLING`
stayed in the index, collected messages and ended without sending them.

**Fix.** Every decided phase removes the creation. An exchange that ends also sends the messages that it still has, which delivers
those in logs of 0.3.0. It has no cost.

**Tests.** `DeferredMessageTest`. `ExchangeInterleavingTest` and `ObjectLogTest` compared a few getters after a reload. They now compare
every field of the live and the loaded exchange agent, ledger and schedule by reflection (`FieldValues`), derived ones included.
That found one more, harmless difference: an undone arrival used up an inventory sequence number only in memory. It no longer does.
