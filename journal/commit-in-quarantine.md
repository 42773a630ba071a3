# A quarantined object kept deciding exchanges

**Found by** a model testing exchanges.

**Symptom.** A bank with 400 open payments decided 399 of them after `quarantine add`.

**Cause.** Votes must reach a quarantined object, so that exchanges end. Hooks checked for the quarantine, but the plan and `commit` did not.

**Fix.** In quarantine, a plan fails without running. Every decision follows a run of the plan in the same turn, so no `commit` runs either.
The exchange is aborted, and its handler gets the rejection when the quarantine ends. Holding the votes back would have kept the other
participants' items reserved or locked.

**Cost.** A quarantine aborts the object's undecided exchanges with `script_error`.

**Test.** `BlockedExchangeTest.quarantinedInitiatorDecidesNoExchange`.
