# `await using` kept a refused call's mint, and undid the disposal

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A TypeScript handler took a lock with `await using`, minted and refused. The mint stayed, without a dead letter, and so did the lock.
Reading the generated code showed a second bug: in a loop, one error under `using` failed every later iteration.

**Cause.** esbuild lowers the declaration to a `catch` that stores the error and a `finally` that throws it. To the runtime that is a recovery, followed by a cleanup with a failure of its own.
The flag for the stored error is a `var` that nothing resets.

**Fix.** `bundle-world.js` makes that `catch` rethrow and reset the flag, and the helper throw only for a failed disposal. A model testing this fix found that it missed a helper whose variables esbuild had renamed; it now accepts any names.
Refusing `await using` would have broken working programs.

**Cost.** It applies from a world's next deployment. It matches esbuild's output, as the correction of enums does; other output stays unchanged.

**Tests.** `test-world.test.js`, and "errors of using in a loop" in `bundled-worlds.txt`.
