# A retry advised `--force` for a letter that cannot be retried

A lead of a model testing upgrades.

**Symptom.** `dead-letters retry` of an `ambiguous_cleanup` letter of 0.3.0 advised `--force`, with which the worker refuses it as `not_retryable`.

**Cause.** Each letter of an earlier version counted as one whose retry may repeat saved turns, also one whose retry runs no method.

**Fix.** Such a letter skips that check, so the first answer is `not_retryable`.

**Test.** `DeadLetterContentTest`.
