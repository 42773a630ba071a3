# A refund in a cleanup was undone

Found by a model testing scripts.

| Symptom | Cause | Fix |
|---|---|---|
| `pay(); await lock(); try { refuse() } catch (e) { refund(); throw e } finally { await unlock() }` lost the refund | The statement is a `try`/`finally` around a `try`/`catch`. The refund counted as a change of the failed block, and the rerun threw before the inner `try` | The changes of a cleanup that the error passes through do not count as failed. A block that is skipped for other changes throws inside its own statement, so the `catch` runs |
| The same with the `catch` in a helper or an inner statement | The same | The same, if the block has no other change. Otherwise it is skipped whole, and a dead letter lists the refund |
| `.catch(async (e) => { await x; refund(); throw e })` and an async `.finally()` lost what followed the `await` | The cleanup ended when the callback returned its promise | A job inherits its cleanup from its registration. Its changes are a cleanup's if the callback's promise then settles with the original outcome |
| A `catch` block lost refunds that it made under `Promise.all` | Only one chain of jobs was marked | The same inheritance |

The tests also showed that the interpreter did not recognize a `catch` of two statements as ending with `throw`, unlike the compiler.

**Cost.** See [the refund of an undone payment](refund-of-undone-payment.md), without which the first fix would have created gold.

**Tests.** `RefundTest`: `refundInCatchOfSameStatement`, `refundInInnerCatch`, `refundUnderLock`, `refundInCatchCallback`, `refundInFinallyCallback` and `refundInParallel`.
