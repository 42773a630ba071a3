# A cleanup's undone message without arguments had no dead letter

**Found by** a model testing histories.

**How it showed.** `finally { await x; ctx.send(lock, "unlock", {}); refuse() }` lost the message without a dead letter.

**Cause.** After a rerun, messages with `{}` were not reported, as if the cleanup had rightly left them out without the undone changes. But here the cleanup is the failed code, and does not run again.

**Fix.** Such a message is reported if the failed turn continued a cleanup that had awaited.

**Cost.** By reading, `catch { await x; ctx.send(id, "note", {}); refuse() }` gets a dead letter, as it already did with other arguments.

**Test.** `RefundTest.reportsUndoneMessageWithoutArguments`.
