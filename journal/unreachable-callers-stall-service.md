# Responses to unreachable callers stalled a service

**Found by** a model testing clients, by reading. Unit tests of the JavaScript and Java libraries reproduced it.

**Symptom.** While `concurrency` responses waited for callers whose shard or executor was unavailable, the process claimed no request of any other caller.

**Cause.** `respond` returns whether a handler was waiting, so it awaits the calling object. The libraries counted a request toward `concurrency` until then,
which was also the only bound on a process's unanswered responses.

**Fix.** A request stops counting when its response is sent. Unanswered responses have their own bound: 1,024, or 16 MiB of JSON with their requests. Beyond it they count as before.
Their claims are still renewed, and `close()` still waits for them. A `respond` that replies before the caller does could not report a dead letter to `onError`.

**Cost.** A process can hold that much more, and in Java a thread for each such response. It serializes each response or request once more.

**Tests.** The last three of `queue-consumer.test.js`; `RetryTest.claimsWhileResponseAwaitsUnreachableCaller`.
