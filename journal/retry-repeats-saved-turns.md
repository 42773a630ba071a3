# Retrying a dead letter repeated saved turns

A model testing the operator's commands sent a message whose handler minted 100 gold and then awaited a disabled method. Each
`dead-letters retry` minted again, also one that failed.

## Cause

A failure in any turn became a retryable letter, and a retry starts the handler from its beginning. Nothing recorded that earlier
turns had been saved.

## Fix

A handler's failure now records whether the handler had suspended. That flag is in the letter, and in the saved reply of each
retry. `retry` refuses with `turns_saved` if the letter or an earlier retry has it, unless `--force` is given.

A narrower rule, refusing only if the saved turns changed the object itself, was rejected: a saved `ctx.call` can mint in its
callee, and would run twice.

## Cost

A handler that only awaited a query needs `--force` too. `Failure` has one more field. Letters that earlier versions stored lack it. The first fix left those retryable, and a model testing
upgrades minted twice with one. New letters are now marked, and all others need `--force`; `StoredFormatClusterTest` shows that.

## Test

`RepairClusterTest.retriesHandlerWithSavedTurnOnlyWithForce` and `refusesRetryAfterAnEarlierRetryHasSavedATurn`.
