# The rate limit ended a session

Found by a model testing clients and connectors. A player replayed 10 MB of events and reconnected within 132 ms. `onDisconnect`
ran 10 s later, while it was connected.

**Cause.** Attaching a connection to its session was charged to the allowance that the replay had used up.

**Fix.** Attachments have an allowance of their own, with the same rate.

**Cost.** A player can send as many attachments as requests.

**Test.** `SessionQuotaTest`.
