# Bugs found for 0.4.0: exchanges

## A quarantined object kept deciding exchanges

**Found by** a model testing exchanges.

**Symptom.** A bank with 400 open payments decided 399 of them after `quarantine add`.

**Cause.** Votes must reach a quarantined object, so that exchanges end. Hooks checked for the quarantine, but the plan and `commit` did not.

**Fix.** In quarantine, a plan fails without running. Every decision follows a run of the plan in the same turn, so no `commit` runs either.
The exchange is aborted, and its handler gets the rejection when the quarantine ends. Holding the votes back would have kept the other
participants' items reserved or locked.

**Cost.** A quarantine aborts the object's undecided exchanges with `script_error`.

**Test.** `BlockedExchangeTest.quarantinedInitiatorDecidesNoExchange`.

## Overlapping deposits starved a withdrawal

**Found by** a model testing exchanges under load.

**Symptom.** A bank had `canGive` and `onReceived`. While 20 objects kept depositing, a withdrawal waited for 22 s, until they stopped.

**Cause.** The withdrawal's hook needs a moment without other reservations. Deposits ask no hook, so each overtook the waiting withdrawal.

**Fix.** A leg that needs no exclusive reservation yields to an older request that waits for one, as a pin yields to a waiting move.

**Cost.** Each such exchange needs another attempt.

**Test.** `ExchangeAgentTest.legWithoutHookDoesNotOvertakeOlderWaiterWithHook`.

## A commit that was ended by force left its object unusable

**Found by** a model testing exchanges.

**Symptom.** A shop with two open purchases had a `commit` whose allocation exceeded the heap. No deployment, `handlers cancel` or
`quarantine release` repaired it, and the buyer's gold stayed reserved.

**Cause.** The second `commit` [ran in quarantine](exchanges.md#a-quarantined-object-kept-deciding-exchanges), and a failure there is taken for a damaged log. After a
deployment, the executor found no function for a handler of an earlier release, or for a session hook. It then saved no handler ID with the
quarantine, so the handler was never failed.

**Fix.** No script runs in quarantine. A resumed handler's function is looked up in the handler's own release, and among the hooks too.

**Cost.** None.

**Tests.** `BlockedExchangeTest.abandonedStepFailsHandlerOfEarlierRelease` and `quarantinedInitiatorDecidesNoExchange`.

## One refused exchange disabled `onGiven`, while exchanges kept committing

**Found by** a model testing the fix for [slow hooks](exchanges.md#slow-hooks-over-many-legs-stalled-an-executor).

**Symptom.** A vault's `onGiven` counted withdrawals, and its `canGive` limited them to 5,000. After an exchange of 3,000 legs had passed the hooks'
shared CPU limit, every `onGiven` became a dead letter for 3 minutes, and 10,000 were withdrawn.

**Cause.** The overrun was charged to the hook that ran last, which is mostly a provisional `onGiven`. That hook runs after the decision, so its empty budget refused nothing.

**Fix.** The overrun is charged to `canGive` or `canReceive`. A type with either also refuses a leg whose `onGiven` or `onReceived` has no budget, whatever used it up.

**Cost.** Such exchanges are refused until the budget has refilled. Before, they committed and left dead letters.

**Tests.** `SlowHooksTest.capacityStaysStrictAfterProvisionalRunsExceedTheLimit` and `OverrunTest.refusesLegWhoseSettlementHookHasNoBudget`.

## A leg without a hook changed what another exchange's hook had read

**Found by** a model reading the exchange code, and reproduced by another in a unit test.

**Symptom.** A type accepts arrows only while it has a bow, and has no `canGive`. After its `canReceive` had accepted an arrow, another
exchange took the bow before the first was decided.

**Cause.** A hook that read the inventory waited for earlier reservations, but later requests waited for it only if their own hooks read it too.

**Fix.** Such a reservation is stored as exclusive, and blocks every other move and transfer of the object.

**Cost.** Those legs wait for one decision, under the usual wait-die rule. `AddReservation` has a new field.

**Test.** `ExchangeAgentTest.legWithoutHookWaitsForReservationWhoseHookHasReadTheInventory`.

## Messages to a new item were lost after a reload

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

## A destroyed object could mint

Found by a model testing scripts.

**Symptom.** `await ctx.destroy(); ctx.balances.mint("gold", 5)` succeeded, although no object could ever spend that gold. So did a mint in the `commit()` of a plan that destroys its own object.

**Cause.** Only the destruction checked that the object holds nothing, and its handler continues afterwards.

**Fix.** Such a mint throws. The check is part of the logged observation of the balance's capacity, so earlier logs replay unchanged.

**Cost.** None.

**Tests.** `MessagingTest.destroyedObjectCannotMint` and `commitCannotMintIfItsExchangeDestroysTheObject`.

## An earlier exchange's hooks counted toward the next one's CPU limit

**Found by** a model testing the [limit on hooks](exchanges.md#slow-hooks-over-many-legs-stalled-an-executor). Another reproduced it in the simulator.

**Symptom.** While 99 `onGiven` of a settled exchange were pending, a timer created an item in the same holder. All 99 ran provisionally before its `canReceive`,
within the creation's 4 s. Slow ones would have refused it.

**Cause.** Pending hooks precede an object's inputs, but not its ticks and timers, and an initiator that needs no vote checks its own legs at once.

**Fix.** If several hooks are pending, the initiator waits until they have run, each in a turn of its own.

**Cost.** Such an exchange is decided that much later.

**Test.** `SlowHooksTest.pendingHooksOfAnEarlierExchangeDoNotRunProvisionally`.

## A plan created the ledger feed as an item

**Found by** a model testing exchanges, and reproduced by another in the simulator.

**Symptom.** `creates: [{item: "leasehold-feed/ledger", holder}]` applied. The feed then had a holder, which may destroy its items.

**Cause.** Legs accepted the runtime's types like any other, also as receivers.

**Fix.** Creating such an object, or giving it anything, is refused with `invalid_move`. What one already holds can still be taken.

**Cost.** None.

**Test.** `ExchangeIsolationTest.refusesLegWithRuntimeObject`.

## An endless plan used up no overrun budget

**Found by** a model testing exchanges.

**Symptom.** Each of six calls whose plan looped for ever ran until the CPU limit. With the loop in the method, the third failed at once.

**Cause.** The result of a plan or `commit` did not say that a limit had stopped it.

**Fix.** It does, and the executor charges the handler's function, as for any other step.

**Cost.** None.

**Test.** `OverrunTest.chargesExchangeCallbackToItsMethod`.

## A player created objects other than its own

**Found by** two models, testing clients and the core.

**Symptom.** A player sent a query that looked at a missing chest, and at once called the chest's `loot`. The chest was created, and its
`init` minted 100 gold. That worked for 71 of 80 invented IDs.

**Cause.** Only the shard distinguished a call that may create its object from one that may not. It must deliver the latter whenever
another input, a planned creation or an import might create the object first. The executor then checked only `autoCreate`.

**Fix.** The executor answers `not_found` to a player's call to an absent object other than its own, in the turn that would run `init`.
That covers every reason for which the shard delivers such a call. The call ID stays unused.

**Cost.** None.

**Test.** `PlayerCreationTest`.

## A reload quarantined an object with contended exchanges

**Found by** a model checking the history of a load with moves and faults.

**How it showed.** After a move, a shop whose sales changed each other's plans was quarantined with "has no open exchange with sequence N".

**Cause.** A snapshot replaces its record's other changes, including the end of an exchange. While it is unfinished, a load also reads the earlier log.
`Reset` then removed that exchange, but not its entry in the index of exchanges with priority. That index was new in 0.4.0.

**Fix.** `Reset` clears the index. By reading, it already cleared the other indexes, directly or by ending the reservations. No cost.

**Test.** `ExchangeStateTest`.

## An item that exchanges kept requiring ran nothing

**Found by** a model reading the exchange code, and reproduced by another in the simulator.

**Symptom.** Eight loops required one item at its version. In 600 ms the item ran none of its six ticks.

**Cause.** When a lock ended, the next waiting exchange came before calls, ticks and timers, and locked the item again.

**Fix.** After a lock, the inputs that it held back run first, and then one due tick, timer or sleep.

**Cost.** The next exchange waits for those turns. That tick takes no tick credit.

**Test.** `ExchangeIsolationTest.itemRunsCallsAndTicksBetweenLocks`.

## `requires` refused an object's own version

**Found by** a model testing the core.

**Symptom.** An item changed its state and, in the same turn, ran a plan that required its `ctx.version`. That was refused with `version_changed`.

**Cause.** The plan saw the version of the last written change, while the check counted the unwritten one.

**Fix.** If the current turn has changed the content, both use that turn's version.

**Cost.** None.

**Test.** `ExchangeProgressTest.planMayRequireVersionThatItsOwnTurnHasCreated`.

## A sale starved while a shop was busy

**Found by** a model testing the core.

**Symptom.** A shop sold its oldest item. A sale into a bag got no reply in 150 s, during which about 6,600 other sales completed.

**Cause.** Each other sale changed the oldest item. Plain buyers' votes cover a substitute, but this sale had to start over each time. The initiator
reserves nothing, so an exchange's age gave it no priority.

**Fix.** After every fourth change of a plan, its next attempt has priority. Until that has its votes, the initiator's younger plans release their
reservations and wait, as in any lost conflict. That also covers `canReceive` hooks and prices that differ per item.

**Cost.** Younger plans wait for that attempt's votes, also through an outage of one of its participants, and then retry.

**Test.** `ExchangeProgressTest.planThatOtherSalesKeepChangingIsDecided`.

## A message overtook the second creation of an ID

**Found by** a model testing the core and a model testing exchanges. Two handlers created one sword for different holders, and each
then sent to it. The first holder refused, and the second handler's send became a `not_found` dead letter although its creation succeeded.

**Cause.** The index of unsent creations held one per ID, and the end of that one sent all deferred messages.

**Fix.** The index holds all of them. A message waits for the latest creation that precedes it, and then for any earlier one that is
still unsent. Passing messages on to *later* creations was rejected: overlapping creations could then delay one without end.
The stored format is unchanged.

**Test.** `DeferredMessageTest.waitsForEveryEarlierCreation` and `keepsOrderIfLaterCreationIsSentFirst`.

## Slow hooks over many legs stalled an executor

**Found by** a model reading the exchange code, and reproduced by another in the simulator.

**Symptom.** A slow `canReceive` ran for each of 10,000 legs without a break, while the executor's other objects waited.

**Cause.** The CPU limit applied to each run of a hook, and one turn runs them for all legs.

**Fix.** The runs for one request share four times the CPU limit, with the usual allowance for warm-up. Passing that refuses the exchange and counts
as four overruns of its player, or else as one of the object. Spreading the runs over turns would need a lock, because each leg sees the provisional effects of the earlier ones.

**Cost.** An exchange whose hooks need over 4 s on one object is refused. From its second hook on, a request reads the thread's CPU time.

**Test.** `SlowHooksTest`. Without the limit it fails by its assertion, because the exchange succeeds.
