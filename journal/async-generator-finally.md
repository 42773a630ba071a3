# A failed turn skipped an async generator's `finally`

**Found by** a model testing scripts. The body of a `for await` loop changed the state and refused. The generator's `finally`, which
released a lock, never ran, and no dead letter said so.

**Cause.** The rerun throws at the last `await` before the change, which was the loop's own wait for `next()`. JavaScript does not close an
iterator whose `next()` has rejected, so the generator stayed at its `yield`.

**Fix.** When unwinding replaces a result that is not `done`, the error is thrown at the start of the loop's body instead, which closes any
async iterator. A rerun that 0.3.0 logged replays without this. A first attempt changed the iterator's `done` flag, on the wrong guess that
GraalJS's closing node encloses the whole loop; it encloses only the body.

The test found a second bug: if the generator's `finally` awaited, the refused changes were saved, because a generator is closed by `return`
and so its `finally` has no error. The closing of an iterator now counts as a `finally` that the body's error has reached.

**Cost.** None in the format. Such a turn reloads the object, like any other failed turn with a cleanup.

**Test.** `AsyncIteratorCleanupTest`.
