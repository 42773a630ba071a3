# A retry that an export had omitted could be repeated without `--force`

**Found by** a model testing the operator's tools.

**Symptom.** A dead letter's retry had minted 50 gold and was suspended during `export --omit-open-work`. After the import, `dead-letters retry` minted again.

**Cause.** The export gives each running call a saved failure. It lacked the flag by which [`retry` recognizes saved turns](retry-repeats-saved-turns.md), which only workers set.

**Fix.** That failure has the flag, because a call is running only if its handler has saved a turn. No other code outside the worker saves a failure for a running call.

**Cost.** None.

**Test.** `OmittedRetryTest`.
