# Reading a large object log ended the shard's leader

**Found by** a model testing the operator's tools.

**How it showed.** With an object of 90 MiB whose log had 165 MiB, `audit` and `deploy --dry-run` ended two of three store nodes. With
150 MiB, `audit` failed with "closed".

**Cause.** One response held the whole log. Above the frame limit the transport threw, which was fatal. Below it, the worker's response
could exceed its gateway thread's buffer budget, which closes the connection.

**Fix.** `ImageReader` returns a log in pages of about 4 MiB, and keeps the version of the first page until the last is read. Continuing by
offset alone was rejected, because a live object can be compacted between two pages. A response above the frame limit becomes a
failure. One segment can still be as large as a state, also in a backup, so responses to admin requests do not count against the
gateway's budget.

**Cost.** One more request per 4 MiB of a log. An election during such a read fails the check of `deploy` with `unavailable`.

**Test.** `OutputBudgetTest.largeLogIsReadInPagesOfOneVersion`.
