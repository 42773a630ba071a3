# A withheld call failed its handler without a dead letter

Found by `RecoveryOracleTest`, which compares handled errors with plain JavaScript.

**Symptom.** After an undone turn, a handler's call was withheld and resolved to `undefined`. Reading the response threw a `TypeError`, and no dead letter named the call.

**Cause.** The error undid the turn, and with it the report.

**Fix.** The report of an undone turn, or of its rerun, lists the latest call that the turn had withheld. It cannot be retried.

**Test.** `RecoveryOracleTest`. Unlike `fuzz-reference.js`, it knows no rule of the runtime: its only oracle is whether the program succeeds in Node.js.
`ConservationFuzzer` also requires Node.js's accounts, or a dead letter, of each program that succeeds without a refusal.
