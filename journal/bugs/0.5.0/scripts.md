# Scripts

## An interpreted function spread its operand after a later `await`

In `{ ...state, c: await f() }`, `[...list, await f()]` and `g(...list, await f())`, a function that the compiler leaves to the interpreter copied the contents from after the `await`.
GraalJS saves the operand in a temporary variable, and spreads it on resumption. Compiled functions were right. The differential fuzzer found it with seed 2,003,083, one of 4,000 new programs; earlier versions have it too.

`SuspendedSpreads` copies such an operand first. A handler that an earlier version suspended inside such an expression now replays with the earlier contents. If those had changed, and it has logged a further step that used them, its replay fails.
