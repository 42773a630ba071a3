# A rethrowing `catch` with an inner jump kept the failed code's mint

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A `try` minted and threw. Its `catch` awaited and always rethrew, but had a `continue`, a `break` or a `switch` first, or threw from a nested `try`. The call failed and the mint stayed,
without a dead letter. With a function declaration after the `throw`, compiled code kept the mint and interpreted code did not.

**Cause.** Two analyses, on two kinds of syntax tree, decided whether a `catch` always throws. Both knew only blocks and `if`, and took any jump for one that leaves the block.

**Fix.** `CatchAnalysis` lists the ways in which each statement can end, and the interpreter asks it too. It finds `refuse` through the module's imports, because a model testing this fix saw a bundler rename it to `refuse2`. Only live turns use the result, so stored handlers replay as before.

**Cost.** With the compiler turned off, a module with a `catch` around an `await` is parsed a second time. A loop counts as able to end, a helper that throws is not followed, and a local variable that hides an alias of `refuse` is taken for it.

**Test.** `ThrowingCatchTest`, with 15 forms that throw and 14 that recover.
