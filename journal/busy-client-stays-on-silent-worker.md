# A client that kept sending never left a silent worker

**Found by** a model testing clients.

**Symptom.** At 300 calls a second, a client got no result during a 60 s pause of its worker, while another worker answered.

**Cause.** All three libraries allowed time for uploading everything unconfirmed, including what they had sent after the ping. That grew faster than the silence.

**Fix.** Only the data before the oldest unanswered ping counts. A further ping follows every 16 KiB of unconfirmed data, so a burst excuses no long silence either.

**Cost.** Those pings. One large call still delays the search by 1 s per 32 KB, because nothing confirms a part of a message.

**Tests.** `failover.test.js`, `RetryTest` and `ClientTest.cs`.
