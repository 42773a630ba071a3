# Responses to unreachable callers stall a service

**Found by** a model testing clients, by reading. A unit test of the JavaScript library reproduced it.

**Symptom.** While `concurrency` responses wait for callers whose shard or executor is unavailable, the process claims no request of any other caller.

**Cause.** `respond` returns whether a handler was waiting, so it awaits the calling object. The libraries count a request toward `concurrency` until then.

**Fix.** None was built. Ending the count when the handler returns would also remove the only bound on a process's unanswered responses, of up to 1 MiB each.
A fix needs a second bound, or a `respond` that replies before the caller does and reports dead letters in another way.

**Test.** The last one of `queue-consumer.test.js` is expected to fail.
