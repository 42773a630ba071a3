# A `finally` with over 1,000 calls makes a handled error count as unhandled

**Found by** a model testing [the recovery check](recovery-check-verdicts.md).

**How it shows.** A helper credits 50 and throws, a `finally` makes 1,001 calls, and a `catch` recovers. The credit is undone and a call is withheld. A dead letter reports both.

**Cause.** The check ends without a recovery after 1,000 operations, because a cleanup may poll until it gets a real response.

**Attempt.** Without the limit on operations, only the check's 16 MiB of allocation and the turn's CPU limit end it. The test then passed, also with 20,001 calls.
The existing tests of failed turns passed too, but a test with a polling `finally` took about 8 s. It was not kept, because that cost was neither explained nor compared with the limit in place.

**Open.** By reading, that only moves the boundary, and assuming a recovery would keep the changes of a failed handler that polls.

**Test.** `RefundTest.keepsChangesIfRecoveryFollowsLongFinally`, which is expected to fail.
