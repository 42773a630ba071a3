# A refusal in an iterator's `return()` kept its mint

Found by a model testing [the closing of iterators](iterator-closing-undone.md).

**Symptom.** After a `break`, a generator's `finally` awaited a call, minted and refused. The caller got the refusal, and the gold stayed.

**Cause.** The closing always reported a normal end, so its code counted as a cleanup.

**Fix.** It reports its own error. An error of the loop's body still only passes through it.

**Test.** `RefundTest`: `refuseInIteratorReturn`.
