# A commit that was ended by force left its object unusable

**Found by** a model testing exchanges.

**Symptom.** A shop with two open purchases had a `commit` whose allocation exceeded the heap. No deployment, `handlers cancel` or
`quarantine release` repaired it, and the buyer's gold stayed reserved.

**Cause.** The second `commit` [ran in quarantine](commit-in-quarantine.md), and a failure there is taken for a damaged log. After a
deployment, the executor found no function for a handler of an earlier release, or for a session hook. It then saved no handler ID with the
quarantine, so the handler was never failed.

**Fix.** No script runs in quarantine. A resumed handler's function is looked up in the handler's own release, and among the hooks too.

**Cost.** None.

**Tests.** `BlockedExchangeTest.abandonedStepFailsHandlerOfEarlierRelease` and `quarantinedInitiatorDecidesNoExchange`.
